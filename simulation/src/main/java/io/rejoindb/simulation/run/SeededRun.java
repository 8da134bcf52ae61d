package io.rejoindb.simulation.run;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.client.ClusterLoad;
import io.rejoindb.simulation.control.BallotOperator;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.GroupRebuilder;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.controller.MachineFaults;
import io.rejoindb.simulation.fault.FaultInjector;
import io.rejoindb.simulation.fault.FaultKind;
import io.rejoindb.simulation.fault.FaultMix;
import io.rejoindb.simulation.fault.RepeatedHandovers;
import io.rejoindb.simulation.fault.WallClockFaults;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.serving.GroupLinks;

/** One seed: creates a group, injects the seed's faults under load, and requires convergence. */
public final class SeededRun {
  static final long CONVERGENCE_TIMEOUT = 60 * SECOND;
  private static final int FEED_SEED_INTERVAL = 3;
  private static final int MAX_REBUILD_REQUEST_COUNT = 30;
  private static final long OPERATOR_DELAY = 2 * SECOND;
  private static final long MAX_EVENT_COUNT = 10_000_000;

  /** A run that says less than its plan intended. */
  public enum Anomaly {
    /**
     * Damage came to light late, such as a flipped bit in an old segment, and exceeded the bound.
     */
    BOUND_EXCEEDED_UNPLANNED
  }

  /** What the operator had to do within the fault bound. */
  public enum OperatorStep {
    DECLARED_VOLUME_LOST
  }

  private final Environment environment;
  private final RunPlan plan;
  private final Group group;
  private final Convergence convergence;

  private SeededRun(Environment environment, RunProfile profile, Checkers.Scope scope) {
    this.environment = environment;
    this.plan = RunPlan.draw(environment.random(), profile);
    this.group = Group.create(environment, plan.shape(), plan.settings(), scope);
    this.convergence = new Convergence(group);
  }

  public static RunResult run(long seed, Trace.Output output, Checkers.Scope scope) {
    return run(seed, RunProfile.ofSeed(seed), output, scope);
  }

  public static RunResult run(
      long seed, RunProfile profile, Trace.Output output, Checkers.Scope scope) {
    Environment environment = Environment.create(seed, output);
    environment.loop().setMaxEventCount(MAX_EVENT_COUNT);
    boolean hasBackups =
        profile == RunProfile.BACKUPS || (profile.selectsCommands() && seed % 3 == 0);
    if (profile == RunProfile.SLOT_MOVES || hasBackups) {
      MoveRun run = new MoveRun(environment, profile, scope, hasBackups);
      return RunResult.capture(seed, environment, run::execute);
    }
    if (profile == RunProfile.BLOCKING) {
      return RunResult.capture(
          seed, environment, new GatewayRun(environment, scope)::executeBlocking);
    }
    if (profile == RunProfile.INDEXES) {
      return RunResult.capture(
          seed, environment, new GatewayRun(environment, scope)::executeIndexes);
    }
    if (profile == RunProfile.CHANNELS) {
      return RunResult.capture(
          seed, environment, new GatewayRun(environment, scope)::executeChannels);
    }
    if (profile == RunProfile.LOOKUPS) {
      GatewayRun run = new GatewayRun(environment, scope, GroupLinks.Settings::draw);
      return RunResult.capture(seed, environment, () -> run.executeLookups(seed % 3 == 0));
    }
    if (profile == RunProfile.GATEWAY) {
      return RunResult.capture(seed, environment, new GatewayRun(environment, scope)::execute);
    }
    if (profile == RunProfile.CONTROLLER) {
      return RunResult.capture(
          seed,
          environment,
          () ->
              new MachineFaults(environment, scope).run()
                  ? Verdict.CONVERGED
                  : Verdict.BEYOND_FAULT_BOUND);
    }
    SeededRun run = new SeededRun(environment, profile, scope);
    if (seed % RepeatedHandovers.SEED_INTERVAL == 0) {
      run.group.cluster().addObserver(new RepeatedHandovers(environment));
    }
    RunResult result =
        RunResult.capture(seed, environment, () -> run.execute(seed % FEED_SEED_INTERVAL == 1));
    FaultMix.DamagePolicy policy = run.plan.faults().damagePolicy();
    environment.counters().increment(policy);
    if (policy == FaultMix.DamagePolicy.WITHIN_BOUND && result.verdict().isBeyondBound()) {
      environment.counters().increment(Anomaly.BOUND_EXCEEDED_UNPLANNED);
    }
    return result;
  }

  /** The layout has a name for each seat of the largest group. */
  static ClusterLayout createLayout(int groupCount) {
    return new ClusterLayout("simulated", groupCount, 7, 0);
  }

  private Verdict execute(boolean hasFeedConsumer) {
    environment.trace().recordDecision("plan", plan::toString);
    GroupLinks links = new GroupLinks(environment, createLayout(1), GroupLinks.Settings.RELIABLE);
    ClusterLoad load = new ClusterLoad(environment, plan.workload(), links);
    load.addGroup(new GroupId(0), group.cluster());
    BallotOperator ballots = new BallotOperator(environment, links);
    ballots.start();
    if (hasFeedConsumer) {
      load.addFeedConsumer();
    }
    group.cluster().addObserver(new WallClockFaults(environment, plan.shape().dataMemberCount()));
    group.scheduler().startAll();
    boolean faultyInit = plan.faults().startsDuringInit();
    InitCommand init = new InitCommand(environment, group.scheduler(), faultyInit ? 0.05 : 0);
    init.start();
    if (!faultyInit) {
      convergence.requireConvergence(CONVERGENCE_TIMEOUT);
    }
    new FaultInjector(group, plan.faults(), init).run();
    Verdict verdict = waitForConvergence(group, false);
    if (verdict == Verdict.CONVERGED
        && environment.counters().getCount(FaultKind.FORCE_RECOVER) == 0) {
      group.checkers().provenReplicas().checkAdmissions();
    }
    if (verdict == Verdict.ALL_LOGS_LOST) {
      requireRebuild(group, false);
    }
    ballots.requireConfirmation();
    load.finishRun();
    return verdict;
  }

  static void requireRebuild(Group group, boolean defersBallot) {
    GroupRebuilder rebuilder = new GroupRebuilder(group);
    for (int count = 0; count < MAX_REBUILD_REQUEST_COUNT; count++) {
      rebuilder.emptyRefusedVolume();
      rebuilder.requestBaseLog(group.scheduler().listDataMembers().getFirst());
      if (waitForConvergence(group, defersBallot) != Verdict.ALL_LOGS_LOST) {
        return;
      }
    }
    throw new Convergence(group).createViolation();
  }

  /**
   * The operator acts only beyond the fault bound, on what a forced recovery left behind, or on a
   * volume that no trusted witness can vouch for.
   *
   * @param defersBallot whether to return once the group only awaits a ballot, which needs the
   *     others
   */
  static Verdict waitForConvergence(Group group, boolean defersBallot) {
    Environment environment = group.environment();
    Convergence convergence = new Convergence(group);
    Verdict verdict = Verdict.CONVERGED;
    long deadline = environment.loop().getTime() + CONVERGENCE_TIMEOUT;
    while (!convergence.waitUntilConverged(OPERATOR_DELAY)) {
      if (environment.loop().getTime() > deadline) {
        throw convergence.createViolation();
      }
      if (defersBallot
          && group.cluster().listServingCores().stream()
              .anyMatch(core -> core.getStatus().report().unconfirmed())) {
        return verdict;
      }
      if (group.operator().detachOtherHistories()) {
        verdict = Verdict.CONVERGED_AFTER_FORCE;
      } else if (group.checkers().faultBound().isExceeded()
          || group.operator().isBehindAbandonedEpoch()
          || group.operator().hasForcedHistoryLostMajority()) {
        if (!group.operator().forceRecover()) {
          return Verdict.ALL_LOGS_LOST;
        }
        verdict = Verdict.CONVERGED_AFTER_FORCE;
      } else if (group.operator().declareAwaitedVolumesLost()) {
        environment.counters().increment(OperatorStep.DECLARED_VOLUME_LOST);
      }
    }
    return verdict;
  }
}
