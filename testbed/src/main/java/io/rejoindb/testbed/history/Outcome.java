package io.rejoindb.testbed.history;

/** What the client learned about a request. The ordinals are part of the history file format. */
public enum Outcome {
  /** The write was acknowledged, or the read was answered. */
  OK,
  /** The transaction was answered and not applied, because its condition was false. */
  CONDITION_FAILED,
  /** The request failed and is guaranteed to have had no effect. */
  NOT_APPLIED,
  /** The request failed; a write may take effect once, at any time after its invocation. */
  UNKNOWN,
  /** The reply is one that no correct server gives, such as a value with altered bytes. */
  INVALID_REPLY;

  /** Returns whether the request has no final answer, and so counts as infinitely slow. */
  public boolean isFailure() {
    return this != OK && this != CONDITION_FAILED;
  }
}
