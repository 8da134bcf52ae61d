package io.rejoindb.consensus.model;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** A history id with the histories that {@code force-recover} replaced by it, oldest first. */
public record History(HistoryId id, List<HistoryId> ancestors) {
  public History {
    ancestors = List.copyOf(ancestors);
  }

  public static History createInitial(HistoryId id) {
    return new History(id, List.of());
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
    return ancestors.contains(other.id);
  }

  /** Returns whether neither history is, or descends from, the other. */
  public boolean isUnrelatedTo(History other) {
    return !id.equals(other.id) && !isSuccessorOf(other) && !other.isSuccessorOf(this);
  }
}
