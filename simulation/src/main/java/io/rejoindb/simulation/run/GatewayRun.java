package io.rejoindb.simulation.run;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.simulation.control.BallotOperator;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.control.MoveOperator;
import io.rejoindb.simulation.fault.EntryLoss;
import io.rejoindb.simulation.fault.FaultInjector;
import io.rejoindb.simulation.fault.FaultMix;
import io.rejoindb.simulation.gateway.BlockingLoad;
import io.rejoindb.simulation.gateway.GatewayLoad;
import io.rejoindb.simulation.gateway.IndexLoad;
import io.rejoindb.simulation.gateway.LookupLoad;
import io.rejoindb.simulation.gateway.MessageLoad;
import io.rejoindb.simulation.gateway.ReplicaNetwork;
import io.rejoindb.simulation.gateway.StopLoad;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** One seed with a gateway in front of groups that change their leaders and move slots. */
final class GatewayRun {
  private static final int MAX_FAULT_COUNT = 12;

  /** Exceeds the longest delay of a message between groups. */
  private static final long SETTLING_TIME = 4 * SECOND;

  private final Environment environment;
  private final Checkers.Scope scope;
  private final SeededRandom random;
  private final RunPlan plan;
  private final GroupLinks links;
  private final ReplicaNetwork network;
  private final BallotOperator ballots;
  private final List<Group> groups = new ArrayList<>();
  private final List<FaultInjector> injectors = new ArrayList<>();

  GatewayRun(Environment environment, Checkers.Scope scope) {
    this(environment, scope, _ -> GroupLinks.Settings.RELIABLE);
  }

  GatewayRun(
      Environment environment,
      Checkers.Scope scope,
      Function<SeededRandom, GroupLinks.Settings> linkSettings) {
    this.environment = environment;
    this.scope = scope;
    random = environment.random().fork();
    plan = RunPlan.draw(random, RunProfile.LEADER_CHANGES);
    ClusterLayout layout = SeededRun.createLayout(random.nextInt(2, 4));
    links = new GroupLinks(environment, layout, linkSettings.apply(random));
    network = new ReplicaNetwork(environment, links, plan.workload().serving());
    ballots = new BallotOperator(environment, links);
  }

  Verdict execute() {
    startGroups();
    GatewayLoad load = new GatewayLoad(environment, network);
    load.createKeys();

    runFaults(load::start, load::stop);
    load.checkHistory();

    MoveOperator flushOperator = new MoveOperator(environment, links);
    flushOperator.start();
    load.flushDuringMoves(() -> endMoves(flushOperator));
    load.requireReleasedResources();
    return Verdict.CONVERGED;
  }

  Verdict executeBlocking() {
    startGroups();
    BlockingLoad load = new BlockingLoad(environment, network);
    runFaults(load::start, load::stopProducers);
    load.checkDeliveries();
    groups.forEach(group -> group.cluster().setDiskLatencyLimit(BlockingLoad.MAX_DISK_LATENCY));
    load.checkWaiters(() ->
        groups.stream()
            .flatMap(group -> group.cluster().listServingCores().stream())
            .map(CoreHost::getSession)
            .toList());
    groups.forEach(group -> group.cluster().setDiskLatencyLimit(Long.MAX_VALUE));
    new StopLoad(environment, network).checkStop();
    new StopLoad(environment, network).checkStopAtDeadline();
    return Verdict.CONVERGED;
  }

  Verdict executeChannels() {
    startGroups();
    MessageLoad load = new MessageLoad(environment, network);
    runFaults(load::start, load::stop);
    load.checkDeliveries();
    return Verdict.CONVERGED;
  }

  Verdict executeIndexes() {
    startGroups();
    IndexLoad load = new IndexLoad(environment, network);
    load.createRecords();
    runFaults(load::start, load::stop);
    load.checkFinalState(() ->
        groups.stream()
            .flatMap(group -> group.cluster().listServingCores().stream())
            .<RowReader>map(leader -> leader.getStorage().getRows().getLatestRows())
            .toList());
    return Verdict.CONVERGED;
  }

  Verdict executeLookups(boolean losesEntries) {
    startGroups();
    LookupLoad load = new LookupLoad(environment, network);
    runFaults(load::start, load::stop);
    load.checkFinalState();

    if (losesEntries) {
      EntryLoss loss = new EntryLoss(random.drawElement(groups));
      loss.loseEntriesUntilTrigger();
      load.changeAllRecords();
      loss.triggerLoss();
      environment.loop().runFor(MILLISECOND);
      load.checkStateAfterLoss();
    }
    load.requireNoStaleRows(this::countLookupRows);
    return losesEntries ? Verdict.CONVERGED_AFTER_FORCE : Verdict.CONVERGED;
  }

  private long countLookupRows() {
    RowRange range = RowFamily.LOOKUP.getRange();
    return groups.stream()
        .flatMap(group -> group.cluster().listServingCores().stream().limit(1))
        .mapToLong(
            core -> core.getStorage().getRows().getRows().subMap(range.start(), range.end()).size())
        .sum();
  }

  private void startGroups() {
    links.listGroups().forEach(this::startGroup);
    requireConvergence();
    ballots.start();
    ballots.requireConfirmation();
  }

  private void runFaults(Runnable loadStarter, Runnable loadStopper) {
    MoveOperator operator = new MoveOperator(environment, links);
    loadStarter.run();
    operator.start();
    network.startFaults();
    injectors.forEach(FaultInjector::start);
    for (int count = random.nextInt(MAX_FAULT_COUNT) + 1; count > 0; count--) {
      random.drawElement(injectors).runUntilNextFault();
    }
    loadStopper.run();
    operator.stop();
    network.stopFaults();
    links.stopFaults();
    injectors.forEach(FaultInjector::stop);
    requireConvergence();
    endMoves(operator);
  }

  private void startGroup(GroupId id) {
    Environment groupEnvironment = environment.withActorPrefix(id + ":");
    Group group = Group.create(groupEnvironment, plan.shape(), plan.settings(), scope);
    InitCommand init = new InitCommand(groupEnvironment, group.scheduler(), 0);
    network.addGroup(id, group.cluster());
    groups.add(group);
    injectors.add(new FaultInjector(group, FaultMix.drawLeaderChanges(random), init));
    group.scheduler().startAll();
    init.start();
  }

  private void requireConvergence() {
    groups.forEach(
        group -> new Convergence(group).requireConvergence(SeededRun.CONVERGENCE_TIMEOUT));
  }

  private void endMoves(MoveOperator operator) {
    operator.stop();
    environment.loop().runFor(SETTLING_TIME);
    operator.requireEndOfMoves(ballots);
  }
}
