package io.rejoindb.consensus.log;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A data member's log. Changes take effect at once, and are durable up to a tracked index. */
public final class ReplicatedLog implements LogView {
  /** Beyond this, durable entries leave the cache even if a slow consumer still needs them. */
  private static final long MAX_CACHED_BYTE_COUNT = 32L << 20;

  private final ReplicaState state;
  private final Timers timers;
  private final EventEmitter events;
  private final ReplicaStorage storage;
  private final List<MembershipEntry> memberships = new ArrayList<>();
  private final EntryCache cache = new EntryCache();
  private TermIndex terms;
  private LineageIndex lineages;
  private LogIndex durableIndex;
  private LogIndex commitIndex;
  private long appendedByteCount;

  /** Counts truncations and installs, which void the completion of earlier appends. */
  private long rewriteCount;

  private boolean installing;
  private boolean hasStore;

  public ReplicatedLog(
      ReplicaState state,
      Timers timers,
      EventEmitter events,
      ReplicaStorage storage,
      LogSummary summary) {
    this.state = state;
    this.timers = timers;
    this.events = events;
    this.storage = storage;
    terms = new TermIndex(summary);
    lineages = new LineageIndex(summary, terms);
    memberships.addAll(summary.memberships());
    durableIndex = summary.lastIndex();
    commitIndex = summary.appliedIndex();
    hasStore = summary.hasStore();
  }

  @Override
  public LogPosition getLastPosition() {
    return terms.getLast();
  }

  @Override
  public LogIndex getCommitIndex() {
    return commitIndex;
  }

  @Override
  public List<MembershipEntry> getMemberships() {
    return memberships;
  }

  @Override
  public @Nullable MembershipEntry findDurableMembership() {
    return findMembershipAt(durableIndex);
  }

  public LogIndex getLastIndex() {
    return terms.getLast().index();
  }

  public LogIndex getDurableIndex() {
    return durableIndex;
  }

  public LogPosition getBase() {
    return terms.getBase();
  }

  public LogPosition getCommitPosition() {
    return getPosition(commitIndex);
  }

  /** Returns the prefix that covers the whole log of {@code summary}. */
  public static LogPrefix computePrefix(LogSummary summary) {
    return new LogPrefix(
        summary.lastPosition(),
        new LineageIndex(summary, new TermIndex(summary)).getLineage(summary.lastIndex()));
  }

  /** Returns the prefix up to {@code index}, which is at least the commit index. */
  public LogPrefix getPrefix(LogIndex index) {
    return new LogPrefix(getPosition(index), lineages.getLineage(index));
  }

  @Override
  public LogPrefix getCommittedPrefix() {
    return getPrefix(commitIndex);
  }

  @Override
  public GroupFormat getFormat() {
    return state.ownsVolume() ? storage.getFormat() : GroupFormat.INITIAL;
  }

  public boolean isInstalling() {
    return installing;
  }

  /** Returns false from {@link #discardStore} until the next install, across restarts too. */
  public boolean hasStore() {
    return hasStore;
  }

  /** Returns the position at {@code index}, or null if that is compacted or beyond the end. */
  public @Nullable LogPosition findPosition(LogIndex index) {
    return terms.findPosition(index);
  }

  public LogPosition getPosition(LogIndex index) {
    return requireNonNull(terms.findPosition(index));
  }

  public boolean contains(LogPosition position) {
    return position.equals(terms.findPosition(position.index()));
  }

  /** Returns the last position at which this log can match one that contains {@code position}. */
  public @Nullable LogPosition findPossibleMatch(LogPosition position) {
    return terms.findLastWithin(position);
  }

  /** Returns the position that the leader's next entry gets. */
  public LogPosition getNextPosition() {
    return new LogPosition(state.getTerm(), getLastIndex().next());
  }

  /**
   * Appends consecutive entries, in place of any uncommitted ones from the first one's index on.
   */
  public void append(List<LogEntry> entries) {
    checkInvariant(
        !installing && hasStore,
        "no append during an install or without a store",
        entries.getFirst());
    LogIndex previousIndex = entries.getFirst().index().previous();
    if (getLastIndex().isAfter(previousIndex)) {
      if (isRecoveryMembership(entries.getFirst())) {
        setEntriesAside(
            previousIndex.next(),
            "conflict with the recovery at "
                + entries.getFirst().position()
                + ", which did not see them");
      }
      truncateAfter(previousIndex);
    }
    for (LogEntry entry : entries) {
      terms.append(entry.position());
      cache.add(entry);
      appendedByteCount += entry.estimateByteCount();
      if (entry instanceof MembershipEntry membership) {
        memberships.add(membership);
        lineages.append(membership, getPosition(entry.index().previous()));
        timers.requestTick();
      }
    }
    LogIndex lastIndex = getLastIndex();
    long submittedRewriteCount = rewriteCount;
    storage.appendEntries(
        entries,
        state
            .getWrites()
            .trackWrite(() -> {
              if (rewriteCount == submittedRewriteCount) {
                durableIndex = advanceIndex(durableIndex, lastIndex);
              }
            }));
  }

  /** Returns the size of the entries that were appended since the previous call. */
  public long takeAppendedByteCount() {
    long byteCount = appendedByteCount;
    appendedByteCount = 0;
    return byteCount;
  }

  /** An election starts its term with a data entry, and a recovery with a membership. */
  private boolean isRecoveryMembership(LogEntry entry) {
    return entry instanceof MembershipEntry membership
        && membership.isRecoveryAfter(getPosition(entry.index().previous()));
  }

  /**
   * A recovery that had seen this log would have kept all of it. Beyond the fault bound, the
   * entries that it replaces may be the last copy of acknowledged writes.
   */
  public void setEntriesAside(LogIndex firstIndex, String reason) {
    String detail =
        "entries %s to %s %s; a copy stays in a set-aside-log directory of the volume"
            .formatted(getPosition(firstIndex), getLastPosition(), reason);
    storage.setEntriesAside(firstIndex, state.getWrites().trackWrite(() -> {}));
    events.emitEvent(ReplicaEvent.Kind.LOG_SET_ASIDE, detail);
  }

  private void truncateAfter(LogIndex lastIndex) {
    checkInvariant(
        lastIndex.isAtLeast(commitIndex), "committed entries are never truncated", lastIndex);
    events.emitEvent(
        ReplicaEvent.Kind.LOG_TRUNCATED,
        "dropped uncommitted entries " + lastIndex.next() + " to " + getLastIndex());
    terms.truncateAfter(lastIndex);
    lineages.truncateAfter(lastIndex);
    cache.truncateAfter(lastIndex);
    memberships.removeIf(membership -> membership.index().isAfter(lastIndex));
    durableIndex = durableIndex.min(lastIndex);
    rewriteCount++;
    timers.requestTick();
  }

  public void commitTo(LogIndex index) {
    checkInvariant(getLastIndex().isAtLeast(index), "the commit index is in the log", index);
    commitIndex = advanceIndex(commitIndex, index);
  }

  /** Returns the later index, and requests a tick if the step may pass a membership. */
  private LogIndex advanceIndex(LogIndex from, LogIndex to) {
    if (to.isAfter(from) && !memberships.isEmpty() && memberships.getLast().index().isAfter(from)) {
      timers.requestTick();
    }
    return from.max(to);
  }

  /** Returns whether entries that await their sync fill the cache. */
  boolean isCacheFull() {
    return cache.getByteCount() > MAX_CACHED_BYTE_COUNT && !cache.contains(durableIndex);
  }

  long getCachedByteCount() {
    return cache.getByteCount();
  }

  /** Returns cached entries, or none if {@code firstIndex} has to be read from the volume. */
  public List<LogEntry> getCachedEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount) {
    return cache.getRange(firstIndex, lastIndex, maxByteCount);
  }

  /**
   * Reads evicted entries. The result is empty if the log has changed so that they are not in it.
   */
  public void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead) {
    storage.readEntries(
        firstIndex,
        lastIndex.min(durableIndex),
        maxByteCount,
        entries -> {
          if (!state.isStopped()) {
            onRead.accept(
                entries.stream().allMatch(entry -> contains(entry.position()))
                    ? entries
                    : List.of());
          }
        });
  }

  /**
   * Frees the durable entries up to {@code consumedIndex} that exceed {@code retainedByteCount},
   * and more if the cache is too large.
   */
  public void evictEntries(LogIndex consumedIndex, long retainedByteCount) {
    cache.evict(durableIndex.min(consumedIndex), retainedByteCount);
    cache.evict(durableIndex, MAX_CACHED_BYTE_COUNT);
  }

  /** Drops the memberships that a later durable and committed one has replaced. */
  public void pruneMemberships() {
    lineages.pruneBefore(commitIndex);
    LogIndex settledIndex = commitIndex.min(durableIndex);
    while (memberships.size() > 1 && settledIndex.isAtLeast(memberships.get(1).index())) {
      memberships.removeFirst();
    }
  }

  public void onCompacted(LogPosition base) {
    if (!installing && base.index().isAfter(getBase().index())) {
      checkInvariant(
          contains(base) && commitIndex.isAtLeast(base.index()),
          "only committed entries are compacted",
          base);
      terms.compactTo(base);
    }
  }

  /** Deletes the state machine. The log stays, for votes and recovery reports. */
  public void discardStore(Runnable onDiscarded) {
    hasStore = false;
    storage.discardStore(onDiscarded);
  }

  /** Replaces the whole log by that of the staged image. */
  public void install(LogSummary summary, Runnable onInstalled) {
    checkInvariant(
        !installing && summary.lastIndex().isAtLeast(commitIndex),
        "an image holds the committed prefix",
        summary);
    installing = true;
    hasStore = true;
    rewriteCount++;
    terms = new TermIndex(summary);
    lineages = new LineageIndex(summary, terms);
    cache.truncateAfter(LogIndex.ZERO);
    memberships.clear();
    memberships.addAll(summary.memberships());
    durableIndex = LogIndex.ZERO;
    commitIndex = commitIndex.max(summary.appliedIndex());
    storage.installImage(
        state
            .getWrites()
            .trackWrite(() -> {
              installing = false;
              durableIndex = summary.lastIndex();
              timers.requestTick();
              onInstalled.run();
            }));
  }
}
