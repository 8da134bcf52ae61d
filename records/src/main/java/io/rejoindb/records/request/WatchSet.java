package io.rejoindb.records.request;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.records.keyspace.CreationLog;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.HashSlots;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The keys that one connection watches, and their state at {@code WATCH}. The service holds no
 * reference to it, so dropping it is all that {@code UNWATCH} takes.
 */
public final class WatchSet {
  public static final int MAX_SIZE_BYTES = 4 << 20;
  public static final int KEY_OVERHEAD_BYTES = 128;

  private final WatchedKeys keys = new WatchedKeys();
  private final BitSet slots = new BitSet();
  private long sizeBytes;

  /** Identifies the serving session of the first {@code WATCH}. */
  private @Nullable Object sessionIdentity;

  private boolean isOverflowed;

  private long requestedWatchCount;

  /** Counts the {@code WATCH} commands before the first one that was not executed. */
  private long executedWatchCount;

  /** Records a {@code WATCH}, and returns its index. {@code EXEC} aborts unless it is executed. */
  public synchronized long addPendingWatch() {
    return requestedWatchCount++;
  }

  synchronized void markExecuted(long watchIndex) {
    executedWatchCount += watchIndex == executedWatchCount ? 1 : 0;
  }

  synchronized void addKey(KeyspaceWriter keyspace, byte[] key) {
    long version = keyspace.getVersion(key);
    if (keyspace.isDryRun()) {
      return;
    }
    if (sessionIdentity == null) {
      sessionIdentity = keyspace.getCreationLog().getSessionIdentity();
    }
    // A WATCH that was aborted comes again with keys that it has already added.
    if (keys.containsKey(key)) {
      return;
    }
    if (sizeBytes + key.length > MAX_SIZE_BYTES) {
      isOverflowed = true;
      throw new CommandException("ERR the watched keys exceed " + MAX_SIZE_BYTES + " bytes");
    }
    WatchedKeys.Entry watched =
        new WatchedKeys.Entry(
            key,
            version,
            keyspace.getCreationLog().getCreationCount(key),
            keyspace.getOwnership().getEpoch(HashSlots.computeSlot(key)));
    keys.addEntry(watched);
    slots.set(HashSlots.computeSlot(key));
    sizeBytes += KEY_OVERHEAD_BYTES + key.length;
  }

  /** Returns whether a {@code WATCH} has been executed, which a redirected one is not. */
  public synchronized boolean isStarted() {
    return sessionIdentity != null;
  }

  public synchronized boolean containsSlot(int slot) {
    return slot >= 0 && slots.get(slot);
  }

  synchronized BitSet listSlots() {
    return (BitSet) slots.clone();
  }

  /**
   * Returns true also if the session has changed, if a slot has moved, if a {@code WATCH} was
   * refused, or if too many keys were to be watched.
   */
  synchronized boolean hasChanged(KeyspaceWriter keyspace) {
    if (keyspace.isDryRun()) {
      keys.forEach(watched -> keyspace.findRecord(watched.key()));
      return false;
    }
    CreationLog currentLog = keyspace.getCreationLog();
    if (isOverflowed
        || executedWatchCount < requestedWatchCount
        || !currentLog.getSessionIdentity().equals(sessionIdentity)) {
      return true;
    }
    SlotOwnership ownership = keyspace.getOwnership();
    for (WatchedKeys.Entry watched : keys) {
      int slot = HashSlots.computeSlot(watched.key());
      if (!ownership.servesSlot(slot)
          || !ownership.getEpoch(slot).equals(watched.ownershipEpoch())) {
        return true;
      }
      if (keyspace.getVersion(watched.key()) != watched.version()
          || (watched.version() == 0
              && currentLog.getCreationCount(watched.key()) != watched.creationCount())) {
        return true;
      }
    }
    return false;
  }
}
