package io.rejoindb.testbed.bench;

import static io.rejoindb.testbed.bench.ScenarioRun.SETTLE_TIME;
import static io.rejoindb.testbed.bench.ScenarioRun.TARGET_GROUP;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import java.io.IOException;
import java.time.Duration;

/** Fails the leader of one group and repairs it, repeatedly. The write stall is the result. */
record LeaderFailureScript(Operation failure, Operation repair) implements Script {
  private static final Duration FAILURE_DURATION = Duration.ofSeconds(3);

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    Thread.sleep(SETTLE_TIME);
    do {
      MemberName leader = run.cluster.waitForLeader(TARGET_GROUP).name();
      run.perform(failure, leader);
      run.addCount("leader_failure_count", 1);
      Thread.sleep(FAILURE_DURATION);
      run.perform(repair, leader);
      run.cluster.waitUntilHealthy(TARGET_GROUP);
      Thread.sleep(SETTLE_TIME);
    } while (run.getRemainingTime().isPositive());
  }
}
