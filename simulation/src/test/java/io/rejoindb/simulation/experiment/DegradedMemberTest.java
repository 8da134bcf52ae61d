package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.LinkQuality;
import io.rejoindb.simulation.network.Links;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {0, 1, 2})
class DegradedMemberTest {
  private static final long MAX_STEADY_LATENCY = 15 * MILLISECOND;

  enum Fault {
    DELAY("its round trips take"),
    LOSS("its connections lose 5%"),
    SLOW_SYNCS("its syncs take"),
    CPU_QUOTA(" ms"),
    HIDDEN_CPU_QUOTA("its round trips take");

    final String reason;

    Fault(String reason) {
      this.reason = reason;
    }
  }

  private final LoadedGroup group;

  DegradedMemberTest(int seed) {
    group = new LoadedGroup(seed);
  }

  @ParameterizedTest
  @EnumSource
  void degradedLeaderIsReplacedOnceWithinFiveSeconds(Fault fault) {
    injectFault(fault, "A");

    assertThat(countElectionsFor(5 * SECOND)).isPositive();
    assertThat(group.getLeaderName()).isNotEqualTo("A");
    assertOnlyDegradedMember("A", fault);
  }

  @ParameterizedTest
  @EnumSource
  void degradedStandbyIsReplacedAndDelaysNothing(Fault fault) {
    String standby = group.getStandbyName();
    injectFault(fault, standby);

    assertThat(countElectionsFor(5 * SECOND)).isZero();
    assertOnlyDegradedMember(standby, fault);
  }

  @ParameterizedTest
  @EnumSource(names = {"DELAY", "LOSS", "SLOW_SYNCS", "CPU_QUOTA"})
  void leaderStaysIfAllMembersAreSlow(Fault fault) {
    HealthyGroup.splitNames("ABCDEW").forEach(name -> injectFault(fault, name));

    assertThat(countElectionsFor(30 * SECOND)).isZero();
  }

  @Test
  void leaderStaysIfTheOthersWaitForACpuToo() {
    setCpuWaitRatio("ABCDE", 10);
    group.loop.runFor(3 * SECOND); // Every member gets a ping from each other.
    injectFault(Fault.DELAY, "A");

    assertThat(countElectionsFor(10 * SECOND)).isZero();
    setCpuWaitRatio("BCDE", 0.5);
    assertThat(countElectionsFor(5 * SECOND)).isOne();
  }

  @Test
  void pausesOnSaturatedMachinesChangeNeitherLeaderNorStandby() {
    setCpuWaitRatio("ABCDE", 10);
    long namingCount = group.countEvents(ReplicaEvent.Kind.STANDBY_NAMED);

    group.pauseMembers(group.getStandbyName(), 600 * MILLISECOND);
    assertThat(group.countEvents(ReplicaEvent.Kind.STANDBY_NAMED)).isEqualTo(namingCount);
    assertThat(group.countElections(() -> group.pauseMembers("A", 600 * MILLISECOND))).isZero();
    assertThat(group.countElections(() -> group.pauseMembers("A", 2 * SECOND))).isPositive();
  }

  @Test
  void standbyReplacesADegradedLeaderThatCannotHandOver() {
    group
        .cluster
        .getNetwork()
        .addDropFilter((_, _, message) -> message instanceof Message.TimeoutNow);
    injectFault(Fault.DELAY, "A");
    group.loop.runFor(5 * SECOND);

    assertThat(group.getLeaderName()).isNotEqualTo("A");
  }

  @Test
  void groupWhoseLoadSlowsEveryLeaderChangesItOnce() {
    assertThat(group.countElections(() -> slowEveryLeader(90 * SECOND))).isOne();
  }

  @Test
  void repeatedLoadPeaksChangeTheLeaderOnce() {
    assertThat(
            group.countElections(() -> {
              for (int i = 0; i < 6; i++) {
                slowEveryLeader(6 * SECOND);
                group.loop.runFor(12 * SECOND);
              }
            }))
        .isOne();
  }

  @Test
  void briefFaultsSoonStopMovingTheLeader() {
    Links links = group.cluster.getNetwork().getLinks();
    assertThat(
            group.countElections(() -> {
              for (int i = 0; i < 6; i++) {
                Address address = group.getProcess(group.getLeaderName()).getAddress();
                links.setSendDelay(address, 25 * MILLISECOND);
                group.loop.runFor(6 * SECOND);
                links.setSendDelay(address, 0);
                group.loop.runFor(12 * SECOND);
              }
            }))
        .isEqualTo(2);
  }

  @Test
  void secondDegradedLeaderIsReplacedToo() {
    injectFault(Fault.DELAY, "A");
    group.loop.runFor(15 * SECOND);
    String successor = group.getLeaderName();
    injectFault(Fault.DELAY, successor);
    group.loop.runFor(5 * SECOND);

    assertThat(group.getLeaderName()).isNotIn("A", successor);
  }

  @Test
  void newLeaderMayBeSlightlySlowOnlyWhileItWarmsUp() {
    String successor = group.getStandbyName();
    group.script.transferLeadership(successor);
    group
        .cluster
        .getNetwork()
        .getLinks()
        .setSendDelay(group.getProcess(successor).getAddress(), 9 * MILLISECOND);

    assertThat(countElectionsFor(9 * SECOND)).isZero();
    assertThat(countElectionsFor(5 * SECOND)).isOne();
  }

  @Test
  void slightlySlowStandbyIsReplacedOnlyIfThatLasts() {
    String standby = group.getStandbyName();
    group
        .cluster
        .getNetwork()
        .getLinks()
        .setSendDelay(group.getProcess(standby).getAddress(), 3 * MILLISECOND);

    group.loop.runFor(6 * SECOND);
    assertThat(group.getStandbyName()).isEqualTo(standby);

    assertThat(countElectionsFor(10 * SECOND)).isZero();
    assertThat(group.getStandbyName()).isNotEqualTo(standby);
  }

  @Test
  void pingsAreSparseWhileLatenciesAreConstant() {
    assertPingsAreSparse();

    injectFault(Fault.DELAY, "B");
    group.loop.runFor(5 * SECOND);

    assertPingsAreSparse();
  }

  /** One message in fifty is late, and each machine is paused for about 5% of the time. */
  @Test
  void leaderStaysOnNoisyMachines() {
    group
        .cluster
        .getNetwork()
        .setQuality(new LinkQuality(1_600 * MICROSECOND, 0, 0, 0.02, 8 * MILLISECOND));
    group.script.listProcesses("ABCDEW").forEach(this::schedulePauses);
    String standby = group.getStandbyName();

    assertThat(countElectionsFor(120 * SECOND)).isZero();
    assertThat(group.getStandbyName()).isEqualTo(standby);
  }

  private void assertPingsAreSparse() {
    AtomicInteger pingCount = new AtomicInteger();
    group
        .cluster
        .getNetwork()
        .addDropFilter((_, _, message) -> {
          if (message instanceof Message.Ping) {
            pingCount.incrementAndGet();
          }
          return false;
        });
    group.loop.runFor(10 * SECOND);

    assertThat(pingCount.get() / HealthyGroup.DATA_MEMBER_COUNT).isBetween(25, 45);
  }

  private void schedulePauses(ReplicaProcess process) {
    SeededRandom random = group.cluster.getEnvironment().random();
    long duration =
        random.drawChance(0.002)
            ? random.nextLong(100 * MILLISECOND)
            : random.nextLong(6 * MILLISECOND);
    process.pause();
    group.loop.schedule(duration, process::resume);
    group.loop.schedule(
        duration + MILLISECOND + random.drawExponential(60 * MILLISECOND),
        () -> schedulePauses(process));
  }

  private void slowEveryLeader(long duration) {
    Links links = group.cluster.getNetwork().getLinks();
    for (long endTime = group.loop.getTime() + duration; group.loop.getTime() < endTime; ) {
      Address address = group.getProcess(group.getLeaderName()).getAddress();
      links.setSendDelay(address, 25 * MILLISECOND);
      group.loop.runFor(100 * MILLISECOND);
      links.setSendDelay(address, 0);
    }
  }

  private void assertOnlyDegradedMember(String name, Fault fault) {
    assertThat(
            group.countElections(() ->
                assertThat(group.measureMaxLatency(12 * SECOND)).isLessThan(MAX_STEADY_LATENCY)))
        .isZero();
    assertThat(group.getStandbyName()).isNotEqualTo(name);
    assertThat(group.getCore(group.getLeaderName()).getStatus().health())
        .hasSize(HealthyGroup.DATA_MEMBER_COUNT)
        .filteredOn(member -> member.degradedReason() != null)
        .singleElement()
        .satisfies(member -> {
          assertThat(member.peer().name().value()).isEqualTo(name);
          assertThat(member.degradedReason()).contains(fault.reason);
        });
  }

  private void setCpuWaitRatio(String names, double ratio) {
    HealthyGroup.splitNames(names).forEach(name -> group.getProcess(name).setCpuWaitRatio(ratio));
  }

  private long countElectionsFor(long duration) {
    return group.countElections(() -> group.loop.runFor(duration));
  }

  private void injectFault(Fault fault, String name) {
    ReplicaProcess process = group.getProcess(name);
    Links links = group.cluster.getNetwork().getLinks();
    switch (fault) {
      case DELAY -> links.setSendDelay(process.getAddress(), 25 * MILLISECOND);
      case LOSS -> links.setLossRate(process.getAddress(), 0.05);
      case SLOW_SYNCS -> process.setSyncDelay(100 * MILLISECOND);
      case CPU_QUOTA, HIDDEN_CPU_QUOTA ->
          process.throttle(0.1, fault == Fault.HIDDEN_CPU_QUOTA, () -> true);
    }
  }
}
