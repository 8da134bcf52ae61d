package io.rejoindb.records.execution.session;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.request.ExecutionListener;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the record service needs from the consensus core. Any thread may call it. */
public interface ServingPort extends ExecutionListener {
  /** Calls {@code Replica.propose}. The calls of one thread reach the core in their order. */
  void propose(ServingSession session, byte[] payload, ProposalCallback callback);

  /** Calls {@code Replica.confirmRead}. */
  void confirmRead(ServingSession session, ReadCallback callback);

  /** Calls {@code Replica.confirmHistory}. */
  default void confirmHistory(History history) {}

  /** Calls {@code Replica.syncCommitPosition}. The default is for a host without other groups. */
  default void syncCommitPosition(ServingSession session, ReadCallback callback) {
    confirmRead(session, callback);
  }

  /** Returns why the group has no space for writes that add data, or null if it has. */
  default @Nullable String findSpaceShortage() {
    return null;
  }

  /** Returns whether the process mostly waits for a CPU. */
  default boolean isCpuSaturated() {
    return false;
  }

  /**
   * Calls {@code Replica.queryEntries}. The callback runs once, on the core's thread, and must pass
   * any decoding on to a worker. The default is for a host without a log.
   */
  default void queryEntries(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    callback.accept(EntryQueryResult.Failure.UNAVAILABLE);
  }
}
