package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.invariant.Slot;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.store.state.OwnershipRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one group has committed and acknowledged, and when by the correct clock. */
final class GroupRecord implements Observer {
  /**
   * @param clockErrorMillis by how much the leaders' monotonic clocks may have misled the group's
   * @param ownership that of the leader's store at the time
   */
  record Acknowledgement(
      long timeMillis,
      long clockErrorMillis,
      HistoryId historyId,
      LogIndex index,
      SlotOwnership ownership) {}

  private record ServingStart(long timeMillis, HistoryId historyId) {}

  private record Proposal(HistoryId historyId, LogPosition position) {}

  private final EventLoop loop;
  private final List<SlotRange> initialSlots;
  private final Map<Slot, LogEntry> entries = new HashMap<>();
  private final Map<Proposal, Long> proposalMillis = new HashMap<>();
  private final Map<Long, Long> buildMillisByWriteId = new HashMap<>();
  private final List<Acknowledgement> acknowledgements = new ArrayList<>();
  private final List<ServingStart> servingStarts = new ArrayList<>();
  private final NavigableMap<Long, Long> correctMillisByMaxReading = new TreeMap<>();
  private @Nullable CoreHost lastLeader;

  /** The latest time that a former leader can have reported, which the archive does not revoke. */
  private long maxReportedMillis;

  GroupRecord(EventLoop loop, List<SlotRange> initialSlots) {
    this.loop = loop;
    this.initialSlots = initialSlots;
  }

  @Nullable LogEntry findEntry(HistoryId historyId, LogIndex index) {
    return entries.get(new Slot(historyId, index));
  }

  /**
   * Returns false if another entry has the same index. A leader whose disk stalls can archive a
   * committed entry before any member applies it, so the restore may come first.
   */
  boolean tryAddEntry(HistoryId historyId, LogEntry entry) {
    LogEntry known = entries.computeIfAbsent(new Slot(historyId, entry.index()), _ -> entry);
    return areSameEntry(known, entry);
  }

  /** Returns whether {@code historyId} has committed the entry of {@code write}. */
  boolean hasWrite(HistoryId historyId, Acknowledgement write) {
    LogEntry original = findEntry(write.historyId, write.index);
    LogEntry entry = findEntry(historyId, write.index);
    return original != null && entry != null && areSameEntry(original, entry);
  }

  private static boolean areSameEntry(LogEntry first, LogEntry second) {
    return first.position().equals(second.position())
        && LoggedState.readMark(first).equals(LoggedState.readMark(second));
  }

  /**
   * Returns when the entry was built, by its group's clock. It is 0 if its leader was paused, which
   * may have been after the execution.
   */
  long getProposalMillis(HistoryId historyId, LogPosition position) {
    return proposalMillis.getOrDefault(new Proposal(historyId, position), 0L);
  }

  List<Acknowledgement> listAcknowledgements(long beforeMillis) {
    return acknowledgements.stream()
        .filter(each -> each.timeMillis + each.clockErrorMillis < beforeMillis)
        .toList();
  }

  /** Unlike {@link #listAcknowledgements}, it allows for no clock error. */
  Stream<Acknowledgement> streamAcknowledgements(long beforeMillis) {
    return acknowledgements.stream().filter(each -> each.timeMillis < beforeMillis);
  }

  /**
   * Returns the earliest correct time at which this group's clock can have shown {@code
   * timeMillis}.
   */
  long findEarliestCorrectMillis(long timeMillis) {
    Map.Entry<Long, Long> reading = correctMillisByMaxReading.ceilingEntry(timeMillis);
    return reading == null ? timeMillis : Math.min(timeMillis, reading.getValue());
  }

  private void recordMaxReading(CoreHost leader) {
    long timeMillis = ProcessClocks.getCorrectMillis(loop);
    long maxMillis = Math.max(maxReportedMillis, timeMillis + getClockErrorMillis(leader));
    if (correctMillisByMaxReading.ceilingKey(maxMillis) == null) {
      correctMillisByMaxReading.put(maxMillis, timeMillis);
    }
  }

  /** Returns whether a leader of {@code historyId} began to serve between the two times. */
  boolean hasStartedServing(HistoryId historyId, long firstMillis, long lastMillis) {
    return servingStarts.stream()
        .filter(start -> start.historyId.equals(historyId))
        .anyMatch(start -> firstMillis <= start.timeMillis && start.timeMillis <= lastMillis);
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    long timeMillis = ProcessClocks.getCorrectMillis(loop);
    servingStarts.add(new ServingStart(timeMillis, session.history().id()));
    if (lastLeader != null) {
      maxReportedMillis = Math.max(maxReportedMillis, timeMillis + getClockErrorMillis(lastLeader));
    }
    lastLeader = core;
  }

  private static long getClockErrorMillis(CoreHost core) {
    return Math.ceilDiv(core.getProcess().getClocks().getUndetectableError(), MILLISECOND);
  }

  @Override
  public void onEntryBuilt(CoreHost core, ClientRequest write) {
    buildMillisByWriteId.put(write.getId(), readGroupMillis(core));
  }

  @Override
  public void onEntriesAppended(CoreHost core, HistoryId history, List<LogEntry> appended) {
    if (core.getSession() != null) {
      recordMaxReading(core);
    }
    boolean isTimeKnown = !core.getProcess().hasBeenPaused() && core.getSession() != null;
    for (LogEntry entry : appended) {
      long timeMillis =
          buildMillisByWriteId.getOrDefault(
              ClientRequest.findWriteId(entry), readGroupMillis(core));
      proposalMillis.putIfAbsent(
          new Proposal(history, entry.position()), isTimeKnown ? timeMillis : 0);
    }
  }

  private static long readGroupMillis(CoreHost core) {
    return core.getProcess().getClocks().getCorrectUnixTime() / MILLISECOND;
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> committed) {
    for (LogEntry entry : committed) {
      if (!tryAddEntry(history, entry)) {
        throw new Violation(
            "RestoresAreExact",
            core + " commits " + entry.position() + " in place of another entry");
      }
    }
  }

  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    long timeMillis = ProcessClocks.getCorrectMillis(loop);
    acknowledgements.add(
        new Acknowledgement(
            timeMillis,
            Math.max(getClockErrorMillis(core), maxReportedMillis - timeMillis),
            write.getHistoryId(),
            position.index(),
            OwnershipRows.readOwnership(
                core.getStorage().getRows().getLatestRows(), initialSlots)));
  }
}
