package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/**
 * Traces within the fault bound whose logs look diverged. A checker fails them if the group stops.
 */
class FalseDivergenceTest {
  @Test
  void anEntryOfAnEarlierTermMayCommitAfterALeaderThatLackedIt() {
    Script script = createScript(new Group.Shape(3, 0));
    CoreHost first = script.getGroup().cluster().listServingCores().getFirst();
    script.partition("A");
    script.dropEntriesTo("BC");
    script.submitWrites();
    script.submitWrites();
    script.requireEvent(ReplicaEvent.Kind.BECAME_LEADER);
    String second =
        Objects.requireNonNull(script.listProcesses("B").getFirst().getCore())
                .getStatus()
                .report()
                .has(Report.Flag.LEADING)
            ? "B"
            : "C";
    script.settle();
    script.cutPower(second);
    Report uncommitted = first.getStatus().report();
    script.heal();
    script.requireWrite();
    script
        .getGroup()
        .cluster()
        .getWatermarks()
        .recordPosition(Objects.requireNonNull(uncommitted.history()), uncommitted.lastPosition());

    script.requireConvergence();
  }

  /** A write is on A, B, C and X, one short of the quorum. A stays down, and B and C roll back. */
  @Test
  void oneOfTwoTrustedWitnessesMayHoldAPositionThatNeverCommitted() {
    Script script = createScript(new Group.Shape(5, 2));
    var copies = script.copyVolumes("BC");
    script.partition("DEW");
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDEWX");
    script.heal();
    script.startOn(copies);
    script.restart("DEW");
    script.require(
        "a witness stands in for A",
        () -> script.countEvents(ReplicaEvent.Kind.RECOVERY_USED_WITNESS) > 0);
    script.requireWrite();

    script.requireConvergence();
  }

  private static Script createScript(Group.Shape shape) {
    HostSettings settings =
        Scenario.createSettings(Scenario.SETTINGS.timing().withWitnessTrust(true));
    Script script =
        new Script(
            Group.create(
                Environment.create(0, Trace.Output.NONE), shape, settings, Checkers.Scope.ALL));
    script.createGroup("A");
    return script;
  }
}
