package io.rejoindb.simulation.run;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.backup.BackupActivity;
import io.rejoindb.simulation.client.ClusterLoad;
import io.rejoindb.simulation.client.Workload;
import io.rejoindb.simulation.control.BallotOperator;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.control.MoveOperator;
import io.rejoindb.simulation.fault.EntryLoss;
import io.rejoindb.simulation.fault.FaultInjector;
import io.rejoindb.simulation.fault.FaultMix;
import io.rejoindb.simulation.fault.WallClockFaults;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * One seed with several groups, each with faults of its own, between which slots move under load.
 */
final class MoveRun {
  /** Exceeds the longest delay of a message between groups, and the timeout of a command. */
  private static final long SETTLING_TIME = 4 * SECOND;

  private record Participant(
      GroupId id, Group group, Workload workload, FaultInjector faults, EntryLoss entryLoss) {}

  private final Environment environment;
  private final SeededRandom random;
  private final Checkers.Scope scope;
  private final RunPlan plan;
  private final GroupLinks links;
  private final ClusterLoad load;
  private final MoveOperator operator;
  private final Optional<BackupActivity> backups;
  private final boolean losesEntries;
  private final BallotOperator ballots;
  private final boolean losesReturningSlots;
  private final double aimProbability;
  private final List<Participant> participants = new ArrayList<>();
  private boolean hasStartedFaults;

  MoveRun(Environment environment, RunProfile profile, Checkers.Scope scope, boolean hasBackups) {
    this.environment = environment;
    this.scope = scope;
    random = environment.random().fork();
    RunProfile loadProfile = random.drawChance(0.7) ? RunProfile.HEAVY_LOAD : RunProfile.LIGHT_LOAD;
    plan = RunPlan.draw(random, profile.selectsCommands() ? profile : loadProfile);
    losesEntries = random.drawChance(0.4);
    losesReturningSlots = losesEntries && random.drawChance(0.4);
    aimProbability = random.drawElement(List.of(0.0, 0.05, 0.3));
    ClusterLayout layout = SeededRun.createLayout(random.nextInt(1, 4));
    while (layout.groupCount() < random.nextInt(2, 4)) {
      layout = layout.withAddedGroups(1);
    }
    GroupLinks.Settings settings = GroupLinks.Settings.draw(random);
    links = new GroupLinks(environment, layout, settings);
    load =
        new ClusterLoad(
            environment, losesEntries ? plan.workload().withLostEntries() : plan.workload(), links);
    operator = new MoveOperator(environment, links);
    backups = hasBackups ? Optional.of(new BackupActivity(environment, links)) : Optional.empty();
    ballots = new BallotOperator(environment, links);
    environment
        .trace()
        .recordDecision(
            "plan",
            () ->
                links.getLayout() + " " + settings + " " + plan.settings() + " " + plan.workload());
  }

  Verdict execute() {
    links.listGroups().forEach(this::startGroup);
    if (random.nextBoolean()) {
      load.addFeedConsumer();
    }
    participants.forEach(
        each -> new Convergence(each.group).requireConvergence(SeededRun.CONVERGENCE_TIMEOUT));
    backups.ifPresent(BackupActivity::start);
    injectFaults();
    // A member with a replaced log rejoins only after a ballot, for which every group needs a
    // leader.
    for (boolean defersBallot : new boolean[] {true, false}) {
      for (Participant participant : participants) {
        if (SeededRun.waitForConvergence(participant.group, defersBallot)
            == Verdict.ALL_LOGS_LOST) {
          SeededRun.requireRebuild(participant.group, defersBallot);
        }
      }
    }
    environment.loop().runFor(SETTLING_TIME);
    boolean wasForced = load.getHistory().hasForcedHistory();
    operator.requireEndOfMoves(ballots);
    load.finishRun();
    backups.ifPresent(BackupActivity::finishRun);
    return wasForced ? Verdict.CONVERGED_AFTER_FORCE : Verdict.CONVERGED;
  }

  private void startGroup(GroupId id) {
    Environment groupEnvironment = environment.withActorPrefix(id + ":");
    boolean hasAllFaults = !losesEntries && random.nextBoolean();
    Group.Shape shape = hasAllFaults ? plan.shape() : new Group.Shape(3, 0);
    FaultMix mix =
        hasAllFaults
            ? FaultMix.draw(random, FaultMix.DamagePolicy.WITHIN_BOUND)
            : FaultMix.drawLeaderChanges(random);
    groupEnvironment.trace().recordDecision("plan", () -> shape + " " + mix);
    Group group = Group.create(groupEnvironment, shape, plan.settings(), scope);
    InitCommand init = new InitCommand(groupEnvironment, group.scheduler(), 0);
    Participant participant =
        new Participant(
            id,
            group,
            load.addGroup(id, group.cluster()),
            new FaultInjector(group, mix, init),
            new EntryLoss(group));
    participants.add(participant);
    backups.ifPresent(activity -> activity.addGroup(id, group.cluster()));
    group.cluster().addObserver(new WallClockFaults(groupEnvironment, shape.dataMemberCount()));
    long clockLag = random.nextBoolean() ? 0 : random.nextLong(SECOND / 2);
    group
        .cluster()
        .addObserver(
            new Observer() {
              @Override
              public void onProcessStarted(ReplicaProcess process) {
                process.getClocks().setGroupLag(clockLag);
              }
            });
    links
        .getHosts(id)
        .setStepListener((process, ownership) -> aimAtStep(participant, process, ownership));
    group.scheduler().startAll();
    init.start();
  }

  private void injectFaults() {
    ballots.start();
    // No move starts before the first ballot, which the other runs expose to the faults.
    if (random.drawChance(0.8)) {
      ballots.requireConfirmation();
    }
    hasStartedFaults = true;
    participants.forEach(each -> each.faults.start());
    ballots.setMistakeProbability(random.drawElement(List.of(0.0, 0.03, 0.15)));
    operator.start();
    for (int count = plan.faults().faultCount(); count > 0; count--) {
      random.drawElement(participants).faults.runUntilNextFault();
    }
    operator.stop();
    ballots.setMistakeProbability(0);
    links.stopFaults();
    participants.forEach(each -> each.entryLoss.stop());
    participants.forEach(each -> each.faults.stop());
  }

  /** Aims requests, commands and faults at a step of a move, which {@code leader} is proposing. */
  private void aimAtStep(Participant proposer, ReplicaProcess leader, SlotOwnership ownership) {
    if (!hasStartedFaults) {
      return;
    }
    proposer.group.environment().trace().recordDecision(leader, () -> "proposes " + ownership);
    ownership.moves().forEach(move -> environment.counters().increment(move.step()));
    proposer.workload.aimRequests(leader);
    operator.aimCommand(proposer.id);
    ballots.aimBallot();
    Participant target = random.drawElement(participants);
    if (random.drawChance(aimProbability)) {
      target.faults.aimFault();
    }
    if (losesReturningSlots) {
      aimAtReturningSlots(proposer, ownership);
    }
    if (losesEntries && random.drawChance(0.06)) {
      environment
          .loop()
          .schedule(
              0,
              () ->
                  target.entryLoss.loseEntries(random.drawLogUniform(5 * MILLISECOND, 2 * SECOND)));
    }
  }

  /**
   * Takes group 0 back to a time at which it owned slots, just as another group releases them to
   * it. Both then have a copy.
   */
  private void aimAtReturningSlots(Participant proposer, SlotOwnership ownership) {
    Participant first = participants.getFirst();
    if (proposer.id.equals(first.id)) {
      environment.loop().schedule(0, first.entryLoss::loseEntriesUntilTrigger);
      return;
    }
    SlotSet initialSlots = new SlotSet(links.getLayout().getInitialSlots(first.id));
    operator.returnSlots(proposer.id, initialSlots, first.id);
    if (ownership.listMoves(initialSlots).stream()
        .anyMatch(move -> move.step() == SlotMove.Step.RELEASED && move.peer().equals(first.id))) {
      first.entryLoss.triggerLoss();
    }
  }
}
