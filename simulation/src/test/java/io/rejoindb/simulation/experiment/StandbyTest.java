package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are virtual, so the limits hold on any machine. */
@ParameterizedClass
@ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
class StandbyTest {
  private final LoadedGroup group;
  private final String standby;

  StandbyTest(int seed) {
    group = new LoadedGroup(seed);
    standby = group.getStandbyName();
  }

  @Test
  void everyMemberKnowsTheSameStandbyForAsLongAsNothingChanges() {
    group.loop.runFor(15 * SECOND);

    for (String name : HealthyGroup.splitNames("ABCDEW")) {
      ReplicaProcess process = group.getProcess(standby);
      assertThat(group.getCore(name).getStandby())
          .isEqualTo(
              new StandbyHint(
                  process.getMember().name(), process.getAddress(), name.equals(standby)));
    }
  }

  @Test
  void winsAPlannedHandover() {
    group.getProcess("A").stop(SECOND);

    assertStandbyTakesOverWithin(25 * MILLISECOND);
  }

  @Test
  void winsTheElectionAfterAKill() {
    group.getProcess("A").crash(ExitCause.KILLED);

    assertStandbyTakesOverWithin(35 * MILLISECOND);
  }

  @Test
  void replacesAPausedLeader() {
    group.getProcess("A").pause();

    assertStandbyTakesOverWithin(150 * MILLISECOND);
  }

  @Test
  void replacesALeaderThatIsCutOff() {
    group.script.partition("A");

    assertOneElectionWithin(150 * MILLISECOND);
  }

  @Test
  void toleratesShortPausesOfTheLeader() {
    assertThat(group.countElections(() -> group.pauseMembers("A", 105 * MILLISECOND))).isZero();
  }

  @Test
  void toleratesAPauseOfAllMembers() {
    assertThat(
            group.countElections(() -> {
              group.getProcess("A").pause();
              group.loop.schedule(170 * MILLISECOND, group.getProcess("A")::resume);
              group.pauseMembers("BCDEW", 160 * MILLISECOND);
            }))
        .isZero();
  }

  @Test
  void cannotReplaceALeaderThatTheOthersHear() {
    group
        .cluster
        .getNetwork()
        .addDropFilter((sender, recipient, _) ->
            sender.name().value().equals("A") && recipient.name().value().equals(standby));

    assertThat(group.countElections(() -> group.loop.runFor(10 * SECOND))).isZero();
  }

  @Test
  void repeatsNoFailoverForPausesThatEnd() {
    assertThat(
            group.countElections(() -> {
              for (int i = 0; i < 5; i++) {
                group.pauseMembers(group.getLeaderName(), 160 * MILLISECOND);
              }
            }))
        .isOne();
  }

  @Test
  void delaysNoElectionWhenItsLogIsTooShort() {
    group
        .cluster
        .getNetwork()
        .addDropFilter((sender, recipient, _) ->
            sender.name().value().equals("A") && recipient.name().value().equals(standby));
    group.loop.runFor(20 * MILLISECOND);
    group.getProcess("A").crash(ExitCause.KILLED);

    assertOneElectionWithin(40 * MILLISECOND);
    assertThat(group.getLeaderName()).isNotIn("A", standby);
  }

  @Test
  void leaderServesWhileTheTargetOfAHandoverDoesNotAnswer() {
    group.getProcess(standby).pause();
    group.loop.runFor(2 * MILLISECOND);
    group.getProcess("A").stop(SECOND);

    assertOneElectionWithin(30 * MILLISECOND);
    assertThat(group.getLeaderName()).isNotIn("A", standby);
  }

  @Test
  void followsThePreferenceOfTheBalancer() {
    group.getCore("A").deliver(replica -> replica.setPreferredStandby(new MemberName("B")));
    group.loop.runFor(3 * SECOND);

    assertThat(group.getStandbyName()).isEqualTo("B").isNotEqualTo(standby);
  }

  @Test
  void restartSuspendsBalancingForAMinute() {
    assertThat(listBalancingTargets()).hasSize(4);
    group.loop.runFor(15 * SECOND);
    group.script.cutPower("B");
    group.script.restart("B");

    group.loop.runFor(55 * SECOND);
    assertThat(group.getStandbyName()).isEqualTo("B");
    assertThat(listBalancingTargets()).isEmpty();
    group.loop.runFor(10 * SECOND);
    assertThat(listBalancingTargets()).hasSize(4);
  }

  private List<MemberName> listBalancingTargets() {
    List<MemberName> targets = new ArrayList<>();
    group.getCore("A").deliver(replica -> targets.addAll(replica.listBalancingTargets()));
    group.loop.runFor(MILLISECOND);
    return targets;
  }

  private void assertStandbyTakesOverWithin(long maxLatency) {
    assertOneElectionWithin(maxLatency);
    assertThat(group.getLeaderName()).isEqualTo(standby);
  }

  private void assertOneElectionWithin(long maxLatency) {
    assertThat(
            group.countElections(
                () -> assertThat(group.measureMaxLatency(SECOND)).isLessThan(maxLatency)))
        .isOne();
  }
}
