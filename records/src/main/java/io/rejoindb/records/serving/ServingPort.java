package io.rejoindb.records.serving;

import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;

/** What the record service needs from the consensus core. Any thread may call it. */
public interface ServingPort extends ExecutionListener {
  /** Calls {@code Replica.propose}. The calls of one thread reach the core in their order. */
  void propose(ServingSession session, byte[] payload, ProposalCallback callback);

  /** Calls {@code Replica.confirmRead}. */
  void confirmRead(ServingSession session, ReadCallback callback);
}
