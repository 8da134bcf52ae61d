package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Measures a cluster, and returns a validated plan. It changes nothing. */
public final class MovePlanner {
  /** A range takes up to 29 bytes of JSON, and the HTTP port accepts a body of 16 KiB. */
  private static final int MAX_RANGES_PER_MOVE = 500;

  private final AdminClient client;
  private final Supplier<Poller> pollerFactory;
  private final SlotMeasurements measurements = new SlotMeasurements();

  /** Creates a planner for one plan. Each wait uses a new poller. */
  public MovePlanner(AdminClient client, Supplier<Poller> pollerFactory) {
    this.client = client;
    this.pollerFactory = pollerFactory;
  }

  /**
   * Plans to give {@code slots} to {@code target}. The plan includes their moves that run already.
   */
  public MovePlan planMove(SlotSet slots, GroupId target) {
    OwnershipSurvey survey =
        OwnershipSurvey.waitUntil(
            client,
            current ->
                current.hasLeader(target)
                    ? current.describeInexactOwners(slots)
                    : Optional.of("a leader in group " + target),
            pollerFactory.get());
    Map<GroupId, SlotSet> ownedSlots = listOwnedSlots(survey);
    ownedSlots
        .entrySet()
        .removeIf(entry -> !entry.getKey().equals(target) && !entry.getValue().intersects(slots));
    measurements.measureSizes(client, ownedSlots.keySet(), pollerFactory.get());
    List<PlannedMove> moves = new ArrayList<>();
    ownedSlots.keySet().stream()
        .filter(source -> !source.equals(target))
        .forEach(source -> moves.addAll(planFromSource(survey, source, target, slots)));
    checkSpace(survey, moves);
    return createPlan(moves, ownedSlots);
  }

  private List<PlannedMove> planFromSource(
      OwnershipSurvey survey, GroupId source, GroupId target, SlotSet slots) {
    SlotSet remaining = survey.getOwnership(source).getOwnedSlots().intersect(slots);
    List<SlotSet> parts = new ArrayList<>();
    for (SlotMove running : survey.getOwnership(source).listMoves(remaining)) {
      if (!running.isUndecided()) {
        continue;
      }
      if (!running.peer().equals(target) || !slots.containsAll(running.slots())) {
        throw new AdminException(
            "slots %s are being moved from group %s to group %s; wait, or run rebalance --abort"
                .formatted(running.slots(), source, running.peer()));
      }
      parts.add(running.slots());
      remaining = remaining.subtract(running.slots());
    }
    parts.add(remaining);
    return parts.stream()
        .filter(part -> !part.isEmpty())
        .map(part -> new PlannedMove(source, target, part, measurements.sumSizeBytes(part)))
        .toList();
  }

  /** Returns the moves that run now, and that have yet to be decided. */
  public List<PlannedMove> listRunningMoves() {
    OwnershipSurvey survey = OwnershipSurvey.waitForAllGroups(client, pollerFactory.get());
    survey.checkLayoutIsCurrent(client);
    List<GroupId> sources =
        survey.getGroups().stream()
            .filter(group ->
                survey.getOwnership(group).moves().stream().anyMatch(SlotMove::isUndecided))
            .toList();
    measurements.measureSizes(client, sources, pollerFactory.get());
    return sources.stream()
        .flatMap(source ->
            survey.getOwnership(source).moves().stream()
                .filter(SlotMove::isUndecided)
                .map(move ->
                    new PlannedMove(
                        source,
                        move.peer(),
                        move.slots(),
                        measurements.sumSizeBytes(move.slots()))))
        .toList();
  }

  /** Measures the load for {@code sampleTime}, and plans the moves that reach {@code goal}. */
  public MovePlan planRebalance(RebalanceGoal goal, Duration sampleTime)
      throws InterruptedException {
    int reservedCount = goal.emptiedGroups().size() + goal.isolatedSlots().size();
    if (reservedCount >= client.getConfig().getLayout().groupCount()) {
      throw new AdminException("no group would be left for the other slots; run add-groups first");
    }
    measurements.measureLoads(
        client, OwnershipSurvey.waitForAllGroups(client, pollerFactory.get()), sampleTime);
    measurements.measureSizes(
        client, client.getConfig().getLayout().getGroups(), pollerFactory.get());
    OwnershipSurvey survey =
        OwnershipSurvey.waitUntil(
            client,
            current ->
                current
                    .describeMissingLeaders()
                    .or(() -> current.describeInexactOwners(SlotSet.ALL)),
            pollerFactory.get());
    Map<GroupId, SlotSet> ownedSlots = listOwnedSlots(survey);
    List<PlannedMove> moves = RebalancePlanner.planMoves(ownedSlots, measurements, goal);
    checkSpace(survey, moves);
    return createPlan(moves, ownedSlots);
  }

  private MovePlan createPlan(List<PlannedMove> moves, Map<GroupId, SlotSet> ownedSlots) {
    return MovePlan.create(
        moves.stream().flatMap(this::splitMove).toList(), ownedSlots, measurements);
  }

  /** Returns the non-empty parts of {@code slots} that each fit in an HTTP request. */
  private static List<SlotSet> splitSlots(SlotSet slots) {
    return slots.ranges().stream()
        .gather(Gatherers.windowFixed(MAX_RANGES_PER_MOVE))
        .map(SlotSet::new)
        .toList();
  }

  private Stream<PlannedMove> splitMove(PlannedMove move) {
    return splitSlots(move.slots()).stream()
        .map(part ->
            new PlannedMove(move.source(), move.target(), part, measurements.sumSizeBytes(part)));
  }

  private static Map<GroupId, SlotSet> listOwnedSlots(OwnershipSurvey survey) {
    Map<GroupId, SlotSet> ownedSlots = new TreeMap<>();
    survey
        .getGroups()
        .forEach(group -> ownedSlots.put(group, survey.getOwnership(group).getOwnedSlots()));
    return ownedSlots;
  }

  private static void checkSpace(OwnershipSurvey survey, List<PlannedMove> moves) {
    Map<GroupId, Long> incomingBytes = new TreeMap<>();
    moves.stream()
        .filter(move ->
            survey.getOwnership(move.target()).listMoves(move.slots()).stream()
                .noneMatch(SlotMove::isImport))
        .forEach(move -> incomingBytes.merge(move.target(), move.sizeBytes(), Long::sum));
    incomingBytes.forEach((target, sizeBytes) -> {
      long neededBytes = SlotMove.computeNeededBytes(sizeBytes);
      for (Observation replica : survey.getReplicas(target)) {
        long freeBytes =
            Optional.ofNullable(replica.status())
                .map(ProcessStatus::usage)
                .map(ResourceUsage::disk)
                .map(ResourceUsage.Disk::freeBytes)
                .orElse(Long.MAX_VALUE);
        if (freeBytes < neededBytes) {
          throw new AdminException(
              "group %s needs %d MiB free on each volume, but %s has %d MiB; nothing was moved"
                  .formatted(
                      target, Math.ceilDiv(neededBytes, 1 << 20), replica.name(), freeBytes >> 20));
        }
      }
    });
  }
}
