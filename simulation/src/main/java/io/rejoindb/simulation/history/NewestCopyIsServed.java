package io.rejoindb.simulation.history;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a ballot serves no rows while another group has released newer ones. It follows which
 * copy was made from which, and does not use the product's epochs.
 */
final class NewestCopyIsServed {
  /** The rows of one partition in one group. Copies are equal only to themselves. */
  private static final class Copy {
    final @Nullable Copy original;

    Copy(@Nullable Copy original) {
      this.original = original;
    }

    boolean descendsFrom(Copy other) {
      return original != null && (original.equals(other) || original.descendsFrom(other));
    }
  }

  private final Copy initialCopy = new Copy(null);

  /** The owned copies by partition, after each step that has changed the ownership. */
  private final Map<Step, Map<String, Copy>> copiesByStep = new HashMap<>();

  /** The source's copies by partition, for each move. */
  private final Map<UUID, Map<String, Copy>> copiesByMove = new HashMap<>();

  /** Must be called before {@code path} takes a {@code step} that changes the ownership. */
  void checkStep(CommittedPath path, Step step, Collection<CommittedPath> newestPaths) {
    SlotOwnership previous = path.getLastStep().ownership;
    Map<String, Copy> previousCopies = findCopies(path.getLastStep());
    for (SlotMove move : step.ownership.moves()) {
      List<SlotMove> earlierMoves = previous.listMoves(move.slots());
      if (move.step() == SlotMove.Step.READY && !earlierMoves.isEmpty()) {
        copiesByMove.putIfAbsent(move.id(), getCopies(earlierMoves.getFirst()));
      } else if (move.isUndecided() || move.step() == SlotMove.Step.RELEASED) {
        copiesByMove.putIfAbsent(move.id(), previousCopies);
      }
    }
    Map<String, Copy> copies = new HashMap<>(previousCopies);
    for (String partition : ModelState.PARTITIONS) {
      int slot = ModelState.computeSlot(partition);
      if (!step.ownership.ownsSlot(slot) || step.ownership.needsConfirmation()) {
        continue;
      }
      if (!previous.ownsSlot(slot)) {
        Copy original =
            listMoves(previous, partition).stream()
                .map(move -> getCopies(move).getOrDefault(partition, initialCopy))
                .findFirst()
                .orElse(null);
        copies.put(partition, new Copy(original));
        checkNoNewerCopy(path, partition, original, newestPaths);
      } else if (previous.needsConfirmation()) {
        // The new history's writes make its rows a sibling of the copies that the old one gave
        // away.
        Copy confirmed = copies.getOrDefault(partition, initialCopy);
        copies.put(partition, new Copy(confirmed));
        checkNoNewerCopy(path, partition, confirmed, newestPaths);
      }
    }
    copiesByStep.put(step, copies);
  }

  /** A null {@code served} stands for a partition that starts empty. */
  private void checkNoNewerCopy(
      CommittedPath path,
      String partition,
      @Nullable Copy served,
      Collection<CommittedPath> newestPaths) {
    for (CommittedPath other : newestPaths) {
      Step last = other.getLastStep();
      if (other.group.equals(path.group)
          || !other.isOwnStep(last)
          || last.ownership.needsConfirmation()) {
        continue;
      }
      for (SlotMove move : listMoves(last.ownership, partition)) {
        Copy released = getCopies(move).getOrDefault(partition, initialCopy);
        if (move.step() == SlotMove.Step.RELEASED
            && (served == null || released.descendsFrom(served))) {
          throw Violation.createFor(
              this,
              "group %s serves %s, but group %s has newer rows in %s"
                  .formatted(path.group, partition, other.group, move));
        }
      }
    }
  }

  private Map<String, Copy> findCopies(Step last) {
    for (Step step = last; step != null; step = step.parent) {
      Map<String, Copy> copies = copiesByStep.get(step);
      if (copies != null) {
        return copies;
      }
    }
    return Map.of();
  }

  private Map<String, Copy> getCopies(SlotMove move) {
    return copiesByMove.getOrDefault(move.id(), Map.of());
  }

  private static List<SlotMove> listMoves(SlotOwnership ownership, String partition) {
    int slot = ModelState.computeSlot(partition);
    return ownership.listMoves(SlotSet.ofRange(slot, slot));
  }
}
