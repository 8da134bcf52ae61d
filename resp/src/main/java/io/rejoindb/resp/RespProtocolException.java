package io.rejoindb.resp;

/** The input is not valid RESP. Framing is lost, so the connection must be closed. */
public final class RespProtocolException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public RespProtocolException(String detail) {
    super("Protocol error: " + detail);
  }
}
