package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The real cores of 18 groups on 27 machines, which know one another's leaders. */
class RollingRestartTest {
  private static final int GROUP_COUNT = 18;
  private static final int MACHINE_COUNT = 27;

  private record Placement(HealthyGroup healthy, String name, int machine) {
    ReplicaProcess getProcess() {
      return healthy.script().listProcesses(name).getFirst();
    }

    boolean isLeader() {
      CoreHost core = getProcess().getCore();
      return core != null && core.getSession() != null;
    }
  }

  private final Random random = new Random(1);
  private final List<HealthyGroup> groups = new ArrayList<>();
  private final List<Placement> placements = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"ascending", "descending", "by machine", "random"})
  void movesEachLeaderAboutOnceAndEndsBalanced(String order) {
    IntStream.range(0, GROUP_COUNT).forEach(this::addGroup);
    Collections.shuffle(placements, random);
    switch (order) {
      case "ascending" -> placements.sort(Comparator.comparing(Placement::name));
      case "descending" -> placements.sort(Comparator.comparing(Placement::name).reversed());
      case "by machine" -> placements.sort(Comparator.comparingInt(Placement::machine));
      default -> {}
    }
    runGroups(60 * SECOND);
    long earlierCount = countLeaderChanges();

    placements.forEach(placement -> restartMember(placement, 300 * MILLISECOND));

    long changeCount = countLeaderChanges() - earlierCount;
    long misplacedCount =
        placements.stream()
            .filter(this::isMisplacedLeader)
            .map(Placement::machine)
            .distinct()
            .count();

    assertThat(changeCount + misplacedCount)
        .as("%d changes, and %d moves left to the balancer", changeCount, misplacedCount)
        .isBetween((long) GROUP_COUNT, (long) (1.4 * GROUP_COUNT));
  }

  @Test
  void quickRollsInARowMoveTheLeaderAtEveryFourthRestart() {
    addGroup(0);
    long earlierCount = countLeaderChanges();

    runRolls(4, () -> 4 * SECOND);

    assertThat(countLeaderChanges() - earlierCount).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 1000, 1500, 2000, 3000})
  void repeatedRollsMoveTheLeaderAtEveryFourthRestartEvenWithShortPauses(int minPauseMillis) {
    addGroup(0);
    LongSupplier pauses = () -> random.nextLong(minPauseMillis, 2L * minPauseMillis) * MILLISECOND;
    runRolls(2, pauses);
    long earlierCount = countLeaderChanges();

    runRolls(8, pauses);

    assertThat(countLeaderChanges() - earlierCount).isEqualTo(10);
  }

  @Test
  void firstRestartedFollowerStaysTheStandby() {
    addGroup(0);
    runGroups(60 * SECOND);
    List<Placement> followers =
        placements.stream().filter(placement -> !placement.isLeader()).toList();

    for (Placement follower : followers) {
      restartMember(follower, 20 * SECOND);

      assertThat(follower.getProcess().getCore().getStandby().name().value())
          .isEqualTo(followers.getFirst().name());
    }
  }

  private void runRolls(int rollCount, LongSupplier pauses) {
    for (int i = 0; i < rollCount; i++) {
      placements.forEach(placement -> restartMember(placement, pauses.getAsLong()));
    }
  }

  private void restartMember(Placement placement, long pause) {
    placement.getProcess().stop(100 * MILLISECOND);
    runGroups(200 * MILLISECOND);
    placement.healthy().script().restart(placement.name());
    runGroups(pause);
  }

  /** The first leader of each group has a machine of its own. */
  private void addGroup(int index) {
    HealthyGroup healthy = HealthyGroup.create(index, 0, Timing.DEFAULT, MILLISECOND);
    List<Placement> members = new ArrayList<>();
    for (String name : HealthyGroup.splitNames(HealthyGroup.DATA_NAMES)) {
      int rank = Math.floorMod(members.size() - index, HealthyGroup.DATA_MEMBER_COUNT);
      members.add(new Placement(healthy, name, (3 * index / 2 + 5 * rank) % MACHINE_COUNT));
    }
    healthy
        .group()
        .cluster()
        .setLeaderCounter(address ->
            members.stream()
                .filter(member -> member.getProcess().getAddress().equals(address))
                .mapToInt(this::countLeadersBeside)
                .sum());
    groups.add(healthy);
    placements.addAll(members);
  }

  private boolean isMisplacedLeader(Placement leader) {
    return leader.isLeader()
        && placements.stream()
            .anyMatch(other ->
                other.healthy().equals(leader.healthy())
                    && countLeadersBeside(leader) - countLeadersBeside(other) >= 2);
  }

  private int countLeadersBeside(Placement member) {
    return (int)
        placements.stream()
            .filter(other -> other.machine() == member.machine() && other.isLeader())
            .count();
  }

  private long countLeaderChanges() {
    return groups.stream()
        .mapToLong(healthy ->
            healthy.group().environment().counters().getCount(ReplicaEvent.Kind.BECAME_LEADER))
        .sum();
  }

  private void runGroups(long duration) {
    groups.forEach(healthy -> healthy.group().environment().loop().runFor(duration));
  }
}
