package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.List;

/**
 * Sees what crosses the ports of every core. A method may run in the middle of a core's pass, so it
 * must schedule whatever it does to the cluster.
 */
public interface Observer {
  default void onProcessStarted(ReplicaProcess process) {}

  /** The process holds its volume's lock, and has not read the volume yet. */
  default void onVolumeLocked(ReplicaProcess process) {}

  default void onVolumeModified(ReplicaProcess process) {}

  default void onProcessExited(ReplicaProcess process, ExitCause cause) {}

  /** The core has stopped, to set its data aside for a forced history. */
  default void onHistoryReplaced(CoreHost core) {}

  /** The core is about to be constructed. */
  default void onCoreStarted(CoreHost core) {}

  default void onReplicaEvent(CoreHost core, ReplicaEvent event) {}

  default void onServingStarted(CoreHost core, ServingSession session) {}

  /** The core's session has ended, or the core has closed. */
  default void onServingStopped(CoreHost core) {}

  default void onLeaderChanged(CoreHost core) {}

  /** The core's standby or membership has changed. */
  default void onViewChanged(CoreHost core) {}

  /** The core's process exits after {@code gracePeriod}. */
  default void onShutdownStarted(CoreHost core, long gracePeriod) {}

  /** {@code state} is durable on the core's own volume. */
  default void onStateDurable(CoreHost core, DurableState state) {}

  /** {@code membership} is durable in the core's log, or in a witness's record. */
  default void onMembershipDurable(CoreHost core, Membership membership) {}

  /** The core has asked its storage to append {@code entries}. */
  default void onEntriesAppended(CoreHost core, HistoryId history, List<LogEntry> entries) {}

  /** The core has asked its storage to apply {@code entries}, so it holds them to be committed. */
  default void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {}

  /** The state machine was opened, installed or advanced. */
  default void onStoreChanged(CoreHost core, HistoryId history, LogIndex index, long digest) {}

  /** The request path has executed the commands of {@code write}, and hands it to the core. */
  default void onEntryBuilt(CoreHost core, ClientRequest write) {}

  default void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {}

  /** A command of a client, rather than an entry of the leader's own, has changed the records. */
  default void onClientWriteCommitted(HistoryId history) {}

  default void onWriteNotApplied(CoreHost core, ClientRequest write) {}

  default void onReadStarted(CoreHost core, ClientRequest read) {}

  default void onReadConfirmed(CoreHost core, ClientRequest read, LogIndex readIndex) {}
}
