package io.rejoindb.testbed.load;

/** A reply is one that no correct server gives to the request. */
final class InvalidReplyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  InvalidReplyException(String message) {
    super(message, null, false, false);
  }
}
