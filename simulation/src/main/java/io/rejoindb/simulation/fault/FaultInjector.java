package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.LinkQuality;
import java.util.List;

/** Injects a {@link FaultMix}: some faults at random times, others just after a core's decision. */
public final class FaultInjector implements Observer {
  /** Keeps the number of processes within the pool of addresses. */
  private static final int MAX_PROCESS_COUNT = 24;

  private static final long MAX_LEADER_WAIT = 1_500 * MILLISECOND;

  private final Group group;
  private final FaultMix mix;
  private final InitCommand init;
  private final FaultContext context;
  private final SeededRandom random;
  private final Supervisor supervisor;
  private final ProcessFaults processFaults;
  private final NetworkFaults networkFaults;
  private final VolumeFaults volumeFaults;
  private final SlownessFaults slownessFaults;
  private final OperatorFaults operatorFaults;
  private final CompoundFaults compoundFaults;
  private int remainingTimedCount;
  private int remainingAimedCount;
  private long sessionCount;

  public FaultInjector(Group group, FaultMix mix, InitCommand init) {
    this.group = group;
    this.mix = mix;
    this.init = init;
    this.context = new FaultContext(group, mix);
    this.random = context.getRandom();
    this.supervisor = new Supervisor(context);
    this.processFaults = new ProcessFaults(context, supervisor);
    this.networkFaults = new NetworkFaults(context);
    this.slownessFaults = new SlownessFaults(context, processFaults);
    this.volumeFaults = new VolumeFaults(context, supervisor, processFaults, networkFaults);
    this.compoundFaults = new CompoundFaults(context, supervisor, processFaults, networkFaults);
    this.operatorFaults = new OperatorFaults(context, supervisor, processFaults);
  }

  /** Runs the simulation until the mix's faults have struck, and ends those still in effect. */
  public void run() {
    start();
    while (hasTimedFaults()) {
      runUntilNextFault();
    }
    group.environment().loop().runFor(context.drawDuration());
    stop();
  }

  public void start() {
    group.cluster().addObserver(supervisor);
    group.cluster().addObserver(this);
    group.checkers().committedLog().addListener(operatorFaults);
    group.cluster().getNetwork().setQuality(mix.linkQuality());
    remainingTimedCount = mix.faultCount();
    remainingAimedCount = mix.faultCount();
    group.cluster().listProcesses().forEach(volumeFaults::takeSnapshot);
  }

  public boolean hasTimedFaults() {
    return remainingTimedCount > 0;
  }

  public void runUntilNextFault() {
    remainingTimedCount--;
    group.environment().loop().runFor(random.drawExponential(mix.meanInterval()));
    if (random.drawChance(mix.waitForLeaderProbability())) {
      waitForLeader();
    }
    volumeFaults.takeSnapshot(drawProcess());
    injectFault(drawTarget(0.25));
  }

  /** Injects a fault within the next milliseconds, mostly at a leader. */
  public void aimFault() {
    if (remainingAimedCount-- > 0) {
      context.scheduleFault(
          random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND),
          () -> injectFault(drawTarget(0.8)));
    }
  }

  /** Ends the faults that are still in effect. */
  public void stop() {
    group.environment().trace().recordDecision("fault", () -> "faults stop");
    context.deactivate();
    operatorFaults.startAwaitedMembers();
    supervisor.removeLockWaiters();
    group.cluster().getNetwork().setQuality(LinkQuality.RELIABLE);
  }

  /** Without this, a dense mix keeps the group down, where it has nothing to lose. */
  private void waitForLeader() {
    if (group.cluster().listServingCores().isEmpty()) {
      long servingCount = sessionCount;
      group.environment().loop().runUntil(() -> sessionCount > servingCount, MAX_LEADER_WAIT);
      group.environment().loop().runFor(random.drawLogUniform(MILLISECOND, 100 * MILLISECOND));
    }
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    sessionCount++;
  }

  @Override
  public void onReplicaEvent(CoreHost core, ReplicaEvent event) {
    boolean fetchesImage =
        event.kind() == ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED
            || event.kind() == ReplicaEvent.Kind.LOG_COPY_STARTED;
    if (fetchesImage && random.drawChance(mix.triggerProbability() / 2)) {
      context.scheduleFault(0, () -> processFaults.crashAtDiskOperation(core.getProcess()));
    }
    if (remainingAimedCount <= 0
        || !mix.triggers().contains(event.kind())
        || !random.drawChance(mix.triggerProbability())) {
      return;
    }
    remainingAimedCount--;
    context.scheduleFault(0, () -> volumeFaults.takeSnapshot(drawProcess()));
    context.scheduleFault(
        random.drawLogUniform(10 * MICROSECOND, 20 * MILLISECOND),
        () -> injectFault(chooseAimedTarget(core, event)));
  }

  /** Returns the deciding process, that of the member which the decision is about, or any. */
  private ReplicaProcess chooseAimedTarget(CoreHost core, ReplicaEvent event) {
    return switch (random.nextInt(4)) {
      case 0, 1 -> core.getProcess();
      case 2 ->
          group.scheduler().listMembers().stream()
              .filter(member -> member.name().equals(event.member()))
              .map(group.scheduler()::getProcess)
              .findFirst()
              .orElse(core.getProcess());
      default -> drawProcess();
    };
  }

  private ReplicaProcess drawTarget(double leaderProbability) {
    List<CoreHost> leaders = group.cluster().listServingCores();
    return !leaders.isEmpty() && random.drawChance(leaderProbability)
        ? random.drawElement(leaders).getProcess()
        : drawProcess();
  }

  /** Draws a member's latest process, which may be down, or sometimes a zombie. */
  private ReplicaProcess drawProcess() {
    List<ReplicaProcess> running = group.cluster().listProcesses();
    return !running.isEmpty() && random.drawChance(0.2)
        ? random.drawElement(running)
        : group.scheduler().getProcess(context.drawMember());
  }

  private void injectFault(ReplicaProcess target) {
    if (!group.scheduler().isMember(target.getMember())
        || group.cluster().listProcesses().size() >= MAX_PROCESS_COUNT) {
      return;
    }
    FaultKind kind = random.drawElement(mix.weightedKinds());
    group.environment().trace().recordDecision("fault", () -> kind + " at " + target);
    if (applyFault(kind, target)) {
      group.environment().counters().increment(kind);
    }
  }

  /** Returns false if the fault bound, or the state of the target, ruled the fault out. */
  private boolean applyFault(FaultKind kind, ReplicaProcess target) {
    Member member = target.getMember();
    return switch (kind) {
      case WIPE -> volumeFaults.wipe(member);
      case ROLL_BACK -> volumeFaults.rollBack(member);
      case CLONE -> volumeFaults.startClone(member);
      case DUPLICATE_PROCESS -> volumeFaults.startDuplicateProcess(member);
      case SWAP_VOLUMES -> volumeFaults.swapVolumes(member, context.drawMember());
      case SWAP_WITH_OTHER_GROUP -> volumeFaults.swapWithOtherGroup(member);
      case FOREIGN_VOLUME -> volumeFaults.attachForeignVolume(member, context.drawMember());
      case BIT_FLIP -> volumeFaults.flipBit(target);
      case DECLARE_LOST -> operatorFaults.declareLost(member);
      case REPLACE_MEMBER -> operatorFaults.replaceMember(member);
      default -> {
        applyUnconditionalFault(kind, target);
        yield true;
      }
    };
  }

  /** Applies a fault that always has an effect. */
  private void applyUnconditionalFault(FaultKind kind, ReplicaProcess target) {
    Member member = target.getMember();
    switch (kind) {
      case KILL -> target.crash(ExitCause.KILLED);
      case GRACEFUL_STOP -> processFaults.stopGracefully(target);
      case POWER_LOSS -> target.crash(ExitCause.POWER_LOSS);
      case POWER_CUT -> processFaults.cutPower();
      case CRASH_AT_DISK_OPERATION -> processFaults.crashAtDiskOperation(target);
      case CRASH_AT_START -> processFaults.crashAtStart(member);
      case LONG_OUTAGE -> processFaults.keepDown(member);
      case PAUSE -> processFaults.pause(target, context.drawDuration(), false);
      case SUSPEND -> processFaults.pause(target, context.drawDuration(), true);
      case CLOCK_JUMP -> target.advanceClock(10 * context.drawDuration());
      case ADDRESS_CHANGE -> processFaults.changeAddress(member);
      case START_ON_LOCKED_VOLUME -> processFaults.startOnLockedVolume(member);
      case FAILED_FSYNC -> volumeFaults.failSync(target);
      case SMALL_DISK -> volumeFaults.shrinkDisk(target);
      case FULL_DISK -> volumeFaults.fillDisk(target);
      case HUNG_DISK -> volumeFaults.hangDisk(target);
      case SLOW_DISK -> slownessFaults.slowDisk(target);
      case SLOW_LINKS -> slownessFaults.slowLinks(target);
      case CPU_QUOTA -> slownessFaults.throttleCpu(target);
      case ISOLATE -> networkFaults.isolate(target);
      case PARTITION -> networkFaults.isolateWithOthers(target, context.drawDuration());
      case ONE_WAY_PARTITION -> networkFaults.cutOneWay(target);
      case CUT_LINK -> networkFaults.cutLink(target, drawProcess());
      case RESET_CONNECTIONS -> group.cluster().getNetwork().resetConnections(target.getAddress());
      case DEGRADE_LINKS -> networkFaults.degradeLinks();
      case HEAL_LINKS -> networkFaults.healLinks();
      case DROP_ENTRIES ->
          networkFaults.dropEntriesTo(context.drawMembers(), context.drawDuration());
      case DROP_MESSAGE_TYPE -> networkFaults.dropMessageType(context.drawMembers());
      case ROLL_BACK_BARE_QUORUM -> compoundFaults.rollBackBareQuorum(member, false);
      case SWAP_AND_ROLL_BACK_BARE_QUORUM -> compoundFaults.rollBackBareQuorum(member, true);
      case SPLIT_WITH_CLONES -> compoundFaults.splitWithClones(member);
      case SILENCE_MINORITY_AND_FAIL_ANOTHER ->
          compoundFaults.silenceMinorityAndFailAnother(member);
      case RESHUFFLE -> compoundFaults.reshuffle();
      case TRANSFER_LEADERSHIP ->
          group.operator().transferLeadership(random.nextBoolean() ? member : null);
      case FORCE_RECOVER -> compoundFaults.wipeMajorityAndForce();
      case RERUN_INIT -> init.start();
      default -> throw new IllegalArgumentException("fault kind is conditional: " + kind);
    }
  }
}
