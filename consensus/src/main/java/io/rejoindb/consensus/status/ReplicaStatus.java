package io.rejoindb.consensus.status;

import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Watermark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A core's state at one moment.
 *
 * @param membership the latest membership in the log
 * @param followers the processes that a leader replicates to; empty on any other replica
 * @param obstacle set while no leader is known
 * @param clockSkewMicros how far the wall clock is ahead of the data voters' median; null for a
 *     witness, and from a process that does not measure it
 * @param health this process and the data voters that it measures; empty for a witness
 */
public record ReplicaStatus(
    Report report,
    @Nullable MembershipEntry membership,
    LogPosition commitPosition,
    LogIndex appliedIndex,
    boolean serving,
    @Nullable LeaderHint leader,
    List<FollowerStatus> followers,
    @Nullable RecoveryObstacle obstacle,
    @Nullable Long clockSkewMicros,
    List<MemberHealth> health) {
  /**
   * Returns the commit position with its history, or null unless that is known to have committed.
   */
  public @Nullable Watermark findWatermark() {
    LogPrefix committed = report.committedPrefix();
    Lineage lineage =
        committed != null && committed.position().equals(commitPosition)
            ? committed.lineage()
            : Lineage.createUnknown(commitPosition);
    return Watermark.createInHistory(
        report.history(),
        new LogPrefix(commitPosition, lineage),
        report.has(Report.Flag.PROVEN) && !report.forcing());
  }
}
