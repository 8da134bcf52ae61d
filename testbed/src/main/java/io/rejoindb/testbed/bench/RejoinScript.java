package io.rejoindb.testbed.bench;

import static io.rejoindb.testbed.bench.ScenarioRun.SETTLE_TIME;
import static io.rejoindb.testbed.bench.ScenarioRun.TARGET_GROUP;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Brings one follower back and times it from exec to voter. The run ends soon after that, so that
 * undisturbed load does not dilute the percentiles.
 */
final class RejoinScript implements Script {
  /** What the follower's volume holds when it returns. */
  enum VolumeState {
    INTACT,
    BEHIND,
    EMPTY
  }

  private final VolumeState volumeState;
  private @Nullable MemberName stoppedFollower;

  RejoinScript(VolumeState volumeState) {
    this.volumeState = volumeState;
  }

  @Override
  public void prepare(BenchCluster cluster, BulkLoader bulkLoader, BenchPlan plan)
      throws IOException, InterruptedException {
    if (volumeState == VolumeState.INTACT) {
      return;
    }
    MemberName follower = selectFollower(cluster);
    stoppedFollower = follower;
    cluster.perform(Operation.KILL, follower);
    if (volumeState == VolumeState.BEHIND) {
      bulkLoader.writeData("backlog", plan.backlogBytes());
    } else {
      cluster.perform(Operation.WIPE_VOLUME, follower);
    }
  }

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    Thread.sleep(SETTLE_TIME);
    MemberName follower = stoppedFollower;
    if (follower == null) {
      follower = selectFollower(run.cluster);
      run.perform(Operation.KILL, follower);
    }
    run.load.startPhase("rejoin");
    long startNanos = System.nanoTime();
    run.perform(Operation.START, follower);
    run.cluster.waitUntilHealthy(TARGET_GROUP);
    run.recordElapsedMillis("exec_to_voter_ms", startNanos);
    run.load.markEvent("voter");
    run.load.startPhase("after");
    Thread.sleep(SETTLE_TIME);
  }

  private static MemberName selectFollower(BenchCluster cluster) throws InterruptedException {
    MemberName leader = cluster.waitForLeader(TARGET_GROUP).name();
    return cluster.getLayout().getMembers(TARGET_GROUP).stream()
        .filter(member -> !member.equals(leader))
        .findFirst()
        .orElseThrow();
  }
}
