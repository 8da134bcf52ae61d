package io.rejoindb.admin.protocol;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one replica or witness process says about itself.
 *
 * @param detail why the process is in {@code state}, such as who holds the lock or owns the volume
 * @param cores one entry for each group whose consensus core runs in the process
 * @param traffic null from a witness
 * @param usage null until it has been measured
 * @param slots null from a witness
 * @param corruptLog null unless the volume's data has replaced corrupt data
 * @param foreignVolume null unless a refused volume's owner is known
 * @param diagnostics null from release 0.2.0
 */
public record ProcessStatus(
    MemberName name,
    State state,
    String detail,
    List<Core> cores,
    @Nullable SnapshotCopy snapshotCopy,
    @Nullable RecentTraffic traffic,
    @Nullable ResourceUsage usage,
    ProcessConfiguration configuration,
    @Nullable SlotsReport slots,
    @Nullable SetAsideLog corruptLog,
    @Nullable ForeignVolume foreignVolume,
    @Nullable ProcessDiagnostics diagnostics) {
  /** The state of the process as a whole. */
  public enum State {
    STARTING,
    WAITING_FOR_LOCK,
    WAITING_FOR_PORT,
    DISK_FULL,
    REFUSED,
    RUNNING,
    STOPPING
  }

  /** The status of the process's core for {@code group}. */
  public record Core(GroupId group, ReplicaStatus status) {}

  /** The progress of a snapshot that the process copies. The size is 0 until it is known. */
  public record SnapshotCopy(MemberName source, long copiedBytes, long sizeBytes) {}

  /**
   * A log that was set aside. A component is null if it could not be read.
   *
   * @param restorable whether {@link AdminAction.RestoreLog} can copy it
   * @param previous a log that was set aside before this one and may end later, or null
   */
  public record SetAsideLog(
      @Nullable HistoryId historyId,
      @Nullable LogPosition lastPosition,
      boolean restorable,
      @Nullable SetAsideLog previous) {
    /** Returns {@code newest} and its previous logs. */
    public static Stream<SetAsideLog> streamLogs(@Nullable SetAsideLog newest) {
      return newest == null
          ? Stream.empty()
          : Stream.concat(Stream.of(newest), streamLogs(newest.previous));
    }
  }

  public ProcessStatus {
    cores = List.copyOf(cores);
  }

  public Optional<ReplicaStatus> findCore(GroupId group) {
    return cores.stream().filter(core -> core.group().equals(group)).map(Core::status).findFirst();
  }

  public Optional<ProcessFault> findFault(ProcessFault.Kind kind) {
    return Stream.ofNullable(diagnostics)
        .flatMap(present -> present.faults().stream())
        .filter(fault -> fault.kind() == kind)
        .findFirst();
  }
}
