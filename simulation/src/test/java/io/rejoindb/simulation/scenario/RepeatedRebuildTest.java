package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import org.junit.jupiter.api.Test;

class RepeatedRebuildTest {
  @Test
  void versionsStayExactAsDoublesAfterSeventyRebuilds() {
    Group group =
        Group.create(
            Environment.create(0, Trace.Output.NONE),
            new Group.Shape(3, 0),
            Scenario.SETTINGS,
            Checkers.Scope.ALL);
    Script script = new Script(group);
    script.createGroup("A");
    for (int count = 0; count < 70; count++) {
      script.recordWatermark();
      script.cutPower("ABC");
      script.startEmpty("ABC");
      script.settle();
      RebuildScenarios.rebuildGroup(script);
    }

    CoreHost leader = group.cluster().listServingCores().getFirst();
    int epoch = leader.getSession().history().epoch();
    assertThat(VersionEpochs.getFirstVersion(epoch + 1)).isLessThanOrEqualTo(1L << 53);
  }
}
