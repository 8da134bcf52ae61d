package io.rejoindb.simulation.history;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.invariant.BeyondFaultBound;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Checks each change of ownership, and carries the model's records and tokens to the new owner. */
final class SlotsHaveOneOwner {
  private record Freeze(UUID moveId, int number) {
    Freeze(SlotMove move) {
      this(move.id(), move.freezeNumber());
    }
  }

  private final Map<GroupId, CommittedPath> newestPaths = new TreeMap<>();
  private final Map<Freeze, ModelState> frozenStates = new HashMap<>();

  /** The releases that no group has acquired yet. */
  private final Map<String, Freeze> releasesByPartition = new HashMap<>();

  /** Includes the releases that a forced history has lost. */
  private final Set<Freeze> committedReleases = new HashSet<>();

  private final NewestCopyIsServed newestCopyIsServed = new NewestCopyIsServed();
  private boolean hasForcedHistory;

  void addPath(CommittedPath path) {
    hasForcedHistory |= newestPaths.put(path.group, path) != null;
  }

  boolean hasForcedHistory() {
    return hasForcedHistory;
  }

  /**
   * Returns the state at the end of {@code path}, under the ownership and the clock of {@code
   * step}.
   */
  ModelState enterStep(CommittedPath path, Step step) {
    if (path.hasOtherGroups && !path.equals(newestPaths.get(path.group))) {
      throw new BeyondFaultBound("two histories of group " + path.group + " commit at once");
    }
    Step parent = path.getLastStep();
    ModelState state = parent.getState();
    if (!step.ownership.equals(parent.ownership)) {
      for (SlotMove move : step.ownership.moves()) {
        if (move.step() == SlotMove.Step.FROZEN) {
          frozenStates.putIfAbsent(new Freeze(move), state);
        }
      }
      for (String partition : ModelState.PARTITIONS) {
        checkOnlyOwner(path, step, partition);
        state = transferPartition(path, step, state, partition);
      }
      newestCopyIsServed.checkStep(path, step, newestPaths.values());
    }
    ModelState liveState = state.expireKeys(step.clockMillis);
    for (String partition : ModelState.PARTITIONS) {
      if (!liveState.equals(state)
          && !step.ownership.servesSlot(ModelState.computeSlot(partition))) {
        liveState = liveState.replacePartition(partition, state);
      }
    }
    return liveState;
  }

  private void checkOnlyOwner(CommittedPath path, Step step, String partition) {
    for (CommittedPath other : newestPaths.values()) {
      if (!other.group.equals(path.group)
          && isOwner(path, step, partition)
          && isOwner(other, other.getLastStep(), partition)) {
        throw Violation.createFor(
            this, "groups %s and %s own %s".formatted(path.group, other.group, partition));
      }
    }
  }

  /** A forced history owns nothing by the steps that it has inherited. */
  private static boolean isOwner(CommittedPath path, Step step, String partition) {
    return path.isOwnStep(step)
        && !step.ownership.needsConfirmation()
        && step.ownership.ownsSlot(ModelState.computeSlot(partition));
  }

  private ModelState transferPartition(
      CommittedPath path, Step step, ModelState state, String partition) {
    int slot = ModelState.computeSlot(partition);
    SlotOwnership previous = path.getLastStep().ownership;
    if (previous.ownsSlot(slot) == step.ownership.ownsSlot(slot)) {
      return state;
    }
    if (previous.ownsSlot(slot) && previous.needsConfirmation()) {
      return state.replacePartition(partition, ModelState.EMPTY);
    }
    if (previous.ownsSlot(slot)) {
      if (step.ownership.listMoves(SlotSet.ofRange(slot, slot)).stream()
          .noneMatch(move -> move.step() == SlotMove.Step.RELEASED)) {
        throw Violation.createFor(
            this,
            "group %s loses %s without a release or a forced recovery"
                .formatted(path.group, partition));
      }
      Freeze release = requireNonNull(findFreeze(step.ownership, slot));
      releasesByPartition.put(partition, release);
      committedReleases.add(release);
      frozenStates.put(release, path.getLastStep().getState());
      return state.replacePartition(partition, ModelState.EMPTY);
    }
    Freeze freeze = findAcquiredFreeze(previous, slot);
    Freeze release = releasesByPartition.remove(partition);
    boolean hasRelease =
        hasForcedHistory
            ? committedReleases.contains(freeze) || step.ownership.getEpoch(slot).isAssigned()
            : release != null && release.equals(freeze);
    if (!hasRelease) {
      throw Violation.createFor(
          this,
          "group %s acquires %s at %s, but its committed release is %s"
              .formatted(path.group, partition, freeze, release));
    }
    return state.replacePartition(partition, frozenStates.getOrDefault(freeze, ModelState.EMPTY));
  }

  /**
   * A recovered target copies the released rows again, and can become ready in the entry that
   * acquires them. Its previous step then has no freeze number.
   */
  private @Nullable Freeze findAcquiredFreeze(SlotOwnership previous, int slot) {
    Freeze freeze = findFreeze(previous, slot);
    return freeze == null || freeze.number > 0 || !hasForcedHistory
        ? freeze
        : committedReleases.stream()
            .filter(release -> release.moveId.equals(freeze.moveId))
            .findAny()
            .orElse(freeze);
  }

  private static @Nullable Freeze findFreeze(SlotOwnership ownership, int slot) {
    return ownership.listMoves(SlotSet.ofRange(slot, slot)).stream()
        .map(Freeze::new)
        .findFirst()
        .orElse(null);
  }
}
