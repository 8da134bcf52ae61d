package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.LogIndex;

/** Receives the outcome of one read confirmation, exactly once, on the core's thread. */
public interface ReadCallback {
  /** Reads that arrived before the request are linearizable once {@code readIndex} is applied. */
  void onConfirmed(LogIndex readIndex);

  /** The session ended first. */
  void onRejected();
}
