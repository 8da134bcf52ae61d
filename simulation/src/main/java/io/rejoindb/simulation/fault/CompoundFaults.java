package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.control.GroupRebuilder;
import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sequences of faults that use the whole fault bound at once. Independent faults rarely line up so
 * that a write is on a bare quorum, most of that quorum forgets it, and the rest stays away.
 */
final class CompoundFaults {
  private static final long WRITE_TIME = 25 * MILLISECOND;

  private final FaultContext context;
  private final Supervisor supervisor;
  private final ProcessFaults processFaults;
  private final NetworkFaults networkFaults;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SeededRandom random;

  CompoundFaults(
      FaultContext context,
      Supervisor supervisor,
      ProcessFaults processFaults,
      NetworkFaults networkFaults) {
    this.context = context;
    this.supervisor = supervisor;
    this.processFaults = processFaults;
    this.networkFaults = networkFaults;
    this.cluster = context.getGroup().cluster();
    this.scheduler = context.getGroup().scheduler();
    this.random = context.getRandom();
  }

  /**
   * Copies some volumes and lets the group go on without some other members. Then cuts the power,
   * and starts the copies with the members that were left out.
   *
   * @param swapsVolumes whether the rest of the quorum starts on wrong volumes, instead of late
   */
  void rollBackBareQuorum(Member first, boolean swapsVolumes) {
    Map<Member, SimulatedVolume> copies = copyVolumes(first);
    List<Member> leftOut = drawMinority(copies.keySet().stream().toList());
    long duration = drawPhaseDuration();
    if (random.nextBoolean()) {
      networkFaults.dropEntriesTo(leftOut, duration + WRITE_TIME);
    } else {
      networkFaults.separateProcesses(listProcesses(leftOut), duration + WRITE_TIME);
    }
    context.scheduleFault(duration, this::submitWrites);
    context.scheduleFault(
        duration + WRITE_TIME, () -> restartOnCopies(copies, leftOut, swapsVolumes));
  }

  private void restartOnCopies(
      Map<Member, SimulatedVolume> copies, List<Member> leftOut, boolean swapsVolumes) {
    networkFaults.healLinks();
    List<ReplicaProcess> swapped = new ArrayList<>();
    for (Member member : scheduler.listMembers()) {
      SimulatedVolume copy = copies.get(member);
      scheduler.getProcess(member).crash(processFaults.drawCrashCause());
      if (copy != null && context.permitsDamage(member)) {
        supervisor.start(member, copy);
      } else if (leftOut.contains(member) || random.drawChance(member.isWitness() ? 0.7 : 0.2)) {
        supervisor.ensureRunning(member);
      } else if (!member.isWitness() && random.drawChance(0.3) && context.permitsDamage(member)) {
        supervisor.start(member, cluster.createVolume());
      } else if (swapsVolumes
          && member.equals(scheduler.getProcess(member).getVolume().getOwner())) {
        swapped.add(scheduler.getProcess(member));
      } else {
        supervisor.suspendRestarts(member, context.drawLongDuration());
      }
    }
    if (!swapped.isEmpty()) {
      rotateVolumes(swapped);
    }
  }

  /** Restarts each process on the volume of the next. The cycle may include another group. */
  private void rotateVolumes(List<ReplicaProcess> processes) {
    SimulatedVolume volume = processes.getFirst().getVolume();
    if (processes.size() == 1 || random.nextBoolean()) {
      supervisor.startInOtherGroup(volume);
      volume = cluster.createVolumeOfOtherGroup();
    }
    for (ReplicaProcess process : processes.reversed()) {
      supervisor.start(process.getMember(), volume);
      volume = process.getVolume();
    }
  }

  /**
   * Starts clones on one side of a partition, and leaves their originals on the other. Later the
   * other members change sides.
   */
  void splitWithClones(Member first) {
    List<ReplicaProcess> zombies = new ArrayList<>();
    List<Member> cloned = new ArrayList<>();
    copyVolumes(first)
        .forEach((member, copy) -> {
          zombies.add(scheduler.getProcess(member));
          cloned.add(member);
          supervisor.start(member, copy);
        });
    for (Member member : scheduler.listMembers()) {
      if (!cloned.contains(member) && random.drawChance(0.4)) {
        processFaults.restartAtOnce(member);
      }
    }
    long duration = drawPhaseDuration();
    separateZombies(zombies, random.nextBoolean() ? List.of() : drawMinority(cloned), duration);
    List<Member> laterCompanions = drawMinority(cloned);
    if (random.nextBoolean()) {
      networkFaults.dropEntriesTo(laterCompanions, duration);
    }
    context.scheduleFault(
        duration,
        () -> {
          networkFaults.healLinks();
          separateZombies(zombies, laterCompanions, context.drawLongDuration());
        });
  }

  /** Restarts a random share of the members, keeps some others down, and redraws the partition. */
  void reshuffle() {
    networkFaults.healLinks();
    double restartShare = random.nextDouble();
    for (Member member : scheduler.listMembers()) {
      if (random.drawChance(0.15)) {
        processFaults.keepDown(member);
      } else if (random.drawChance(restartShare)) {
        processFaults.restartAtOnce(member);
      }
    }
    switch (random.nextInt(3)) {
      case 0 -> networkFaults.dropEntriesTo(context.drawMembers(), drawPhaseDuration());
      case 1 ->
          networkFaults.separateProcesses(
              listProcesses(drawMinority(List.of())), drawPhaseDuration());
      default -> {}
    }
  }

  /**
   * Wipes a majority, or nobody, and runs {@code force-recover} several times at random. Sometimes
   * an abandoned run precedes that, and sometimes one follows.
   */
  void wipeMajorityAndForce() {
    if (random.drawChance(0.2)) {
      rebuildRepeatedly();
    } else if (random.drawChance(0.3)) {
      abandonForcedRecovery(
          () -> context.scheduleFault(context.drawLongDuration(), this::forceRecoveryRepeatedly));
    } else {
      forceRecoveryRepeatedly();
    }
  }

  /**
   * Detaches the volumes of a majority or of all members, and runs the steps of {@code
   * force-recover --empty} at random members. The volumes often return, before or after it has
   * finished.
   */
  private void rebuildRepeatedly() {
    Map<Member, SimulatedVolume> detached =
        random.drawChance(0.7) ? wipeMembers(List.of()) : wipeMajority();
    GroupRebuilder rebuilder = new GroupRebuilder(context.getGroup());
    Member recipient = random.drawElement(scheduler.listDataMembers());
    for (int count = 0; count < 10; count++) {
      Member target =
          random.drawChance(0.8) ? recipient : random.drawElement(scheduler.listDataMembers());
      context.scheduleFault(
          drawPhaseDuration(),
          () -> {
            rebuilder.requestBaseLog(target);
            context.getGroup().operator().forceRecover();
          });
    }
    if (random.nextBoolean()) {
      context.scheduleFault(drawPhaseDuration(), () -> returnToVolumes(detached));
    }
  }

  private void forceRecoveryRepeatedly() {
    wipeMajority();
    for (int i = 0; i < 3; i++) {
      context.scheduleFault(drawPhaseDuration(), context.getGroup().operator()::forceRecover);
    }
    if (random.drawChance(0.3)) {
      context.scheduleFault(context.drawLongDuration(), () -> abandonForcedRecovery(() -> {}));
    }
  }

  /** Runs {@code force-recover} once, and goes back to the earlier volumes. */
  private void abandonForcedRecovery(Runnable onAbandoned) {
    Map<Member, SimulatedVolume> detached = wipeMajority();
    context.scheduleFault(
        drawPhaseDuration(),
        () -> {
          context.getGroup().operator().forceRecover();
          context.scheduleFault(
              random.drawLogUniform(MILLISECOND, 500 * MILLISECOND),
              () -> {
                if (random.drawChance(0.3)) {
                  returnToVolumesInTurn(detached);
                } else {
                  returnToVolumes(detached);
                }
                onAbandoned.run();
              });
        });
  }

  /** Restarts a majority, or nobody, on empty volumes, and returns their earlier ones. */
  private Map<Member, SimulatedVolume> wipeMajority() {
    return wipeMembers(random.drawChance(0.8) ? drawMinority(List.of()) : scheduler.listMembers());
  }

  private Map<Member, SimulatedVolume> wipeMembers(List<Member> spared) {
    Map<Member, SimulatedVolume> detached = new LinkedHashMap<>();
    for (Member member : scheduler.listMembers()) {
      if (!spared.contains(member)) {
        detached.put(member, scheduler.getProcess(member).getVolume());
        scheduler.getProcess(member).crash(processFaults.drawCrashCause());
        supervisor.start(member, cluster.createVolume());
      }
    }
    return detached;
  }

  /** Restarts the members that have one of {@code volumes} on it, and most others on their own. */
  private void returnToVolumes(Map<Member, SimulatedVolume> volumes) {
    cluster.recordPublishedWatermarks();
    for (Member member : scheduler.listMembers()) {
      SimulatedVolume volume = volumes.get(member);
      if (volume != null) {
        scheduler.getProcess(member).crash(processFaults.drawCrashCause());
        supervisor.start(member, volume);
      } else if (random.drawChance(0.7)) {
        processFaults.restartAtOnce(member);
      }
    }
  }

  private void separateZombies(List<ReplicaProcess> zombies, List<Member> others, long duration) {
    List<ReplicaProcess> side = new ArrayList<>(zombies);
    side.addAll(listProcesses(others));
    networkFaults.separateProcesses(side, duration);
  }

  /**
   * Copies the volumes of {@code first} and of as many others as the bound permits. An untrusted
   * witness does not count.
   */
  private Map<Member, SimulatedVolume> copyVolumes(Member first) {
    List<Member> candidates = shuffleMembers();
    candidates.remove(first);
    candidates.addFirst(first);
    List<Member> chosen = new ArrayList<>();
    Map<Member, SimulatedVolume> copies = new LinkedHashMap<>();
    for (Member member : candidates) {
      chosen.add(member);
      if (copies.size() < getMinoritySize()
          && context.permitsDamage(chosen.toArray(Member[]::new))) {
        copies.put(member, cluster.copyVolume(scheduler.getProcess(member).getVolume()));
      } else {
        chosen.removeLast();
      }
    }
    for (Member member : candidates) {
      if (member.isWitness()
          && !cluster.getSettings().timing().trustsWitness()
          && random.nextBoolean()) {
        copies.computeIfAbsent(
            member, _ -> cluster.copyVolume(scheduler.getProcess(member).getVolume()));
      }
    }
    return copies;
  }

  /** Draws as many members as the group can do without, none of them in {@code excluded}. */
  private List<Member> drawMinority(List<Member> excluded) {
    return shuffleMembers().stream()
        .filter(member -> !excluded.contains(member))
        .limit(getMinoritySize())
        .toList();
  }

  private List<Member> shuffleMembers() {
    List<Member> members = new ArrayList<>(scheduler.listMembers());
    Collections.shuffle(members, random);
    return members;
  }

  private int getMinoritySize() {
    return scheduler.listDataMembers().size() / 2;
  }

  private long drawPhaseDuration() {
    return random.drawChance(0.6)
        ? random.drawLogUniform(5 * MILLISECOND, 800 * MILLISECOND)
        : context.drawLongDuration() / 2;
  }

  private List<ReplicaProcess> listProcesses(List<Member> members) {
    return members.stream().map(scheduler::getProcess).toList();
  }

  private void submitWrites() {
    for (CoreHost core : cluster.listServingCores()) {
      ServingSession session = core.getSession();
      if (session != null) {
        cluster.submitWrite(core, session, 0);
      }
    }
  }

  /**
   * Cuts off a minority for a little over the witness delay. Around its return, {@code other} stays
   * down, restarts or is cloned.
   */
  void silenceMinorityAndFailAnother(Member other) {
    networkFaults.healLinks();
    Timing timing = cluster.getSettings().timing();
    long duration =
        timing.electionTimeout() + timing.witnessDelay() + random.nextLong(300 * MILLISECOND);
    networkFaults.separateProcesses(
        listProcesses(drawMinority(List.of(other))), duration + random.nextLong(100 * MILLISECOND));
    context.scheduleFault(
        duration,
        () -> {
          switch (random.nextInt(3)) {
            case 0 -> processFaults.keepDown(other);
            case 1 -> processFaults.restartAtOnce(other);
            default -> splitWithClones(other);
          }
        });
  }

  private void returnToVolumesInTurn(Map<Member, SimulatedVolume> volumes) {
    volumes.forEach((member, volume) ->
        context.scheduleFault(
            drawPhaseDuration(),
            () -> {
              if (scheduler.isMember(member)) {
                scheduler.getProcess(member).crash(processFaults.drawCrashCause());
                supervisor.start(member, volume);
              }
            }));
  }
}
