package io.rejoindb.testbed.bench;

import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Doubles the groups and rebalances, while old and new groups go through a faulty rolling restart.
 */
final class GrowthScript implements Script {
  private final AtomicBoolean isGrowing = new AtomicBoolean(true);
  private final RollingRestartScript restarts = new RollingRestartScript(true, isGrowing::get);

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    List<GroupId> groups = run.cluster.getLayout().getGroups();
    Thread.sleep(ScenarioRun.SETTLE_TIME);
    runWithRestarts(run, groups, _ -> growCluster(run, groups.size()));
    Thread.sleep(ScenarioRun.SETTLE_TIME);
  }

  private void growCluster(ScenarioRun run, int groupCount)
      throws IOException, InterruptedException {
    run.load.markEvent("add groups");
    run.cluster.addGroups(2 * groupCount);
    List<GroupId> addedGroups = run.cluster.getLayout().getBatches().getLast().getGroups();
    ConcurrentSteps.runForEach(addedGroups, run.cluster::waitUntilHealthy);
    runWithRestarts(run, addedGroups, this::rebalanceSlots);
  }

  private void rebalanceSlots(ScenarioRun run) throws InterruptedException {
    run.load.markEvent("rebalance");
    long startNanos = System.nanoTime();
    run.addCount("move_count", run.cluster.rebalanceSlots());
    run.recordElapsedMillis("rebalance_ms", startNanos);
    run.load.markEvent("rebalanced");
    isGrowing.set(false);
  }

  private void runWithRestarts(ScenarioRun run, List<GroupId> groups, Script script)
      throws IOException, InterruptedException {
    Script restartAll =
        _ -> ConcurrentSteps.runForEach(groups, group -> restarts.restartGroup(run, group));
    ConcurrentSteps.runForEach(List.of(restartAll, script), step -> step.execute(run));
  }
}
