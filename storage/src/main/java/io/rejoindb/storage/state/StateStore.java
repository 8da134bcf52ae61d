package io.rejoindb.storage.state;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Disk;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The state machine that committed entries are applied to. It has no write-ahead log of its own:
 * after a crash it reopens at an earlier {@link AppliedState}, and the log is replayed.
 *
 * <p>One thread at a time calls {@link #apply}; the other methods may run concurrently with it.
 * Nothing runs concurrently with {@link #close}. Any method throws {@link CorruptDataException} for
 * a failed checksum, and {@link io.rejoindb.platform.disk.DiskFullException} if it had no effect
 * for lack of space and may be retried. After a {@link
 * io.rejoindb.platform.disk.QuotaExceededException} the store must be opened again. Every other
 * {@code IOException} is fatal.
 */
public interface StateStore extends Closeable {
  /** Opens and checks stores. A store is a flat directory of files. */
  interface Factory {
    /**
     * Opens the store in the existing {@code directory}, creating an empty store if it has none.
     * When an image is installed, the previous store is closed and this is called again.
     */
    StateStore open(Disk disk, String directory) throws IOException;

    /**
     * Checks every checksum of a checkpoint or a closed store, without modifying {@code directory},
     * and returns the state at which {@link #open} would open it.
     */
    AppliedState verify(Disk disk, String directory) throws IOException;

    /**
     * Does what {@link #verify} does, but may omit {@link #verifyFile} for the file names that
     * {@code isExcluded} accepts.
     */
    default AppliedState verifyExcept(Disk disk, String directory, Predicate<String> isExcluded)
        throws IOException {
      return verify(disk, directory);
    }

    /**
     * Checks, without modifying {@code directory}, that none of the closed store's files is missing
     * or truncated.
     *
     * @return the state at which {@link #open} would open the store, if it would also delete data
     *     files that this state does not refer to; otherwise null
     */
    default @Nullable AppliedState checkBeforeOpen(Disk disk, String directory) throws IOException {
      return null;
    }

    /** Returns the highest format of {@code entries}. */
    default GroupFormat readFormat(List<LogEntry> entries) {
      return GroupFormat.INITIAL;
    }

    /** Returns the format of the checkpoint in {@code directory}. */
    default GroupFormat readFormat(Disk disk, String directory) throws IOException {
      return GroupFormat.INITIAL;
    }

    /** Checks the checksums that can be checked without the store's other files, if any. */
    default void verifyFile(Disk disk, String path) throws IOException {}

    /** Returns whether a checkpoint reads the store's file {@code name} through the page cache. */
    default boolean isMetadataFile(String name) {
      return false;
    }
  }

  AppliedState getAppliedState();

  /**
   * Applies the entries that follow the applied position. The new {@link AppliedState} becomes
   * durable atomically with their effects.
   */
  void apply(List<LogEntry> entries) throws IOException;

  /** Returns an index up to which the applied entries survive a power loss. */
  LogIndex getFlushedIndex() throws IOException;

  /**
   * Returns the index from which the log is needed to decode the entries from {@code firstIndex}
   * on. The store may then discard what it knows of earlier entries.
   */
  default LogIndex extendRetention(LogIndex firstIndex) {
    return firstIndex;
  }

  /**
   * Returns for how long earlier calls have seen one read of a row pending, or 0. It does not
   * block, and may run during and after {@link #close}.
   */
  default long measureBlockedReadNanos() {
    return 0;
  }

  /** Returns roughly the size of a checkpoint. */
  long getSizeBytes() throws IOException;

  /** Returns the part of {@link #getSizeBytes} that is on disk, and that a deletion would free. */
  default long getFileBytes() throws IOException {
    return getSizeBytes();
  }

  /**
   * Starts to make everything applied so far durable. It need not wait for that, and may ignore the
   * request while it is busy.
   */
  void requestFlush() throws IOException;

  /**
   * Creates {@code directory}, whose parent exists, as a store that holds everything applied before
   * the call. Its files do not change afterwards.
   */
  void checkpoint(String directory) throws IOException;
}
