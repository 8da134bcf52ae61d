package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;

/** Traces with a leader that is slow or silent. */
final class SlowLeaderScenarios {
  private SlowLeaderScenarios() {}

  /**
   * A flushes writes that its log lacks, and loses power. Its volume must count in the recovery.
   */
  static void flushStoreAheadOfLog(Script script) {
    ReplicaProcess process = script.listProcesses("A").getFirst();
    CoreHost leader = requireNonNull(process.getCore());
    process.setSyncDelay(SECOND);
    for (int i = 0; i < 3; i++) {
      script.requireWrite();
    }
    script.settle();
    script.check(
        "A applies what it has not synced",
        leader.getStatus().appliedIndex().isAfter(leader.getStorage().getDurableIndex()));
    leader.getStorage().flushStore();
    script.settle();

    script.cutPower("ABC");
    script.restart("AB");
    script.startEmpty("C");
    script.requireWrite();
  }
}
