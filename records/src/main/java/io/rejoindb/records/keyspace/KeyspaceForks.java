package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Creates and merges the forks of a writer, and detects their conflicts. Confined to its thread.
 */
public final class KeyspaceForks {
  private final KeyspaceWriter parent;
  private final List<KeyspaceFork> openForks = new ArrayList<>();
  private boolean isKeySetLocked;

  KeyspaceForks(KeyspaceWriter parent) {
    this.parent = parent;
  }

  /** Creates a fork that is never merged, and may run on any snapshot. It need not be closed. */
  public KeyspaceFork createDryRun() {
    return new KeyspaceFork(parent, new BitSet(), 0, null, List.of());
  }

  /**
   * Opens a fork for one request on {@code slots}. Its snapshot must include the open entry.
   *
   * @param versionCount how many versions to reserve; a fork that uses more cannot be merged
   * @param ownsStagedValues whether the staged values are those of the request
   */
  public KeyspaceFork openFork(BitSet slots, long versionCount, boolean ownsStagedValues) {
    KeyspaceFork fork =
        new KeyspaceFork(
            parent,
            slots,
            versionCount,
            parent.getCreationLog().createCopy(),
            ownsStagedValues ? parent.getChunks().listStagedValues() : List.of());
    parent.getMetadata().lastVersion += versionCount;
    openForks.add(fork);
    return fork;
  }

  /**
   * Adds the effects of {@code fork} to the writer's current request, or returns false after a
   * conflict. It may be repeated after a rollback.
   */
  public boolean tryMergeFork(KeyspaceFork fork) {
    if (!fork.tryMergeInto(parent)) {
      return false;
    }
    for (KeyspaceFork other : openForks) {
      other.recordConflictIf(!other.equals(fork) && other.slots.intersects(fork.slots));
    }
    return true;
  }

  public boolean isAheadOfClock(KeyspaceFork fork) {
    return fork.getClockMillis() > parent.getLoggedClockMillis();
  }

  /** Returns how far ahead a repeat of the finished {@code fork} must run to avoid its expiries. */
  public long computeLeadMillis(KeyspaceFork fork) {
    return fork.computeLeadMillis(parent.getLoggedClockMillis());
  }

  public void closeFork(KeyspaceFork fork) {
    openForks.remove(fork);
  }

  /** While locked, a change that affects a listing throws a {@link KeySetLockedException}. */
  public void setKeySetLocked(boolean isLocked) {
    isKeySetLocked = isLocked;
  }

  void recordChange(RowKey recordKey, boolean affectsListing) {
    if (affectsListing && isKeySetLocked) {
      throw new KeySetLockedException();
    }
    for (int index = 0; index < openForks.size(); index++) {
      KeyspaceFork fork = openForks.get(index);
      fork.recordConflictIf(fork.valueSlots.get(RowKeys.getSlot(recordKey)));
      fork.recordConflictIf(affectsListing && fork.listsKeys);
    }
  }

  void recordChangeOfSlots(BitSet slots) {
    openForks.forEach(fork ->
        fork.recordConflictIf(fork.requiresUnchangedOwnership || fork.slots.intersects(slots)));
  }

  void recordChangeOfAllSlots() {
    openForks.forEach(fork -> fork.recordConflictIf(true));
  }
}
