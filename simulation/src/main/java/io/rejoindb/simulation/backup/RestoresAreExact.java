package io.rejoindb.simulation.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.point.GroupReplay;
import io.rejoindb.backup.point.OwnerAlignment;
import io.rejoindb.backup.point.ReplayLimit;
import io.rejoindb.backup.point.ReplayStore;
import io.rejoindb.backup.point.RestorePoint;
import io.rejoindb.backup.point.RestorePoints;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.simulation.backup.GroupRecord.Acknowledgement;
import io.rejoindb.simulation.kernel.Counters;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.state.OwnershipRows;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A restore is refused, or else:
 *
 * <ul>
 *   <li>each group is a prefix of what one of its histories has committed;
 *   <li>it has every write that was acknowledged before the point's time, except those that a
 *       forced recovery had lost by then;
 *   <li>a restore to a time has no write from over a second later; and
 *   <li>each slot has exactly one owner, whose copy no group had replaced before that time.
 * </ul>
 */
final class RestoresAreExact {
  private final BackupSite site;
  private final RestorePoints points;

  RestoresAreExact(BackupSite site) {
    this.site = site;
    points = new RestorePoints(BackupSite.openRepository(site.openDisk()), null);
  }

  /** Returns the refusal, or null if {@code time} is restored. */
  @Nullable AdminException checkTime(Instant time) throws IOException {
    Counters counters = site.environment.counters();
    try {
      RestorePoint point =
          OwnerAlignment.alignPoint(points.selectTime(time), SlotSet.ALL, List.of());
      long adjustmentMillis = Duration.between(point.getCompleteTime(), time).toMillis();
      require(adjustmentMillis <= 1000, point, "is too far before " + time);
      checkPoint(point);
      counters.increment(
          adjustmentMillis > 0 ? BackupPath.TIME_MOVED_BACK : BackupPath.TIME_RESTORED);
      return null;
    } catch (AdminException refusal) {
      counters.increment(BackupPath.TIME_REFUSED);
      return refusal;
    }
  }

  /** Checks the latest backup alone and with its archive, neither of which may be refused. */
  void checkLatest() throws IOException {
    if (points.repository().findLatestName().isEmpty()) {
      return;
    }
    try {
      checkPoint(points.selectBackup());
      RestorePoint point = points.selectLatest();
      checkPoint(point);
      site.environment.counters().increment(BackupPath.LATEST_RESTORED);
      for (GroupId group : point.manifest().layout().getGroups()) {
        if (!points.selectGroupEnd(group).readOwnership(group).equals(point.readOwnership(group))) {
          site.environment.counters().increment(BackupPath.LATEST_WITH_UNDONE_MOVE);
        }
      }
    } catch (AdminException refusal) {
      throw new Violation("LatestPointIsRestored", String.valueOf(refusal.getMessage()));
    }
  }

  private void checkPoint(RestorePoint point) throws IOException {
    Map<GroupId, RestoredRows> restoredGroups = new TreeMap<>();
    for (GroupBackup backup : point.manifest().groups()) {
      RestoredRows rows = new RestoredRows(point, backup);
      var _ = GroupReplay.replayArchive(point, backup.group(), rows);
      restoredGroups.put(backup.group(), rows);
    }
    SlotSet ownedSlots = SlotSet.EMPTY;
    for (RestoredRows rows : restoredGroups.values()) {
      SlotOwnership ownership = rows.readOwnership();
      SlotSet slots = ownership.getOwnedSlots();
      require(
          !ownedSlots.intersects(slots), point, "has two owners of " + slots.intersect(ownedSlots));
      require(!ownership.needsConfirmation(), point, "has unconfirmed slots " + slots);
      ownedSlots = ownedSlots.union(slots);
      if (!slots.isEmpty()) {
        rows.checkWrites();
      }
    }
    require(ownedSlots.equals(SlotSet.ALL), point, "has only slots " + ownedSlots);
    restoredGroups.values().forEach(rows -> rows.checkCopyIsCurrent(restoredGroups));
  }

  private void checkEpochs(RestorePoint point, SlotOwnership served, SlotOwnership restored) {
    for (SlotRange range :
        served.getConfirmedSlots().intersect(restored.getOwnedSlots()).ranges()) {
      require(
          !served.getEpoch(range.first()).isAfter(restored.getEpoch(range.first())),
          point,
          "has an outdated copy of slots " + range);
    }
  }

  private void require(boolean holds, RestorePoint point, String problem) {
    if (!holds) {
      throw Violation.createFor(this, point.describeState() + " " + problem);
    }
  }

  private final class RestoredRows implements ReplayStore {
    private final RestorePoint point;
    private final GroupBackup backup;
    private final GroupRecord record;
    private final MemoryRowStore rows;
    private LogPosition position;
    private LogPosition lastWritePosition;

    RestoredRows(RestorePoint point, GroupBackup backup) {
      this.point = point;
      this.backup = backup;
      record = requireNonNull(site.records.get(backup.group()));
      position = backup.position();
      lastWritePosition = position;
      rows = new MemoryRowStore(site.readCheckpoint(backup), position.index(), () -> false);
      if (position.equals(LogPosition.ZERO)) {
        site.environment.counters().increment(BackupPath.ADDED_GROUP_RESTORED);
      }
    }

    @Override
    public LogPosition getPosition() {
      return position;
    }

    @Override
    public void applyEntries(List<LogEntry> entries) throws IOException {
      for (LogEntry entry : entries) {
        if (!entry.index().equals(position.index().next())
            || !record.tryAddEntry(backup.historyId(), entry)) {
          fail("applies " + entry.position() + " after " + position);
        }
        rows.applyEntry(entry);
        position = entry.position();
        lastWritePosition = LoggedState.readMark(entry).isPresent() ? position : lastWritePosition;
      }
    }

    @Override
    public <T> T readRows(Function<RowReader, T> reader) {
      return reader.apply(rows.getLatestRows());
    }

    SlotOwnership readOwnership() {
      return OwnershipRows.readOwnership(
          rows.getLatestRows(), point.manifest().layout().getInitialSlots(backup.group()));
    }

    /**
     * A slot belongs to the source of its move until that group's clock has reached the release.
     */
    void checkCopyIsCurrent(Map<GroupId, RestoredRows> restoredGroups) {
      SlotOwnership restored = readOwnership();
      long limitMillis = record.findEarliestCorrectMillis(point.getCompleteTime().toEpochMilli());
      site.records.forEach((group, other) -> {
        RestoredRows otherRows = restoredGroups.get(group);
        // Most writes share their instance, and comparing the contents is slow.
        Set<SlotOwnership> checked = Collections.newSetFromMap(new IdentityHashMap<>());
        other
            .streamAcknowledgements(limitMillis)
            .filter(write -> otherRows == null || !otherRows.hasLostWrite(write))
            .map(Acknowledgement::ownership)
            .filter(checked::add)
            .forEach(served -> checkEpochs(point, served, restored));
      });
    }

    /** Returns whether a forced recovery after {@code write} began this history without it. */
    private boolean hasLostWrite(Acknowledgement write) {
      return !write.historyId().equals(backup.historyId())
          && record.hasStartedServing(backup.historyId(), write.timeMillis(), Long.MAX_VALUE)
          && !record.hasWrite(backup.historyId(), write);
    }

    void checkWrites() {
      long timeMillis = point.getCompleteTime().toEpochMilli();
      long lastMillis = point.limit() instanceof ReplayLimit.Time ? timeMillis : Long.MAX_VALUE;
      for (Acknowledgement write : record.listAcknowledgements(timeMillis)) {
        if (write.historyId().equals(backup.historyId())
            ? write.index().isAfter(position.index())
            : !record.hasStartedServing(backup.historyId(), write.timeMillis(), lastMillis)) {
          fail(
              "ends at "
                  + position
                  + ", without index "
                  + write.index()
                  + " of "
                  + Instant.ofEpochMilli(write.timeMillis()));
        }
      }
      long proposalMillis = record.getProposalMillis(backup.historyId(), lastWritePosition);
      if (proposalMillis - AgreedTime.TOLERANCE_MILLIS > lastMillis) {
        fail("has " + lastWritePosition + " of " + Instant.ofEpochMilli(proposalMillis));
      }
    }

    private void fail(String problem) {
      require(false, point, "in group " + backup.group() + " " + problem);
    }
  }
}
