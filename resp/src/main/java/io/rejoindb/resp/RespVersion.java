package io.rejoindb.resp;

/** The protocol version that a connection negotiated with {@code HELLO}. */
public enum RespVersion {
  RESP2,
  RESP3
}
