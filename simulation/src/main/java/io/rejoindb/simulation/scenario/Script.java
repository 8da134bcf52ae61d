package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.network.MessageFilter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The steps that scenarios are written in. A string such as {@code "ABW"} names members, and stands
 * for their latest processes. A {@code require} step fails the run if its condition does not hold.
 */
public final class Script {
  /** Long enough for an election, a recovery with a witness, or a member to become absent. */
  private static final long STEP_TIMEOUT = 10 * SECOND;

  /** Long enough for every follower and witness to have the leader's log and commit index. */
  private static final long SETTLING_TIME = 150 * MILLISECOND;

  private final Group group;
  private final EventLoop loop;

  public Script(Group group) {
    this.group = group;
    this.loop = group.environment().loop();
  }

  Group getGroup() {
    return group;
  }

  public void createGroup(String leaderName) {
    group.scheduler().startAll();
    new InitCommand(group.environment(), group.scheduler(), 0).start();
    new Convergence(group).requireConvergence(STEP_TIMEOUT);
    transferLeadership(leaderName);
  }

  /** Heals everything, restarts whoever is down, and requires all voters to return. */
  public void requireConvergence() {
    heal();
    for (Member member : group.scheduler().listMembers()) {
      if (!group.scheduler().getProcess(member).isRunning()) {
        restart(member.toString());
      }
    }
    new Convergence(group).requireConvergence(STEP_TIMEOUT);
  }

  public List<ReplicaProcess> listProcesses(String names) {
    return listMembers(names).stream().map(group.scheduler()::getProcess).toList();
  }

  public void cutPower(String names) {
    listProcesses(names).forEach(process -> process.crash(ExitCause.POWER_LOSS));
  }

  /** Stops {@code name} as a server does, and returns how long its shutdown barrier took. */
  long measurePlannedStop(String name) {
    ReplicaProcess process = listProcesses(name).getFirst();
    long startTime = loop.getTime();
    AtomicBoolean isReady = new AtomicBoolean();
    Objects.requireNonNull(process.getCore())
        .deliver(replica -> replica.prepareShutdown(() -> isReady.set(true)));
    require("the shutdown barrier is passed", isReady::get);
    long duration = loop.getTime() - startTime;
    process.stop(SECOND / 10);
    loop.runFor(SECOND / 5);
    return duration;
  }

  /** Starts each member on the volume of its last process. */
  public void restart(String names) {
    listProcesses(names).forEach(process -> start(process.getMember(), process.getVolume()));
  }

  /** Cuts the power of {@code names}, restarts them, and requires all voters to return. */
  void restartAndRecover(String names) {
    cutPower(names);
    restart(names);
    requireConvergence();
  }

  public void activateLatestFormat() {
    group.cluster().listServingCores().getFirst().proposeFormat(GroupFormat.LATEST);
    requireWrite();
    settle();
  }

  void startEmpty(String names) {
    listMembers(names).forEach(member -> start(member, group.cluster().createVolume()));
  }

  Map<Member, SimulatedVolume> copyVolumes(String names) {
    Map<Member, SimulatedVolume> copies = getVolumes(names);
    copies.replaceAll((_, volume) -> group.cluster().copyVolume(volume));
    return copies;
  }

  /** Starts each member on its copy. A process of it that still runs becomes a zombie. */
  void startOn(Map<Member, SimulatedVolume> copies) {
    copies.forEach(this::start);
  }

  /** Returns the volumes of the members' latest processes. */
  Map<Member, SimulatedVolume> getVolumes(String names) {
    Map<Member, SimulatedVolume> volumes = new LinkedHashMap<>();
    listProcesses(names).forEach(process -> volumes.put(process.getMember(), process.getVolume()));
    return volumes;
  }

  /** Starts each of two members on the volume of the other. */
  void startSwapped(Map<Member, SimulatedVolume> volumes) {
    List<Member> members = List.copyOf(volumes.keySet());
    volumes.forEach((owner, volume) -> start(members.get(1 - members.indexOf(owner)), volume));
  }

  void startOnVolumeOfOtherGroup(String names) {
    listMembers(names).forEach(member -> start(member, group.cluster().createVolumeOfOtherGroup()));
  }

  /** Starts a member of another group on the first of {@code volumes}. */
  ReplicaProcess startDonor(Map<Member, SimulatedVolume> volumes, long verificationTime) {
    ReplicaProcess donor = group.scheduler().startInOtherGroup(volumes.values().iterator().next());
    donor.setVerificationTime(verificationTime);
    return donor;
  }

  void setDisksHung(String names, boolean hung) {
    listProcesses(names).forEach(process -> process.setDiskHung(hung));
  }

  void suspendFlushes(String names) {
    listProcesses(names)
        .forEach(
            process -> Objects.requireNonNull(process.getCore()).getStorage().suspendFlushes());
  }

  /** Pauses processes, and returns the action that resumes them with their clocks unaware. */
  Runnable suspend(List<ReplicaProcess> processes) {
    long startTime = loop.getTime();
    processes.forEach(ReplicaProcess::pause);
    return () -> {
      processes.forEach(process -> process.hidePause(loop.getTime() - startTime));
      processes.forEach(ReplicaProcess::resume);
    };
  }

  /** Cuts the links between {@code side} and all other processes, present or future. */
  void partition(List<ReplicaProcess> side) {
    group.cluster().getNetwork().partition(side.stream().map(ReplicaProcess::getAddress).toList());
  }

  public void partition(String names) {
    partition(listProcesses(names));
  }

  /** Replaces any earlier filter. */
  void dropMessages(MessageFilter filter) {
    group.cluster().getNetwork().clearDropFilters();
    group.cluster().getNetwork().addDropFilter(filter);
  }

  /** Like {@link #partition}, but the connections stay open. */
  void dropMessagesAcross(List<ReplicaProcess> side) {
    List<Peer> peers =
        side.stream()
            .map(process -> Objects.requireNonNull(process.getCore()).getIdentity().self())
            .toList();
    dropMessages((sender, recipient, _) -> peers.contains(sender) != peers.contains(recipient));
  }

  /** Lets heartbeats reach the members {@code names}, but no entries. */
  void dropEntriesTo(String names) {
    dropAppendsTo(names, _ -> true);
  }

  /** Lets entries reach the members {@code names} only up to the next membership. */
  void dropMembershipsTo(String names) {
    dropAppendsTo(names, MembershipEntry.class::isInstance);
  }

  private void dropAppendsTo(String names, Predicate<LogEntry> isDropped) {
    dropMessages((_, recipient, message) ->
        names.contains(recipient.name().value())
            && message instanceof Message.Append append
            && append.entries().stream().anyMatch(isDropped));
  }

  /** Leaves {@code names} so far behind that they need a snapshot, whose offers never arrive. */
  void withholdSnapshotsFrom(String names) {
    Set<MemberName> snapshotRecipients = new HashSet<>();
    dropMessages((_, recipient, message) ->
        switch (message) {
          case Message.Append append ->
              names.contains(recipient.name().value()) && !append.entries().isEmpty();
          case Message.SnapshotOffer _ -> {
            snapshotRecipients.add(recipient.name());
            yield true;
          }
          default -> false;
        });
    for (int i = 0; i < 10 && snapshotRecipients.size() < names.length(); i++) {
      requireCompaction();
    }
    check(names + " need a snapshot", snapshotRecipients.size() == names.length());
  }

  public void heal() {
    group.cluster().getNetwork().healLinks();
    group.cluster().getNetwork().clearDropFilters();
  }

  public void transferLeadership(String name) {
    ReplicaProcess target = listProcesses(name).getFirst();
    long deadline = loop.getTime() + STEP_TIMEOUT;
    do {
      check(name + " comes to serve", loop.getTime() < deadline);
      group.operator().transferLeadership(target.getMember());
    } while (!loop.runUntil(() -> isServing(target), SECOND));
    loop.runFor(SETTLING_TIME);
  }

  /** Sends a write to every core that serves. */
  public List<ClientRequest> submitWrites() {
    List<ClientRequest> writes = new ArrayList<>();
    for (CoreHost core : group.cluster().listServingCores()) {
      if (!core.isPaused()) {
        writes.add(group.cluster().submitWrite(core, getSession(core), 0));
      }
    }
    return writes;
  }

  /** Sends a read to {@code process}, which must believe that it serves. */
  ClientRequest submitRead(ReplicaProcess process) {
    CoreHost core = Objects.requireNonNull(process.getCore());
    return group.cluster().submitRead(core, getSession(core));
  }

  /** Sends writes until one is acknowledged, and returns whether one was within the timeout. */
  boolean tryWrite() {
    for (long deadline = loop.getTime() + STEP_TIMEOUT; loop.getTime() < deadline; ) {
      List<ClientRequest> writes = submitWrites();
      if (loop.runUntil(() -> writes.stream().anyMatch(Script::isAcknowledged), SETTLING_TIME)) {
        return true;
      }
    }
    return false;
  }

  public void requireWrite() {
    check("a write is acknowledged", tryWrite());
  }

  /** Writes so much that the reachable members flush their stores and compact their logs. */
  void requireCompaction() {
    for (int i = 0; i < 60; i++) {
      requireWrite();
    }
    loop.runFor(SETTLING_TIME);
  }

  /** Tells the observers the commit position of each member. */
  void recordWatermark() {
    group.cluster().recordPublishedWatermarks();
  }

  void setObserversReachable(boolean reachable) {
    group.cluster().getWatermarks().setReachable(reachable);
  }

  /** Asks the leader to sync its commit position at the observers. */
  ClientRequest submitObserverSync() {
    CoreHost core = group.cluster().listServingCores().getFirst();
    return group.cluster().submitObserverSync(core, getSession(core));
  }

  /** Requires that no core serves at any time within the timeout. */
  void requireRefusal() {
    check(
        "the group refuses",
        !loop.runUntil(() -> !group.cluster().listServingCores().isEmpty(), STEP_TIMEOUT));
  }

  /** Requires that the committed membership comes to give {@code names} the {@code role}. */
  void requireRole(String names, Role role) {
    require(
        names + " become " + role,
        () -> listMembers(names).stream().allMatch(member -> getRole(member) == role));
    loop.runFor(SETTLING_TIME);
  }

  /** Requires that each of {@code names} comes to report an obstacle of {@code kind}. */
  void requireObstacle(String names, RecoveryObstacle.Kind kind) {
    require(
        names + " report " + kind,
        () ->
            listProcesses(names).stream()
                .map(Script::findObstacle)
                .allMatch(obstacle -> obstacle != null && obstacle.kind() == kind));
  }

  void requireObstacleOnAnyMember(RecoveryObstacle.Kind kind) {
    require(
        "a member reports " + kind,
        () ->
            group.cluster().listProcesses().stream()
                .map(Script::findObstacle)
                .anyMatch(obstacle -> obstacle != null && obstacle.kind() == kind));
  }

  /** Requires that a recovery waits for volumes that do not match, and declares them lost. */
  void declareAwaitedVolumesLost() {
    require("a recovery waits for volumes", group.operator()::declareAwaitedVolumesLost);
  }

  void declareLost(String names) {
    listMembers(names).forEach(member -> group.operator().declareLost(member, _ -> true));
  }

  /**
   * Requires that the group refuses and names {@code name}, and serves once that is declared lost.
   */
  void requireWaitUntilDeclaredLost(String name) {
    Member awaited = listMembers(name).getFirst();
    require(
        "the recovery waits for " + name,
        () ->
            group.cluster().listProcesses().stream()
                .map(Script::findObstacle)
                .anyMatch(obstacle ->
                    obstacle != null
                        && obstacle.kind() == RecoveryObstacle.Kind.WAITING_FOR_MEMBERS
                        && obstacle.members().equals(List.of(awaited.name()))));
    requireRefusal();
    group.operator().declareLost(awaited, _ -> true);
    requireWrite();
  }

  private static @Nullable RecoveryObstacle findObstacle(ReplicaProcess process) {
    CoreHost core = process.getCore();
    return core == null ? null : core.getStatus().obstacle();
  }

  long countEvents(ReplicaEvent.Kind kind) {
    return group.environment().counters().getCount(kind);
  }

  /** Runs until cores have emitted {@code count} more events of {@code kind}, or the timeout. */
  boolean waitForEvents(ReplicaEvent.Kind kind, int count) {
    long expected = countEvents(kind) + count;
    return loop.runUntil(() -> countEvents(kind) >= expected, STEP_TIMEOUT);
  }

  void requireEvent(ReplicaEvent.Kind kind) {
    check(kind + " is emitted", waitForEvents(kind, 1));
  }

  /** Runs until the process of {@code name} next changes its volume. */
  void requireModification(String name) {
    ReplicaProcess target = listProcesses(name).getFirst();
    List<ReplicaProcess> modifiers = new ArrayList<>();
    group
        .cluster()
        .addObserver(
            new Observer() {
              @Override
              public void onVolumeModified(ReplicaProcess process) {
                modifiers.add(process);
              }
            });
    require(name + " writes to its volume", () -> modifiers.contains(target));
  }

  void require(String expectation, BooleanSupplier condition) {
    check(expectation, loop.runUntil(condition, STEP_TIMEOUT));
  }

  void check(String expectation, boolean holds) {
    if (!holds) {
      throw Violation.createFor(this, "expected that " + expectation);
    }
  }

  void settle() {
    loop.runFor(SETTLING_TIME);
  }

  private void start(Member member, SimulatedVolume volume) {
    group.scheduler().start(member, volume);
    group.scheduler().publishAddress(member);
  }

  private List<Member> listMembers(String names) {
    return group.scheduler().listMembers().stream()
        .filter(member -> names.contains(member.name().value()))
        .toList();
  }

  private Role getRole(Member member) {
    Membership membership = Objects.requireNonNull(group.checkers().committedLog().getMembership());
    return membership.seats().get(member.seatIndex()).role();
  }

  private static boolean isServing(ReplicaProcess process) {
    CoreHost core = process.getCore();
    return core != null && core.getSession() != null;
  }

  private static ServingSession getSession(CoreHost core) {
    return Objects.requireNonNull(core.getSession());
  }

  private static boolean isAcknowledged(ClientRequest write) {
    return write.getOutcome() == ClientRequest.Outcome.WRITE_ACKNOWLEDGED;
  }
}
