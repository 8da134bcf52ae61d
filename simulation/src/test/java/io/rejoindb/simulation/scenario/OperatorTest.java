package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.GroupRebuilder;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which volumes the simulated operator empties. Each emptied volume can hide a stalled group. */
class OperatorTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 1),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  /** The partition prevents a recovery, so E reports A's history in both cases. */
  @ParameterizedTest
  @ValueSource(strings = {"AB", "ABC"})
  void detachesAnUncommittedHistoryAndKeepsTheIntactVolumes(String holderNames) {
    script.createGroup("A");
    var intactVolumes =
        ForcedRecoveryScenarios.startOnWrongVolumes(script, script.copyVolumes("A"));
    ForcedRecoveryScenarios.forceUncommittedHistoryOnMajority(script);
    script.cutPower("ABCDW");
    script.heal();
    intactVolumes.keySet().removeIf(member -> holderNames.contains(member.name().value()));
    script.restart(holderNames);
    script.startOn(intactVolumes);
    script.partition("AE");
    script.requireRefusal();
    script.requireObstacle("E", RecoveryObstacle.Kind.OTHER_HISTORY);

    assertThat(group.operator().detachOtherHistories()).isTrue();
    assertThat(script.getVolumes("ABCDEW")).containsAllEntriesOf(intactVolumes);
  }

  @Test
  void restartsARetiredNameOnAnEmptyVolumeIfItsVolumeBlocksARebuild() {
    script.createGroup("A");
    var retiredVolume = script.copyVolumes("E");
    Member retired = script.listProcesses("E").getFirst().getMember();
    ReplacementScenarios.replaceMember(script, "E", "N");
    script.cutPower("ABCDNW");
    script.startEmpty("ABCDNW");
    script.startOn(retiredVolume);
    script.settle();
    GroupRebuilder rebuilder = new GroupRebuilder(group);
    rebuilder.requestBaseLog(group.scheduler().listDataMembers().getFirst());

    rebuilder.emptyRefusedVolume();

    // The supervisor would restart an exited process on its last volume.
    ReplicaProcess process = group.scheduler().getProcess(retired);
    assertThat(process.isRunning()).isTrue();
    assertThat(process.getVolume()).isNotSameAs(retiredVolume.get(retired));
  }

  /** The operator stops acting on a converged group, and the exit may require a recovery. */
  @Test
  void groupHasNotConvergedWhileAVoterShutsDown() {
    script.createGroup("A");

    script.listProcesses("B").getFirst().stop(2 * SECOND);

    assertThat(new Convergence(group).waitUntilConverged(SECOND / 100)).isFalse();
  }
}
