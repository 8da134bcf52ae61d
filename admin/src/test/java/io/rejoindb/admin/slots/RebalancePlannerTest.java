package io.rejoindb.admin.slots;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RebalancePlannerTest {
  private static final GroupId FIRST = new GroupId(0);

  private final SlotMeasurements measurements = new SlotMeasurements();
  private final Map<GroupId, SlotSet> ownedSlots = new TreeMap<>();

  @ParameterizedTest
  @CsvSource({"1,1", "1,99", "4,4", "3,2", "400,1", "400,400", "2000,2000"})
  void spreadsSlotsOverAddedGroupsInFewRanges(int initialCount, int addedCount) {
    createGroups(initialCount, addedCount);
    int groupCount = initialCount + addedCount;
    double meanCount = (double) ClusterLayout.SLOT_COUNT / groupCount;

    List<PlannedMove> moves = runRebalance(RebalanceGoal.DEFAULT);

    assertThat(moves)
        .allMatch(
            move -> move.source().value() < initialCount && move.target().value() >= initialCount);
    assertThat(ownedSlots.values())
        .allSatisfy(slots ->
            assertThat((double) slots.toBits().cardinality())
                .isBetween(0.9 * meanCount - 1, 1.1 * meanCount + 1));
    assertThat(ownedSlots.values().stream().mapToInt(slots -> slots.ranges().size()).sum())
        .isLessThan(2 * groupCount);
    assertThat(runRebalance(RebalanceGoal.DEFAULT)).isEmpty();
  }

  @Test
  void spreadsTheLoadOfOneHotGroupAndKeepsSizesEven() {
    createGroups(4, 0);
    Arrays.fill(measurements.sizeBytes, 1 << 20);
    Arrays.fill(measurements.loads, 1);
    Arrays.fill(measurements.loads, 0, 4096, 20);

    runRebalance(RebalanceGoal.DEFAULT);

    for (SlotSet slots : ownedSlots.values()) {
      assertThat(measurements.sumLoad(slots))
          .isLessThan(1.1 * measurements.sumLoad(SlotSet.ALL) / 4);
      assertThat(slots.toBits().cardinality()).isLessThan(4096 * 11 / 10);
    }
  }

  @Test
  void separatesHotSlotsWithoutMovingMuchElse() {
    createGroups(4, 0);
    Arrays.fill(measurements.loads, 100, 104, 10_000);

    assertThat(runRebalance(RebalanceGoal.DEFAULT))
        .hasSize(3)
        .allMatch(move -> move.slots().toBits().cardinality() == 1);
  }

  @Test
  void movesNothingForTheLoadOfANearlyIdleCluster() {
    createGroups(4, 0);
    Arrays.fill(measurements.loads, 0, 100, 1);

    assertThat(runRebalance(RebalanceGoal.DEFAULT)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0,0", "1,3"})
  void isolatesASlotInAnEmptyGroupOrElseAtItsOwner(int addedCount, int expectedGroup) {
    createGroups(3, addedCount);

    runRebalance(new RebalanceGoal(0.1, Set.of(), Set.of(77)));

    assertThat(ownedSlots.get(new GroupId(expectedGroup))).isEqualTo(SlotSet.ofRange(77, 77));
  }

  @Test
  void emptiesAGroupUnderAnySkew() {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      createGroups(2 + random.nextInt(8), random.nextInt(3));
      Arrays.setAll(measurements.loads, _ -> Math.pow(random.nextDouble(), -1.5));
      Arrays.setAll(measurements.sizeBytes, _ -> (long) (1000 / random.nextDouble()));

      runRebalance(new RebalanceGoal(0.1, Set.of(FIRST), Set.of()));

      assertThat(ownedSlots.get(FIRST)).isEqualTo(SlotSet.EMPTY);
    }
  }

  private void createGroups(int initialCount, int addedCount) {
    ClusterLayout layout = new ClusterLayout("orders", initialCount, 5, 0);
    ownedSlots.clear();
    IntStream.range(0, initialCount + addedCount)
        .mapToObj(GroupId::new)
        .forEach(group -> ownedSlots.put(group, new SlotSet(layout.getInitialSlots(group))));
  }

  private List<PlannedMove> runRebalance(RebalanceGoal goal) {
    List<PlannedMove> moves = RebalancePlanner.planMoves(ownedSlots, measurements, goal);
    assertThat(moves).allMatch(move -> ownedSlots.get(move.source()).containsAll(move.slots()));
    for (PlannedMove move : moves) {
      ownedSlots.merge(move.source(), move.slots(), SlotSet::subtract);
      ownedSlots.merge(move.target(), move.slots(), SlotSet::union);
    }
    assertThat(ownedSlots.values().stream().mapToInt(slots -> slots.toBits().cardinality()).sum())
        .isEqualTo(ClusterLayout.SLOT_COUNT);
    return moves;
  }
}
