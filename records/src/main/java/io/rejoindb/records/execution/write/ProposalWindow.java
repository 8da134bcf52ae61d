package io.rejoindb.records.execution.write;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the executor's entries, bounds those in flight, and frees their changes once applied.
 */
final class ProposalWindow {
  /** While this many entries await their commit, requests accumulate into a larger one. */
  private static final int MAX_UNCOMMITTED_COUNT = 16;

  /** On a saturated machine this many small entries do, since each costs every replica a sync. */
  private static final int MAX_SATURATED_SMALL_COUNT = 2;

  private static final long SMALL_ENTRY_BYTES = 64 << 10;

  /** Applies separately to entries with a merge, one of which can exceed it, and to the others. */
  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  /** The most applied changes that the overlay keeps for the sake of slow fetches. */
  private static final long MAX_RETAINED_BYTES = 8 << 20;

  final WriteThrottle throttle;

  private final SessionContext context;
  private final KeyspaceWriter keyspace;
  private final RowOverlay overlay;
  private final Runnable onProgress;
  private final Runnable onRejected;
  private final ArrayDeque<Proposal> unappliedProposals = new ArrayDeque<>();
  private int uncommittedCount;
  private int uncommittedSmallCount;
  private long unappliedBytes;

  /** The part of {@link #unappliedBytes} that is in entries with a merge. */
  private long unappliedMergeBytes;

  private long appliedCount;
  private long releasedCount;
  private long lastProposedVersion;
  private long lastCommittedVersion;
  private boolean isWaitingForApply;

  /**
   * Creates an empty window.
   *
   * @param onProgress runs on the loop after a commit, after an apply that was asked for, and when
   *     the throttle may have ended
   * @param onRejected runs on the core's thread if an entry may not have committed
   */
  ProposalWindow(
      SessionContext context, WriterState state, Runnable onProgress, Runnable onRejected) {
    this.context = context;
    keyspace = state.keyspace();
    overlay = state.overlay();
    lastCommittedVersion = SlotRows.getLastVersion(keyspace);
    this.onProgress = onProgress;
    this.onRejected = onRejected;
    throttle = new WriteThrottle(context.writerLoop(), onProgress);
  }

  boolean hasCapacity() {
    return uncommittedCount < MAX_UNCOMMITTED_COUNT
        && unappliedBytes - unappliedMergeBytes < MAX_UNAPPLIED_BYTES
        && (uncommittedSmallCount < MAX_SATURATED_SMALL_COUNT || !context.port().isCpuSaturated());
  }

  /**
   * Returns whether a fork may be merged into {@code open}. If not, an earlier merge is unapplied.
   */
  boolean hasMergeCapacity(Proposal open) {
    return unappliedMergeBytes + (open.hasMerge ? overlay.getOpenBytes() : 0) < MAX_UNAPPLIED_BYTES;
  }

  /**
   * Returns whether a request may run. After a jump of the last version, as by a reservation or an
   * import, none does until that entry has committed: a successor that lacks the entry skips only a
   * fixed number of versions.
   */
  boolean canIssueVersions() {
    return SlotRows.getLastVersion(keyspace) - lastCommittedVersion
        <= VersionEpochs.MAX_UNCOMMITTED_VERSION_COUNT;
  }

  /** Returns how many entries of the session are known to be applied. */
  long getAppliedCount() {
    return appliedCount;
  }

  long getProposedCount() {
    return appliedCount + unappliedProposals.size();
  }

  /** Returns whether the overlay has every change after the first {@code entryCount} entries. */
  boolean hasChangesAfter(long entryCount) {
    return releasedCount <= entryCount;
  }

  /** Seals the open entry and proposes it, unless nothing needs it. */
  void proposeEntry(Proposal proposal) {
    long lastVersion = SlotRows.getLastVersion(keyspace);
    proposal.isRequired |= !canIssueVersions() && lastVersion != lastProposedVersion;
    if (!proposal.isRequired && overlay.getOpenBytes() == 0) {
      proposal.runApplyActions();
      return;
    }
    lastProposedVersion = lastVersion;
    long startBytes = overlay.getSealedBytes();
    byte[] payload = keyspace.getEntries().sealEntry();
    throttle.recordEntry(payload.length);
    proposal.sizeBytes = overlay.getSealedBytes() - startBytes;
    unappliedBytes += proposal.sizeBytes;
    unappliedMergeBytes += proposal.hasMerge ? proposal.sizeBytes : 0;
    uncommittedCount++;
    uncommittedSmallCount += proposal.sizeBytes < SMALL_ENTRY_BYTES ? 1 : 0;
    unappliedProposals.add(proposal);
    context
        .port()
        .propose(context.session(), payload, new Callback(proposal, payload, lastVersion));
  }

  /** Runs the actions of the entries that the store has applied since the last call. */
  void collectAppliedEntries() {
    LogIndex appliedIndex = context.store().getAppliedIndex();
    for (LogIndex index; (index = findOldestIndex()) != null && appliedIndex.isAtLeast(index); ) {
      Proposal proposal = unappliedProposals.remove();
      unappliedBytes -= proposal.sizeBytes;
      unappliedMergeBytes -= proposal.hasMerge ? proposal.sizeBytes : 0;
      appliedCount++;
      proposal.runApplyActions();
    }
  }

  /**
   * Frees applied changes; those after the first {@code entryCount} entries only if they are many.
   */
  void releaseChanges(long entryCount) {
    while (releasedCount < appliedCount
        && (releasedCount < entryCount
            || overlay.getSealedBytes() - unappliedBytes > MAX_RETAINED_BYTES)) {
      overlay.releaseOldestEntry();
      releasedCount++;
    }
  }

  /** Asks to be told when the oldest entry is applied. Otherwise an apply wakes no thread. */
  void subscribeToNextApply() {
    LogIndex index = findOldestIndex();
    if (index != null && !isWaitingForApply) {
      isWaitingForApply = true;
      context.applySignal().subscribe(index, () -> context.writerLoop().execute(this::onApplied));
    }
  }

  private void onApplied() {
    isWaitingForApply = false;
    onProgress.run();
  }

  private @Nullable LogIndex findOldestIndex() {
    return unappliedProposals.isEmpty() ? null : unappliedProposals.element().committedIndex;
  }

  private final class Callback implements ProposalCallback {
    private final Proposal proposal;
    private final byte[] payload;
    private final long lastVersion;
    private final Timeline timeline = keyspace.getEntries().getTimeline();
    private final SlotOwnership ownership = keyspace.getOwnership();

    Callback(Proposal proposal, byte[] payload, long lastVersion) {
      this.payload = payload;
      this.lastVersion = lastVersion;
      this.proposal = proposal;
    }

    @Override
    public void onCommitted(LogPosition position) {
      context.committed().recordCommit(position.index(), timeline, ownership);
      proposal.reportResult(WriteResult.COMMITTED);
      context
          .writerLoop()
          .execute(() -> {
            proposal.committedIndex = position.index();
            lastCommittedVersion = lastVersion;
            uncommittedCount--;
            uncommittedSmallCount -= proposal.sizeBytes < SMALL_ENTRY_BYTES ? 1 : 0;
            proposal.runCommitActions(position.index());
            if (context.waitQueues().hasWaiters()) {
              context.waitQueues().recordCommit(payload, context.writerLoop().getNanos());
            }
            onProgress.run();
          });
    }

    @Override
    public void onNotApplied() {
      onRejected.run();
      proposal.reportResult(WriteResult.NOT_LEADER);
    }

    @Override
    public void onOutcomeUnknown() {
      onRejected.run();
      proposal.reportResult(WriteResult.UNKNOWN);
    }
  }
}
