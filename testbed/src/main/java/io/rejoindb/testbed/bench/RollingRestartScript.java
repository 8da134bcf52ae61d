package io.rejoindb.testbed.bench;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.bench.BenchCluster.Operation;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;

/**
 * Restarts every data member, in all groups at once and on a {@link RestartSchedule}. Each group
 * waits until it is healthy before its next member stops.
 *
 * <p>With faults, of every ten restarts the second is a kill and the fourth is on a bad volume,
 * alternately an empty and a rolled-back one.
 */
final class RollingRestartScript implements Script {
  private static final int FAULT_PERIOD = 10;
  private static final int KILL_INDEX = 1;
  private static final int BAD_VOLUME_INDEX = 3;

  private final boolean injectsFaults;
  private final BooleanSupplier isExtended;
  private final AtomicInteger nextRestartIndex = new AtomicInteger();

  RollingRestartScript(boolean injectsFaults) {
    this(injectsFaults, () -> false);
  }

  /** Creates a script that continues beyond the duration while {@code isExtended}. */
  RollingRestartScript(boolean injectsFaults, BooleanSupplier isExtended) {
    this.isExtended = isExtended;
    this.injectsFaults = injectsFaults;
  }

  @Override
  public void execute(ScenarioRun run) throws IOException, InterruptedException {
    Thread.sleep(ScenarioRun.SETTLE_TIME);
    ConcurrentSteps.runForEach(
        run.cluster.getLayout().getGroups(), group -> restartGroup(run, group));
    Thread.sleep(ScenarioRun.SETTLE_TIME);
  }

  void restartGroup(ScenarioRun run, GroupId group) throws IOException, InterruptedException {
    List<MemberName> members = run.cluster.getLayout().getMembers(group);
    RestartSchedule schedule = RestartSchedule.create(run, group);
    Set<MemberName> savedMembers = new HashSet<>();
    for (int index = 0;
        index < members.size() || schedule.hasRestart(index) || isExtended.getAsBoolean();
        index++) {
      schedule.waitUntilDue(index);
      MemberName member = members.get(index % members.size());
      stopMember(run, member, savedMembers);
      long startNanos = System.nanoTime();
      run.cluster.perform(Operation.START, member);
      run.cluster.waitUntilHealthy(group);
      run.recordElapsedMillis("longest_exec_to_voter_ms", startNanos);
      run.addCount("restart_count", 1);
    }
  }

  private void stopMember(ScenarioRun run, MemberName member, Set<MemberName> savedMembers)
      throws IOException, InterruptedException {
    if (!injectsFaults) {
      run.perform(Operation.STOP, member);
      return;
    }
    int restartIndex = nextRestartIndex.getAndIncrement();
    boolean isKilled = restartIndex % FAULT_PERIOD == KILL_INDEX;
    run.perform(isKilled ? Operation.KILL : Operation.STOP, member);
    run.addCount("kill_count", isKilled ? 1 : 0);
    if (restartIndex % FAULT_PERIOD == BAD_VOLUME_INDEX) {
      boolean isRolledBack = restartIndex / FAULT_PERIOD % 2 == 1 && savedMembers.remove(member);
      run.cluster.perform(
          isRolledBack ? Operation.ROLL_BACK_VOLUME : Operation.WIPE_VOLUME, member);
      run.addCount(isRolledBack ? "rollback_count" : "wipe_count", 1);
    } else if (savedMembers.add(member)) {
      run.cluster.perform(Operation.SAVE_VOLUME, member);
    }
  }
}
