package io.rejoindb.admin.slots;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Chooses new owners. It repeatedly transfers the run of consecutive slots that most reduces the
 * groups' excess over the mean load and size, which keeps ranges few. Loads and sizes are
 * normalized so that each mean is 1.
 */
final class RebalancePlanner {
  /** Overload hurts at once, and an uneven size does not. */
  private static final double LOAD_WEIGHT = 4;

  /** Outweighs a target's excess, so that the target with the most room has the highest gain. */
  private static final double EMPTYING_WEIGHT = 2;

  private static final double COPY_COST = 0.05;
  private static final double MAX_UNIT_SHARE = 1.0 / 32;
  private static final double MIN_GAIN = 1e-9;

  /** Added to each slot's size, so that slots without keys are spread by their number. */
  private static final long BASE_SLOT_BYTES = 1024;

  /** In reads per second. A lower mean is too little to move data for. */
  private static final double MIN_MEAN_LOAD = 500;

  /** Consecutive slots that move together. */
  private record Unit(int firstSlot, int lastSlot, double load, double size) {}

  private record Transfer(Group target, int startIndex, int endIndex, double gain) {}

  private static final class Group {
    final GroupId id;
    final List<Unit> units = new ArrayList<>();
    boolean isEmptied;
    double load;
    double size;

    Group(GroupId id) {
      this.id = id;
    }

    double computeExcess(double addedLoad, double addedSize) {
      return isEmptied
          ? EMPTYING_WEIGHT * (LOAD_WEIGHT * (load + addedLoad) + size + addedSize)
          : LOAD_WEIGHT * Math.max(0, load + addedLoad - 1) + Math.max(0, size + addedSize - 1);
    }

    double getUtilization() {
      return Math.max(load, size);
    }

    void updateTotals() {
      units.sort(Comparator.comparingInt(Unit::firstSlot));
      load = units.stream().mapToDouble(Unit::load).sum();
      size = units.stream().mapToDouble(Unit::size).sum();
    }
  }

  private final SlotMeasurements measurements;
  private final RebalanceGoal goal;
  private final Map<GroupId, Group> groups = new TreeMap<>();
  private final GroupId[] owners = new GroupId[ClusterLayout.SLOT_COUNT];
  private final Map<Integer, GroupId> isolatedOwners = new HashMap<>();

  private RebalancePlanner(
      Map<GroupId, SlotSet> ownedSlots, SlotMeasurements measurements, RebalanceGoal goal) {
    this.measurements = measurements;
    this.goal = goal;
    ownedSlots.forEach((id, slots) -> {
      groups.put(id, new Group(id));
      slots.ranges().forEach(range -> Arrays.fill(owners, range.first(), range.last() + 1, id));
    });
    goal.emptiedGroups().forEach(id -> getGroup(id).isEmptied = true);
    goal.isolatedSlots().stream().sorted().forEach(slot -> isolateSlot(slot, ownedSlots));
  }

  /** {@code ownedSlots} covers all slots, and has more groups than {@code goal} reserves. */
  static List<PlannedMove> planMoves(
      Map<GroupId, SlotSet> ownedSlots, SlotMeasurements measurements, RebalanceGoal goal) {
    var planner = new RebalancePlanner(ownedSlots, measurements, goal);
    List<Group> targets =
        planner.groups.values().stream().filter(group -> !group.isEmptied).toList();
    planner.createUnits(targets.size());
    planner.balanceGroups(targets);
    return planner.listMoves();
  }

  private Group getGroup(GroupId id) {
    return requireNonNull(groups.get(id));
  }

  /** Prefers a group that has no other slot, then the owner, so that a hot slot need not move. */
  private void isolateSlot(int slot, Map<GroupId, SlotSet> ownedSlots) {
    SlotSet isolated = SlotSet.ofRange(slot, slot);
    GroupId chosen =
        groups.keySet().stream()
            .filter(id -> !getGroup(id).isEmptied)
            .max(
                Comparator.comparing(
                        (GroupId id) -> isolated.containsAll(requireNonNull(ownedSlots.get(id))))
                    .thenComparing(owners[slot]::equals))
            .orElseThrow();
    getGroup(chosen).isEmptied = true;
    isolatedOwners.put(slot, chosen);
  }

  private void createUnits(int targetCount) {
    int[] slots =
        IntStream.range(0, owners.length)
            .filter(slot -> !isolatedOwners.containsKey(slot))
            .toArray();
    double meanLoad =
        Math.max(
            MIN_MEAN_LOAD,
            Arrays.stream(slots).mapToDouble(slot -> measurements.loads[slot]).sum() / targetCount);
    double meanSize = Arrays.stream(slots).mapToDouble(this::getSize).sum() / targetCount;
    for (int slot : slots) {
      List<Unit> units = getGroup(owners[slot]).units;
      Unit unit =
          new Unit(slot, slot, measurements.loads[slot] / meanLoad, getSize(slot) / meanSize);
      if (!units.isEmpty() && units.getLast().lastSlot == slot - 1) {
        Unit last = units.getLast();
        Unit merged = new Unit(last.firstSlot, slot, last.load + unit.load, last.size + unit.size);
        if (Math.max(merged.load, merged.size) <= MAX_UNIT_SHARE) {
          units.removeLast();
          unit = merged;
        }
      }
      units.add(unit);
    }
    groups.values().forEach(Group::updateTotals);
  }

  private double getSize(int slot) {
    return (double) (measurements.sizeBytes[slot] + BASE_SLOT_BYTES);
  }

  /** Ends because each transfer reduces the total excess. */
  private void balanceGroups(List<Group> targets) {
    Set<Group> sources = new LinkedHashSet<>(groups.values());
    Comparator<Group> byUtilization = Comparator.comparingDouble(Group::getUtilization);
    while (!sources.isEmpty()) {
      Group source =
          Collections.max(
              sources,
              Comparator.comparing((Group group) -> group.isEmptied).thenComparing(byUtilization));
      Group leastUtilized = Collections.min(targets, byUtilization);
      if (!source.isEmptied
          && source.getUtilization() <= 1 + goal.tolerance()
          && leastUtilized.getUtilization() >= 1 - goal.tolerance()) {
        return;
      }
      Transfer best =
          Stream.of(
                  leastUtilized,
                  Collections.min(targets, Comparator.comparingDouble(group -> group.load)),
                  Collections.min(targets, Comparator.comparingDouble(group -> group.size)))
              .distinct()
              .filter(target -> !target.equals(source))
              .flatMap(target -> findBestTransfer(source, target).stream())
              .max(Comparator.comparingDouble(Transfer::gain))
              .orElse(null);
      if (best == null) {
        sources.remove(source);
        continue;
      }
      List<Unit> movedUnits = source.units.subList(best.startIndex, best.endIndex);
      best.target.units.addAll(movedUnits);
      movedUnits.clear();
      source.updateTotals();
      best.target.updateTotals();
      sources.add(best.target);
    }
  }

  /** A run ends with the unit that fills the target. */
  private static Optional<Transfer> findBestTransfer(Group source, Group target) {
    double excess = source.computeExcess(0, 0) + target.computeExcess(0, 0);
    Transfer best = null;
    for (int startIndex = 0;
        startIndex < (source.isEmptied ? 1 : source.units.size());
        startIndex++) {
      double load = 0;
      double size = 0;
      for (int index = startIndex; index < source.units.size(); index++) {
        load += source.units.get(index).load;
        size += source.units.get(index).size;
        double gain =
            excess
                - source.computeExcess(-load, -size)
                - target.computeExcess(load, size)
                - COPY_COST * size;
        if (source.isEmptied || gain > (best == null ? 0 : best.gain) + MIN_GAIN) {
          best = new Transfer(target, startIndex, index + 1, gain);
        }
        if (source.isEmptied
            ? Math.max(target.load + load, target.size + size) >= 1 - MIN_GAIN
            : Math.max(load, size) >= 1) {
          break;
        }
      }
    }
    return Optional.ofNullable(best);
  }

  private List<PlannedMove> listMoves() {
    record Route(GroupId source, GroupId target) {}
    Map<Route, List<SlotRange>> rangesByRoute =
        new TreeMap<>(Comparator.comparing(Route::source).thenComparing(Route::target));
    isolatedOwners.forEach((slot, id) -> getGroup(id).units.add(new Unit(slot, slot, 0, 0)));
    for (Group group : groups.values()) {
      for (Unit unit : group.units) {
        if (!owners[unit.firstSlot].equals(group.id)) {
          rangesByRoute
              .computeIfAbsent(new Route(owners[unit.firstSlot], group.id), _ -> new ArrayList<>())
              .add(new SlotRange(unit.firstSlot, unit.lastSlot));
        }
      }
    }
    List<PlannedMove> moves = new ArrayList<>();
    rangesByRoute.forEach((route, ranges) -> {
      SlotSet slots = new SlotSet(ranges);
      moves.add(
          new PlannedMove(route.source, route.target, slots, measurements.sumSizeBytes(slots)));
    });
    return moves;
  }
}
