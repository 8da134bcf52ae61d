package io.rejoindb.simulation.model;

/** A command fails with an error whose first word is the message. */
final class ModelError extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ModelError(String code) {
    super(code, null, false, false);
  }
}
