package io.rejoindb.server.node;

/** The process runs no core for a group at present. The message says why. */
public final class CoreUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CoreUnavailableException(String message) {
    super(message);
  }
}
