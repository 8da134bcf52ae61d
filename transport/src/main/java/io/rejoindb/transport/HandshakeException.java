package io.rejoindb.transport;

import java.io.IOException;

/** One of the two sides rejected a handshake. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1;

  private final Rejection rejection;

  HandshakeException(Rejection rejection) {
    super(rejection.getDescription());
    this.rejection = rejection;
  }

  public Rejection getRejection() {
    return rejection;
  }
}
