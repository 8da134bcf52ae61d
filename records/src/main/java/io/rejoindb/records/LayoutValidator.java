package io.rejoindb.records;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares the configured layout with the applied state, so that a replica never answers for slots
 * that its group does not own. One thread at a time calls {@link #validateRows}.
 */
final class LayoutValidator {
  private final GroupSettings configured;
  private volatile @Nullable GroupSettings replicated;
  private final List<Consumer<SlotOwnership>> ownershipListeners = new CopyOnWriteArrayList<>();
  private volatile SlotOwnership ownership;

  /** Whether the store was empty when it opened, so that all its keys arrive through the log. */
  private boolean validatesEachBatch;

  private boolean hasNewRemoval;

  LayoutValidator(GroupSettings configured) {
    this.configured = configured;
    ownership = SlotOwnership.createInitial(configured.ownedSlots());
  }

  SlotOwnership getOwnership() {
    return ownership;
  }

  void addOwnershipListener(Consumer<SlotOwnership> listener) {
    ownershipListeners.add(listener);
  }

  /** Returns whether the last group update that was validated has removed a group. */
  boolean hasNewRemoval() {
    return hasNewRemoval;
  }

  @Nullable GroupSettings findReplicatedSettings() {
    return replicated;
  }

  /** Returns the replicated settings, or the configured ones if the group has none. */
  GroupSettings getEffectiveSettings() {
    return Objects.requireNonNullElse(replicated, configured);
  }

  /** Throws {@link ConfigException} if {@code rows} were written under another layout. */
  void validateRows(RowReader rows, boolean isGroupStateNew) {
    if (!isGroupStateNew && !validatesEachBatch) {
      return;
    }
    GroupSettings stored = GroupState.read(rows).settings();
    if (stored == null) {
      validateStoredKeys(rows);
    } else if (!stored.dimensions().equals(configured.dimensions())
        || !stored.ownedSlots().equals(configured.ownedSlots())) {
      throw createMismatch(
          "the group has %s and owns slots %s".formatted(stored.dimensions(), stored.ownedSlots()));
    }
    replicated = stored;
    if (isGroupStateNew) {
      validatesEachBatch =
          stored == null && findSlotWithKey(rows, 0, HashSlots.SLOT_COUNT).isEmpty();
      List<GroupId> removedGroups = ownership.ballotState().groups().removedGroups();
      ownership = OwnershipRows.readOwnership(rows, configured.ownedSlots());
      hasNewRemoval = !removedGroups.equals(ownership.ballotState().groups().removedGroups());
      ownershipListeners.forEach(listener -> listener.accept(ownership));
    }
  }

  /** Without replicated settings, the stored keys are the evidence of the group's slots. */
  private void validateStoredKeys(RowReader rows) {
    int startSlot = 0;
    for (SlotRange owned : configured.ownedSlots()) {
      requireNoKey(rows, startSlot, owned.first());
      startSlot = owned.last() + 1;
    }
    requireNoKey(rows, startSlot, HashSlots.SLOT_COUNT);
  }

  private void requireNoKey(RowReader rows, int startSlot, int endSlot) {
    OptionalInt slot = findSlotWithKey(rows, startSlot, endSlot);
    if (slot.isPresent()) {
      throw createMismatch("the group has a key in slot " + slot.getAsInt());
    }
  }

  private static OptionalInt findSlotWithKey(RowReader rows, int startSlot, int endSlot) {
    if (startSlot == endSlot) {
      return OptionalInt.empty();
    }
    RowRange range =
        new RowRange(
            RowKeys.forRecord(startSlot, new byte[0]), RowKeys.forRecord(endSlot, new byte[0]));
    try (RowCursor cursor = rows.openCursor(range, ScanOrder.ASCENDING)) {
      return cursor.advance()
          ? OptionalInt.of(RowKeys.getSlot(cursor.getKey()))
          : OptionalInt.empty();
    }
  }

  private ConfigException createMismatch(String evidence) {
    return configured
        .dimensions()
        .createMismatch(
            "%s; the file gives it slots %s".formatted(evidence, configured.ownedSlots()));
  }
}
