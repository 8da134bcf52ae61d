package io.rejoindb.testbed.bench;

import static io.rejoindb.testbed.bench.ScenarioRun.SETTLE_TIME;
import static io.rejoindb.testbed.bench.ScenarioRun.TARGET_GROUP;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import java.io.IOException;
import java.util.List;

/**
 * Brings followers back and times them from exec to voter. The run ends soon after that, so that
 * undisturbed load does not dilute the percentiles.
 */
final class RejoinScript implements Script {
  /** What a follower's volume holds when it returns. */
  enum VolumeState {
    INTACT,
    BEHIND,
    EMPTY
  }

  private static final int INTACT_RESTART_COUNT = 3;

  private final VolumeState volumeState;
  private final int followerCount;
  private List<MemberName> followers = List.of();

  RejoinScript(VolumeState volumeState, int followerCount) {
    this.volumeState = volumeState;
    this.followerCount = followerCount;
  }

  @Override
  public void prepare(BenchCluster cluster, BulkLoader bulkLoader, BenchPlan plan)
      throws IOException, InterruptedException {
    if (volumeState == VolumeState.INTACT) {
      return;
    }
    followers = selectFollowers(cluster);
    for (MemberName follower : followers) {
      cluster.perform(Operation.KILL, follower);
      if (volumeState == VolumeState.EMPTY) {
        cluster.perform(Operation.WIPE_VOLUME, follower);
      }
    }
    if (volumeState == VolumeState.BEHIND) {
      bulkLoader.writeData("backlog", plan.backlogBytes());
    }
  }

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    Thread.sleep(SETTLE_TIME);
    run.load.startPhase("rejoin");
    if (volumeState == VolumeState.INTACT) {
      followers = selectFollowers(run.cluster);
      for (int count = 0; count < INTACT_RESTART_COUNT; count++) {
        performOnFollowers(run, Operation.KILL);
        timeRejoin(run);
      }
    } else {
      timeRejoin(run);
    }
    run.load.startPhase("after");
    Thread.sleep(SETTLE_TIME);
  }

  private void timeRejoin(ScenarioRun run) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    performOnFollowers(run, Operation.START);
    run.cluster.waitUntilHealthy(TARGET_GROUP);
    run.recordElapsedMillis("exec_to_voter_ms", startNanos);
    run.load.markEvent("voter");
  }

  private void performOnFollowers(ScenarioRun run, Operation operation)
      throws IOException, InterruptedException {
    for (MemberName follower : followers) {
      run.perform(operation, follower);
    }
  }

  private List<MemberName> selectFollowers(BenchCluster cluster) throws InterruptedException {
    List<MemberName> members = cluster.getLayout().getMembers(TARGET_GROUP);
    if (followerCount > members.size() / 2) {
      throw new BenchException(
          "a group of %d has no quorum without %d followers"
              .formatted(members.size(), followerCount));
    }
    MemberName leader = cluster.waitForLeader(TARGET_GROUP).name();
    return members.stream().filter(member -> !member.equals(leader)).limit(followerCount).toList();
  }
}
