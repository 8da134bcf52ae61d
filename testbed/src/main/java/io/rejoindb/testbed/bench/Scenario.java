package io.rejoindb.testbed.bench;

import io.rejoindb.testbed.bench.BenchCluster.Operation;
import io.rejoindb.testbed.load.KeyDistribution;
import io.rejoindb.testbed.load.Pacing.OpenLoop;
import java.util.Locale;

/** The events that a benchmark can put a local cluster through. */
public enum Scenario {
  /** Nothing happens. */
  STEADY,
  /** Every member is stopped with SIGTERM and started again, one per group at a time. */
  ROLLING_RESTART,
  /** The same, but a tenth are killed and a tenth return on an empty or rolled-back volume. */
  ROLLING_RESTART_FAULTY,
  /** A rolling restart at 5,000 writes and 20,000 reads per second and group. */
  ROLLING_RESTART_HOT,
  /** The groups are doubled and rebalanced during a faulty rolling restart. */
  GROW,
  LEADER_KILL,
  LEADER_PAUSE,
  /** The leader is cut off from its peers, but not from clients. */
  LEADER_PARTITION,
  /** A follower is killed and started again on its intact volume. */
  RESTART,
  /** A follower returns after it has missed a backlog of writes. */
  CATCH_UP,
  /** A follower returns on an empty volume. */
  CATCH_UP_EMPTY,
  /** Two followers return on empty volumes, so every commit waits for the source of an image. */
  CATCH_UP_TWO_EMPTY,
  /** Every process is killed, and all are started again. */
  COLD_RESTART,
  /** One group gets 20 times its share; then the load is twice the top throughput. */
  OVERLOAD;

  private static final int HOT_WRITES_PER_GROUP = 5_000;
  private static final int HOT_READS_PER_GROUP = 20_000;

  /** Returns the load under which the scenario's targets are stated. */
  public OpenLoop getDefaultPacing(int groupCount) {
    return switch (this) {
      case ROLLING_RESTART_HOT ->
          new OpenLoop(
              HOT_WRITES_PER_GROUP * (double) groupCount,
              HOT_READS_PER_GROUP * (double) groupCount);
      case OVERLOAD -> OpenLoop.createPeakLoad(groupCount - 1 + KeyDistribution.HOT_GROUP_WEIGHT);
      default -> OpenLoop.createPeakLoad(groupCount);
    };
  }

  public KeyDistribution getDefaultDistribution() {
    return this == OVERLOAD ? KeyDistribution.HOT_GROUP : KeyDistribution.ZIPF;
  }

  public boolean isRollingRestart() {
    return switch (this) {
      case ROLLING_RESTART, ROLLING_RESTART_FAULTY, ROLLING_RESTART_HOT, GROW -> true;
      default -> false;
    };
  }

  Script createScript() {
    return switch (this) {
      case STEADY -> ScenarioRun::sleepUntilEnd;
      case ROLLING_RESTART, ROLLING_RESTART_HOT -> new RollingRestartScript(false);
      case ROLLING_RESTART_FAULTY -> new RollingRestartScript(true);
      case GROW -> new GrowthScript();
      case LEADER_KILL -> new LeaderFailureScript(Operation.KILL, Operation.START);
      case LEADER_PAUSE -> new LeaderFailureScript(Operation.PAUSE, Operation.RESUME);
      case LEADER_PARTITION -> new LeaderFailureScript(Operation.ISOLATE, Operation.RECONNECT);
      case RESTART -> new RejoinScript(RejoinScript.VolumeState.INTACT, 1);
      case CATCH_UP -> new RejoinScript(RejoinScript.VolumeState.BEHIND, 1);
      case CATCH_UP_EMPTY -> new RejoinScript(RejoinScript.VolumeState.EMPTY, 1);
      case CATCH_UP_TWO_EMPTY -> new RejoinScript(RejoinScript.VolumeState.EMPTY, 2);
      case COLD_RESTART -> new ColdRestartScript();
      case OVERLOAD -> new OverloadScript();
    };
  }

  /** Returns the name on the command line, such as {@code leader-kill}. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
