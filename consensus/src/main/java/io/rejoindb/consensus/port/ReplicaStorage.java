package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The volume and the state machine. {@link #saveState}, {@link #appendEntries} and {@link
 * #installImage} become durable in call order, and their callbacks run in that order. If a write
 * fails, no further callback runs. A witness uses only {@link #saveState}.
 */
public interface ReplicaStorage {
  void saveState(DurableState state, Runnable onDurable);

  /**
   * For a donor: locks the volume, rereads its identity and log end, and calls back if they are as
   * offered. Otherwise the host withdraws the offer and stops the core.
   */
  default void confirmOffer(Runnable onConfirmed) {
    throw new IllegalStateException("confirmOffer was called by a core that is no donor");
  }

  /**
   * Copies the entries from {@code firstIndex} on to a directory that is never deleted, in order
   * with the appends.
   */
  void setEntriesAside(LogIndex firstIndex, Runnable onDurable);

  /** Appends consecutive entries, first removing any at or after the first one's index. */
  void appendEntries(List<LogEntry> entries, Runnable onDurable);

  /**
   * Reads durable entries from {@code firstIndex} to at most {@code lastIndex}, stopping after the
   * one that reaches {@code maxByteCount}. The result is empty if the first is no longer in the
   * log. The core checks the result against its terms, so a read may race with a truncation.
   */
  void readEntries(
      LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead);

  /**
   * Applies committed entries to the state machine. Calls complete in order. A leader's entries of
   * its own term may still await their sync.
   */
  void applyEntries(List<LogEntry> entries, Runnable onApplied);

  /** Returns the highest format of any entry that the volume has stored. */
  default GroupFormat getFormat() {
    return GroupFormat.INITIAL;
  }

  /** Returns for how long a request's read of the state machine has been pending, or 0. */
  default long measureBlockedReadNanos() {
    return 0;
  }

  /** Returns whether the last attempt of a pending apply found the disk full. */
  default boolean isApplyWaitingForSpace() {
    return false;
  }

  /**
   * Verifies that an empty member can copy all entries from the files on the disk. The result is
   * false if that was not possible, as on a full disk. Corruption that prevents the copy stops the
   * core, as in any other read.
   *
   * @param requiresStore whether a corrupt state machine counts even beside a whole log
   */
  void verifyFiles(boolean requiresStore, Consumer<Boolean> onFinished);

  /** Tells the next fetch that the entries up to {@code commitIndex} are committed and durable. */
  default void markCommitted(LogIndex commitIndex) {}

  /**
   * Asks that compaction keep the entries from {@code firstIndex} on, up to the storage's own size
   * bound, because a peer is catching up; null lifts the request. The storage compacts by itself
   * and reports it through {@code Replica.onLogCompacted}.
   */
  void retainLog(@Nullable LogIndex firstIndex);

  /**
   * Copies a recent checkpoint of {@code source}'s state machine to a staging area, with the log
   * that follows it if {@code includeLog}. It replaces any earlier fetch or staged image.
   */
  void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched);

  /** Cancels the fetch or drops the staged image. The core ignores a callback that still runs. */
  void discardImage();

  /**
   * Deletes the state machine to make room for an image. Earlier applies complete first, but may be
   * skipped. The durable state stays, and the log is only compacted. The core submits no append or
   * apply until it has installed an image.
   */
  void discardStore(Runnable onDiscarded);

  /**
   * Lets the {@link #installImage} that follows at once run {@link #discardStore} if an earlier
   * write finds the disk full.
   */
  default void allowStoreDiscard(Runnable onDiscarded) {}

  /**
   * Atomically replaces the log and the state machine by the staged image, after all earlier writes
   * and applies. Those applies are skipped on a full disk. The core submits no append or apply
   * until the callback.
   */
  void installImage(Runnable onDurable);
}
