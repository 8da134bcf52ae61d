package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.LogPosition;

/** Receives the outcome of one proposal, exactly once, on the core's thread. */
public interface ProposalCallback {
  /** The entry is durable on a quorum. It may not be applied yet. */
  void onCommitted(LogPosition position);

  /** The entry never commits. */
  void onNotApplied();

  /** Leadership was lost, and the entry may or may not commit. */
  void onOutcomeUnknown();
}
