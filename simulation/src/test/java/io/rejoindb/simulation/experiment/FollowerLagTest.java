package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A group of five and a witness, led by A. Sizes and rates are 1/1024 of the defaults. */
class FollowerLagTest {
  private static final int MAX_LAG_BYTE_COUNT = 64 << 10;
  private static final int MIN_BYTES_PER_SECOND = MAX_LAG_BYTE_COUNT / 8;
  private static final int PADDING_BYTE_COUNT = 1 << 10;
  private static final int MAX_LAG_ENTRY_COUNT = MAX_LAG_BYTE_COUNT / PADDING_BYTE_COUNT;
  private static final int CONCURRENCY = 2;

  private final HealthyGroup healthy =
      HealthyGroup.create(0, 1, Timing.DEFAULT.withMaxLag(MAX_LAG_BYTE_COUNT), MILLISECOND);
  private final Cluster cluster = healthy.group().cluster();
  private final EventLoop loop = healthy.group().environment().loop();
  private final CoreHost leader = cluster.listServingCores().getFirst();
  private final Deque<ClientRequest> pendingWrites = new ArrayDeque<>();

  @Test
  void boundsLagOfSlowVotersAndWritesAtTheirRate() {
    limitBandwidth("D", 100 << 10);
    limitBandwidth("E", 50 << 10);
    runSaturatingLoad(SECOND);

    for (int second = 0; second < 10; second++) {
      assertThat(runSaturatingLoad(SECOND)).isBetween(38, 50);
      assertThat(getMaxLagEntryCount()).isLessThan(MAX_LAG_ENTRY_COUNT + 4);
    }
    assertThat(
            healthy
                .group()
                .environment()
                .counters()
                .getCount(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED))
        .isZero();
  }

  @Test
  void reducesLagOfResumedVoter() {
    limitBandwidth("E", 200 << 10);
    pauseUnderLoad("E");

    assertThat(runSaturatingLoad(15 * SECOND)).isGreaterThan(15 * 120);
    assertThat(getMaxLagEntryCount()).isLessThan(MAX_LAG_ENTRY_COUNT + 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {MIN_BYTES_PER_SECOND * 3 / 4, 100 << 10})
  void promotesSlowLearnerUnderLoadBelowItsRate(int bytesPerSecond) {
    restartBehindBacklog(bytesPerSecond);
    for (long end = loop.getTime() + 90 * SECOND; loop.getTime() < end && !areAllVoters(); ) {
      submitWrite();
      loop.runFor(2 * SECOND * PADDING_BYTE_COUNT / bytesPerSecond);
    }
    assertThat(areAllVoters()).isTrue();
  }

  @Test
  void promotesLearnerUnderLoadAboveItsRate() {
    assertLearnerIsPromotedUnderLoad(100 << 10);
  }

  @Test
  @ExpectedToFail(
      value = "Commits are not delayed for a follower below the minimum rate",
      withExceptions = AssertionError.class)
  void promotesLearnerBelowMinimumRate() {
    assertLearnerIsPromotedUnderLoad(MIN_BYTES_PER_SECOND * 3 / 4);
  }

  @Test
  void promotesLearnerOnASlowLinkOnceItHasFallenBehindForLong() {
    restartBehindBacklog(4 * MIN_BYTES_PER_SECOND);
    // One client writes 5/4 of what the link carries, unless its writes are delayed.
    long writeInterval = SECOND * PADDING_BYTE_COUNT / (5 * MIN_BYTES_PER_SECOND);
    for (long end = loop.getTime() + 150 * SECOND; loop.getTime() < end && !areAllVoters(); ) {
      ClientRequest write = submitWrite();
      loop.runFor(writeInterval);
      assertThat(loop.runUntil(() -> isAcknowledged(write), SECOND)).isTrue();
    }
    assertThat(areAllVoters()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * MIN_BYTES_PER_SECOND, 4 * MIN_BYTES_PER_SECOND})
  void keepsWriteLatencyWhileALearnerCopiesTheLog(int bytesPerSecond) {
    int steadyWriteCount = runSaturatingLoad(SECOND / 8) * 8;
    restartBehindBacklog(bytesPerSecond);
    loop.runFor(SECOND);
    // In a closed loop, the mean latency is inversely proportional to the number of writes.
    for (int second = 0; second < 3; second++) {
      assertThat(runSaturatingLoad(SECOND)).isGreaterThan(steadyWriteCount * 3 / 4);
    }
  }

  @Test
  void promotesSlowLearnersOfAGroupThatHasLostItsSpareVoter() {
    healthy.script().cutPower("D");
    restartBehindBacklog(100 << 10);
    healthy.script().restart("D");
    limitBandwidth("D", 200 << 10);

    runSaturatingLoad(30 * SECOND);

    assertThat(areAllVoters()).isTrue();
  }

  @Test
  void learnerCopiesMostOfItsBacklogFromAFollower() {
    Map<String, Integer> entryCounts = new HashMap<>();
    cluster
        .getNetwork()
        .addDropFilter((sender, recipient, message) -> {
          List<LogEntry> entries =
              switch (message) {
                case Message.Append append -> append.entries();
                case Message.LogResponse response -> response.entries();
                default -> List.of();
              };
          if (recipient.name().value().equals("E")) {
            entryCounts.merge(sender.name().value(), entries.size(), Integer::sum);
          }
          return false;
        });
    restartBehindBacklog(0);
    entryCounts.clear();
    assertThat(loop.runUntil(this::areAllVoters, 2 * SECOND)).isTrue();
    int totalCount = entryCounts.values().stream().mapToInt(Integer::intValue).sum();
    assertThat(entryCounts.get("A")).isLessThan(totalCount / 4);
  }

  @Test
  void leaderSendsTheBacklogIfNoFollowerDoes() {
    List<Message> dropped = new ArrayList<>();
    cluster
        .getNetwork()
        .addDropFilter(
            (_, _, message) -> message instanceof Message.LogResponse && dropped.add(message));
    restartBehindBacklog(0);
    assertThat(loop.runUntil(this::areAllVoters, 2 * SECOND)).isTrue();
    assertThat(dropped).hasSize(1);
  }

  @Test
  void ignoresWitnessWithSlowDisk() {
    int healthyWriteCount = runSaturatingLoad(SECOND);
    healthy.script().listProcesses("W").getFirst().setDiskHung(true);

    assertThat(runSaturatingLoad(SECOND)).isGreaterThan(healthyWriteCount * 9 / 10);
  }

  @Test
  void ignoresVoterBelowMinimumRate() {
    int healthyWriteCount = runSaturatingLoad(SECOND);
    limitBandwidth("E", MIN_BYTES_PER_SECOND * 3 / 4);
    assertThat(runSaturatingLoad(2 * SECOND)).isGreaterThan(MAX_LAG_ENTRY_COUNT);

    assertThat(runSaturatingLoad(6 * SECOND)).isGreaterThan(6 * healthyWriteCount * 3 / 4);
  }

  @Test
  void stopsWaitingForSlowVoterThatPauses() {
    int healthyWriteCount = runSaturatingLoad(SECOND);
    limitBandwidth("E", 50 << 10);
    runSaturatingLoad(3 * SECOND);
    healthy.script().listProcesses("E").forEach(ReplicaProcess::pause);

    assertThat(runSaturatingLoad(Timing.DEFAULT.electionTimeout())).isPositive();
    assertThat(runSaturatingLoad(SECOND)).isGreaterThan(healthyWriteCount * 3 / 4);
  }

  @Test
  void doesNotDelayLightLoadWhileVoterExceedsMaxLag() {
    limitBandwidth("E", 2 * MIN_BYTES_PER_SECOND);
    pauseUnderLoad("E");
    runSaturatingLoad(3 * SECOND);
    loop.runFor(SECOND);

    for (int i = 0; i < 20; i++) {
      ClientRequest write = submitWrite();
      assertThat(loop.runUntil(() -> isAcknowledged(write), 5 * MILLISECOND)).isTrue();
      loop.runFor(SECOND / 6);
    }
    assertThat(getMaxLagEntryCount()).isGreaterThan(MAX_LAG_ENTRY_COUNT);
  }

  private void assertLearnerIsPromotedUnderLoad(long bytesPerSecond) {
    restartBehindBacklog(bytesPerSecond);
    for (int second = 0; second < 30 && !areAllVoters(); second++) {
      runSaturatingLoad(SECOND);
    }
    assertThat(areAllVoters()).isTrue();
  }

  private void restartBehindBacklog(long bytesPerSecond) {
    healthy.script().cutPower("E");
    runSaturatingLoad(SECOND / 8);
    healthy.script().restart("E");
    limitBandwidth("E", bytesPerSecond);
  }

  private boolean areAllVoters() {
    List<FollowerStatus> followers = leader.getStatus().followers();
    return followers.size() == 5
        && followers.stream().allMatch(follower -> follower.role() == Role.VOTER)
        && healthy.script().listProcesses("E").stream()
            .map(ReplicaProcess::getCore)
            .allMatch(core -> core != null && core.getStatus().report().has(Report.Flag.PROVEN));
  }

  private void pauseUnderLoad(String name) {
    healthy.script().listProcesses(name).forEach(ReplicaProcess::pause);
    runSaturatingLoad(SECOND / 2);
    assertThat(getMaxLagEntryCount()).isGreaterThan(3 * MAX_LAG_ENTRY_COUNT);
    healthy.script().listProcesses(name).forEach(ReplicaProcess::resume);
  }

  private void limitBandwidth(String name, long bytesPerSecond) {
    ReplicaProcess process = healthy.script().listProcesses(name).getFirst();
    cluster.getNetwork().getLinks().setBandwidth(process.getAddress(), bytesPerSecond);
  }

  /** Runs a closed loop of writes, and returns how many were acknowledged. */
  private int runSaturatingLoad(long duration) {
    long endTime = loop.getTime() + duration;
    for (int writeCount = 0; ; writeCount++) {
      while (pendingWrites.size() < CONCURRENCY) {
        pendingWrites.addLast(submitWrite());
      }
      if (!loop.runUntil(
          () -> isAcknowledged(pendingWrites.getFirst()), endTime - loop.getTime())) {
        return writeCount;
      }
      pendingWrites.removeFirst();
    }
  }

  private ClientRequest submitWrite() {
    return cluster.submitWrite(leader, requireNonNull(leader.getSession()), PADDING_BYTE_COUNT);
  }

  private static boolean isAcknowledged(ClientRequest write) {
    return write.getOutcome() == ClientRequest.Outcome.WRITE_ACKNOWLEDGED;
  }

  private long getMaxLagEntryCount() {
    long commitIndex = leader.getStatus().commitPosition().index().value();
    return leader.getStatus().followers().stream()
        .mapToLong(follower -> commitIndex - follower.matchIndex().value())
        .max()
        .orElseThrow();
  }
}
