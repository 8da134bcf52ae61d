package io.rejoindb.server.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.topology.GroupView;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BalancePolicyTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 3, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberAddress CANDIDATE = createMember(GROUP, 2);

  private final BalancePolicy policy =
      new BalancePolicy(GROUP, createMember(GROUP, 0), Timing.DEFAULT, new Random(1));

  @Test
  void staysUntilAMinuteAfterTheLastForcedChangeInTheSite() {
    assertThat(runCheck(createSpread(0, 1, 1), 1, 0)).isEmpty();
    LeaderSpread spread = createSpread(0, 0, 1);

    assertThat(IntStream.range(1, 80).filter(second -> runCheck(spread, 1, second).isPresent()))
        .containsExactly(72);
  }

  @Test
  void isNotDelayedByTheMovesOfOtherBalancers() {
    assertThat(runCheck(createSpread(0, 0, 0), 1, 0)).isEmpty();

    assertThat(runCheck(createSpread(0, 0, 1), 1, 10)).contains(CANDIDATE);
  }

  @Test
  void namesItsTargetAsTheStandbyBeforeItMoves() {
    assertThat(chooseMove(createSpread(0, 0, 1), 1, 0))
        .contains(new BalancePolicy.Move(CANDIDATE, false));
  }

  @Test
  void staysIfTheDifferenceIsOne() {
    LeaderSpread spread = createSpread(0, 0, 2);

    for (int second = 0; second < 100; second++) {
      assertThat(runCheck(spread, 1, second)).isEmpty();
    }
  }

  @Test
  void movesToACandidateAWarmUpTimeAfterTheLastMembershipChange() {
    LeaderSpread spread = createSpread(0, 0, 1);

    assertThat(runCheck(spread, 1, 0)).isEmpty();
    assertThat(runCheck(spread, 2, 9)).isEmpty();
    assertThat(runCheck(spread, 2, 18)).isEmpty();
    assertThat(runCheck(spread, 2, 19)).contains(CANDIDATE);
  }

  @ParameterizedTest
  @ValueSource(ints = {12, 60, 600})
  void evensOutAReturnedZoneWithNearlyTheFewestMovesDespiteLateGossip(int machineCount) {
    var site = new BalanceSimulation(machineCount, BalanceSimulation::isOutsideFirstZone);
    int minMoveCount = site.computeMinMoveCount();

    site.runFor(Duration.ofSeconds(20));
    assertThat(site.computeMinMoveCount()).isLessThanOrEqualTo(minMoveCount / 20);

    site.runFor(Duration.ofSeconds(100));
    assertThat(site.attemptCount).isLessThanOrEqualTo(minMoveCount * 21 / 20);
  }

  @Test
  void evensOutTheSurvivorsWhileAZoneIsDownAndThenStops() {
    var site = new BalanceSimulation(12, BalanceSimulation::isOutsideFirstZone);
    site.isRunning = BalanceSimulation::isOutsideFirstZone;
    int minMoveCount = site.computeMinMoveCount();

    site.runFor(Duration.ofSeconds(150));
    int attemptCount = site.attemptCount;
    site.runFor(Duration.ofSeconds(60));

    assertThat(Collections.max(site.getLeaderCounts())).isLessThanOrEqualTo(51);
    assertThat(site.attemptCount).isEqualTo(attemptCount).isLessThan(2 * minMoveCount);
  }

  @Test
  void backsOffWhileHandoversFail() {
    LeaderSpread spread = createSpread(0, 0, 1);

    assertThat(IntStream.range(0, 500).filter(second -> runCheck(spread, 1, second).isPresent()))
        .containsExactly(10, 30, 70, 150, 310, 470);
  }

  private Optional<MemberAddress> runCheck(LeaderSpread spread, long membershipIndex, int second) {
    return chooseMove(spread, membershipIndex, second)
        .filter(BalancePolicy.Move::isDue)
        .map(BalancePolicy.Move::target);
  }

  private Optional<BalancePolicy.Move> chooseMove(
      LeaderSpread spread, long membershipIndex, int second) {
    var period = new BalancePolicy.StablePeriod(Term.ZERO, new LogIndex(membershipIndex));
    return policy.chooseMove(
        period, List.of(CANDIDATE), spread, Duration.ofSeconds(second).toNanos());
  }

  /** Returns three groups on the same three machines, led from {@code leaderMachines}. */
  private static LeaderSpread createSpread(int... leaderMachines) {
    return new LeaderSpread(
        LAYOUT,
        LAYOUT.getGroups().stream()
            .map(group ->
                new GroupView(
                    group,
                    1,
                    1,
                    Term.ZERO,
                    createMember(group, leaderMachines[group.value()]),
                    IntStream.range(0, 3)
                        .mapToObj(
                            seat -> createMember(group, Math.floorMod(seat - group.value(), 3)))
                        .toList()))
            .toList());
  }

  private static MemberAddress createMember(GroupId group, int machine) {
    return new MemberAddress(
        LAYOUT.getMemberName(group, machine), new Address("machine-" + machine, 7000));
  }
}
