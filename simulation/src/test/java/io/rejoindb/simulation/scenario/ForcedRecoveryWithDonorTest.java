package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;

class ForcedRecoveryWithDonorTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 0),
          new HostSettings(
              Timing.DEFAULT,
              HostSettings.createStorageOptions(64 << 20),
              MILLISECOND,
              MILLISECOND,
              0,
              true,
              0),
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @Test
  void startsFromTheLogThatIsBeingCopiedFromADonor() {
    script.createGroup("A");
    script.cutPower("B");
    script.requireCompaction();
    LogIndex bestIndex = getCore("A").getStatus().report().lastPosition().index();
    var bestVolume = script.getVolumes("A");
    script.cutPower("ACDE");
    group.checkers().faultBound().tolerateExcess();
    script.startEmpty("ACDE");
    script.restart("B");
    script.settle();
    script.startDonor(bestVolume, MILLISECOND);
    script.requireEvent(ReplicaEvent.Kind.LOG_COPY_STARTED);

    while (script.countEvents(ReplicaEvent.Kind.FORCED_RECOVERY) == 0) {
      script.check(
          "the recovery is forced", group.environment().loop().getTime() < 60_000 * MILLISECOND);
      group.operator().forceRecover();
      script.settle();
    }
    script.requireWrite();

    assertThat(getCore("B").getSession().startIndex()).isGreaterThan(bestIndex);
  }

  private CoreHost getCore(String name) {
    return script.listProcesses(name).getFirst().getCore();
  }
}
