package io.rejoindb.consensus.model;

import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A history id with the histories that {@code force-recover} replaced by it, oldest first. */
public record History(HistoryId id, List<HistoryId> ancestors) {
  /** Stands for any history in the ancestors of a rebuilt group, whose own list is lost. */
  private static final HistoryId UNKNOWN_ANCESTOR = new HistoryId(new UUID(0, 0));

  public History {
    ancestors = List.copyOf(ancestors);
  }

  public static History createInitial(HistoryId id) {
    return new History(id, List.of());
  }

  /**
   * Returns the history of a restored group, of at least epoch 1. Its id derives from its parent's.
   */
  public static History createRestored(int epoch, RandomGenerator random) {
    History parent = createInitial(HistoryId.draw(random)).advanceToEpoch(epoch - 1, random);
    return parent.createSuccessor(deriveRestoredId(parent.id));
  }

  /** Returns a new history of {@code epoch} that succeeds every history of a lower epoch. */
  public static History createRebuildBase(int epoch, RandomGenerator random) {
    return new History(HistoryId.draw(random), Collections.nCopies(epoch, UNKNOWN_ANCESTOR));
  }

  public boolean isRebuildBase() {
    return !ancestors.isEmpty() && ancestors.getLast().equals(UNKNOWN_ANCESTOR);
  }

  /** Returns whether this is, or descends from, a history of {@link #createRebuildBase}. */
  public boolean isRebuilt() {
    return ancestors.contains(UNKNOWN_ANCESTOR);
  }

  /** Returns whether {@link #createRestored} began this history. A forced recovery draws its id. */
  public boolean isRestored() {
    return !ancestors.isEmpty() && id.equals(deriveRestoredId(ancestors.getLast()));
  }

  private static HistoryId deriveRestoredId(HistoryId parentId) {
    UUID parent = parentId.value();
    return new HistoryId(
        new UUID(~parent.getMostSignificantBits(), ~parent.getLeastSignificantBits()));
  }

  /** Returns 0 for the history that {@code init} created, and one more for each forced recovery. */
  public int epoch() {
    return ancestors.size();
  }

  public History createSuccessor(HistoryId successorId) {
    return new History(successorId, Stream.concat(ancestors.stream(), Stream.of(id)).toList());
  }

  /** Returns a new descendant of {@code targetEpoch}, or this history if it has reached that. */
  public History advanceToEpoch(int targetEpoch, RandomGenerator random) {
    History history = this;
    while (history.epoch() < targetEpoch) {
      history = history.createSuccessor(HistoryId.draw(random));
    }
    return history;
  }

  public boolean isSuccessorOf(History other) {
    return ancestors.contains(other.id)
        || (other.epoch() < epoch() && ancestors.get(other.epoch()).equals(UNKNOWN_ANCESTOR));
  }

  /** Returns whether neither history is, or descends from, the other. */
  public boolean isUnrelatedTo(History other) {
    return !id.equals(other.id) && !isSuccessorOf(other) && !other.isSuccessorOf(this);
  }
}
