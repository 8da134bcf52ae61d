package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts planned moves and waits for them. The groups drive a move that has started, so this
 * process may end at any time.
 */
public final class MoveRunner {
  /** A refusal during an election passes. One that lasts, as for lack of space, is an error. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofMinutes(1);

  private final AdminClient client;
  private final Map<PlannedMove, Long> firstRefusalNanos = new HashMap<>();
  private final int maxRunningCount;
  private final Consumer<String> progress;
  private final List<PlannedMove> unfinishedMoves = new ArrayList<>();
  private final Map<PlannedMove, UUID> moveIds = new HashMap<>();

  /** Creates a runner in which a group takes part in one move at a time. */
  public MoveRunner(AdminClient client, int maxRunningCount, Consumer<String> progress) {
    this.client = client;
    this.maxRunningCount = maxRunningCount;
    this.progress = progress;
  }

  /**
   * Returns once each target serves its slots and each source has deleted them.
   *
   * @throws AdminException at the timeout, or if a move is aborted; other running moves continue
   */
  public void runMoves(List<PlannedMove> moves, Poller poller) {
    if (!moves.isEmpty()) {
      SlotAssigner.prepareMoves(
          client,
          moves.stream()
              .flatMap(move -> Stream.of(move.source(), move.target()))
              .collect(Collectors.toSet()),
          poller);
    }
    unfinishedMoves.addAll(moves);
    List<PlannedMove> activeMoves = new ArrayList<>();
    while (!unfinishedMoves.isEmpty()) {
      OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, activateMoves(activeMoves));
      List<String> states = new ArrayList<>();
      for (PlannedMove move : List.copyOf(activeMoves)) {
        Optional<String> state = advanceMove(survey, move);
        if (state.isPresent()) {
          states.add(move.source() + " -> " + move.target() + " " + state.get());
        } else {
          activeMoves.remove(move);
          unfinishedMoves.remove(move);
          progress.accept("Moved " + move);
        }
      }
      if (!states.isEmpty()) {
        long sizeBytes = unfinishedMoves.stream().mapToLong(PlannedMove::sizeBytes).sum();
        poller.waitFor(
            "%d of %d moves, with %d of about %d MiB copied: %s"
                .formatted(
                    unfinishedMoves.size(),
                    moves.size(),
                    survey.sumCopiedBytes() >> 20,
                    // The plan counts neither tokens nor the writes during a copy.
                    Math.max(sizeBytes, survey.sumCopiedBytes()) >> 20,
                    StatusText.formatNames(states)));
      }
    }
  }

  /** Adds to {@code activeMoves}, and returns their groups. */
  private Set<GroupId> activateMoves(List<PlannedMove> activeMoves) {
    Set<GroupId> busyGroups = new HashSet<>();
    activeMoves.forEach(move -> Collections.addAll(busyGroups, move.source(), move.target()));
    for (PlannedMove move : unfinishedMoves) {
      if (activeMoves.size() < maxRunningCount
          && !busyGroups.contains(move.source())
          && !busyGroups.contains(move.target())) {
        activeMoves.add(move);
        Collections.addAll(busyGroups, move.source(), move.target());
      }
    }
    return busyGroups;
  }

  /** Starts {@code move} if that is due. Returns its state, or nothing once it has finished. */
  private Optional<String> advanceMove(OwnershipSurvey survey, PlannedMove move) {
    if (!survey.hasLeader(move.source()) || !survey.hasLeader(move.target())) {
      return Optional.of("without a leader");
    }
    SlotOwnership source = survey.getOwnership(move.source());
    for (SlotOwnership.Abort abort : source.aborts()) {
      if (abort.moveId().equals(moveIds.get(move))) {
        throw new AdminException("the move of " + move + " was aborted: " + abort.reason());
      }
    }
    for (SlotMove running : source.listMoves(move.slots())) {
      if (running.isUndecided() && running.peer().equals(move.target())) {
        moveIds.put(move, running.id());
      }
    }
    if (!source.listMoves(move.slots()).isEmpty()) {
      return Optional.of(
          source.listMoves(move.slots()).getFirst().step().name().toLowerCase(Locale.ROOT));
    }
    if (source
        .selectSlots(assignment -> move.target().equals(assignment.recipient()))
        .containsAll(move.slots())) {
      return hasAcquired(survey.getOwnership(move.target()), source, move)
          ? Optional.empty()
          : Optional.of("waiting for the target to own the slots");
    }
    if (!source.getOwnedSlots().containsAll(move.slots())) {
      throw new AdminException("another command has overtaken the move of " + move);
    }
    // The target may still be deleting its rows of an earlier move.
    boolean isTargetBusy = !survey.getOwnership(move.target()).listMoves(move.slots()).isEmpty();
    return Optional.of(isTargetBusy ? "waiting for the target" : startMove(survey, move));
  }

  /** Returns whether {@code target} has got the slots, and has not returned them since. */
  private static boolean hasAcquired(SlotOwnership target, SlotOwnership source, PlannedMove move) {
    return move.slots().toBits().stream()
            .allMatch(slot -> !source.getEpoch(slot).isAfter(target.getEpoch(slot)))
        && !target
            .selectSlots(assignment -> move.source().equals(assignment.recipient()))
            .intersects(move.slots());
  }

  private String startMove(OwnershipSurvey survey, PlannedMove move) {
    if (client.getConfig().readCurrentLayout().isRemoved(move.target())) {
      throw new AdminException("group " + move.target() + " was removed");
    }
    RequestResult result =
        client.send(
            survey.getLeader(move.source()),
            move.source(),
            new AdminAction.MoveSlots(move.slots(), move.target()));
    if (!result.accepted()) {
      long sinceNanos = firstRefusalNanos.computeIfAbsent(move, _ -> System.nanoTime());
      if (System.nanoTime() - sinceNanos > REFUSAL_TIMEOUT.toNanos()) {
        throw new AdminException("the move of " + move + " is refused: " + result.detail());
      }
      return "not started (" + result.detail() + ")";
    }
    moveIds.put(move, UUID.fromString(result.detail()));
    return "starting";
  }

  /** Aborts every move that has yet to be decided, and returns how many were aborted. */
  public static int abortMoves(AdminClient client, Poller poller) {
    Set<UUID> requestedIds = new HashSet<>();
    OwnershipSurvey last =
        OwnershipSurvey.waitUntil(
            client,
            survey ->
                requestAborts(client, survey, requestedIds).or(survey::describeMissingLeaders),
            poller);
    last.checkLayoutIsCurrent(client);
    return (int)
        last.getGroups().stream()
            .flatMap(group -> last.getOwnership(group).aborts().stream())
            .map(SlotOwnership.Abort::moveId)
            .distinct()
            .filter(requestedIds::contains)
            .count();
  }

  private static Optional<String> requestAborts(
      AdminClient client, OwnershipSurvey survey, Set<UUID> requestedIds) {
    Optional<String> obstacle = Optional.empty();
    for (GroupId group : survey.getGroups()) {
      for (SlotMove move : survey.getOwnership(group).moves()) {
        if (move.isUndecided()) {
          requestedIds.add(move.id());
          RequestResult result =
              client.send(survey.getLeader(group), group, new AdminAction.AbortMove(move.id()));
          obstacle = Optional.of("group " + group + " to abort a move (" + result.detail() + ")");
        }
      }
    }
    return obstacle;
  }
}
