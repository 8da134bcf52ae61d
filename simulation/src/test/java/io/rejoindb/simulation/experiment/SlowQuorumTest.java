package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.scenario.Script;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of five and a witness, led by A. */
class SlowQuorumTest {
  private final HealthyGroup healthy = HealthyGroup.create(0, 1, Timing.DEFAULT, MILLISECOND);
  private final Script script = healthy.script();
  private final Cluster cluster = healthy.group().cluster();
  private final EventLoop loop = healthy.group().environment().loop();
  private final CoreHost leader = cluster.listServingCores().getFirst();
  private final ServingSession session = requireNonNull(leader.getSession());

  @Test
  void keepsLeaderWhileMostFollowersStall() {
    script.listProcesses("CDE").forEach(ReplicaProcess::pause);
    loop.runFor(900 * MILLISECOND);
    assertThat(leader.getSession()).isNull();
    script.listProcesses("CDE").forEach(ReplicaProcess::resume);
    loop.runFor(SECOND);

    assertLeaderServesInSameTerm();
  }

  @Test
  void keepsNewLeaderWhoseFirstAnswersAreLate() {
    cluster
        .getNetwork()
        .addDropFilter((sender, receiver, message) ->
            message instanceof Message.AppendResponse
                && receiver.name().value().equals("B")
                && "CDE".contains(sender.name().value()));
    loop.schedule(700 * MILLISECOND, cluster.getNetwork()::clearDropFilters);

    script.transferLeadership("B");

    assertThat(cluster.listServingCores().getFirst().getStatus().report().term())
        .isEqualTo(session.term().next());
  }

  @Test
  void stepsDownIfMostFollowersStaySilent() {
    script.listProcesses("CDE").forEach(ReplicaProcess::pause);
    loop.runFor(1_300 * MILLISECOND);

    assertThat(leader.getStatus().report().has(Report.Flag.LEADING)).isFalse();
  }

  @Test
  void keepsLeaderIfAllAnswersAreSlightlyLate() {
    script.listProcesses("BCDEW").forEach(ReplicaProcess::pause);
    assertThat(loop.runUntil(() -> leader.getSession() == null, SECOND)).isTrue();
    loop.runFor(20 * MILLISECOND);
    script.listProcesses("BCDEW").forEach(ReplicaProcess::resume);
    loop.runFor(SECOND);

    assertLeaderServesInSameTerm();
  }

  @ParameterizedTest(name = "the followers'' syncs are slow too: {0}")
  @ValueSource(booleans = {false, true})
  void keepsLeaderWhileHeartbeatsQueueBehindEntries(boolean syncsAreSlow) {
    for (ReplicaProcess process : script.listProcesses("BCDE")) {
      cluster.getNetwork().getLinks().setBandwidth(process.getAddress(), 1 << 20);
      process.setDiskHung(syncsAreSlow);
    }
    // The pause makes all proposals share one pass.
    leader.getProcess().pause();
    List<ClientRequest> writes =
        Stream.generate(() -> cluster.submitWrite(leader, session, 2 << 10)).limit(1024).toList();
    leader.getProcess().resume();
    loop.runFor(1_500 * MILLISECOND);
    script.listProcesses("BCDE").forEach(process -> process.setDiskHung(false));
    loop.runFor(SECOND);

    assertThat(leader.getSession()).isEqualTo(session);
    assertThat(writes.getLast().getOutcome()).isEqualTo(ClientRequest.Outcome.WRITE_ACKNOWLEDGED);
  }

  @ParameterizedTest
  @ValueSource(ints = {256 << 10, 3 << 20})
  void keepsLeaderWhileOneEntryTakesLongerThanTheElectionTimeout(int byteCount) {
    for (ReplicaProcess process : script.listProcesses("BCDE")) {
      cluster.getNetwork().getLinks().setBandwidth(process.getAddress(), 1 << 19);
    }

    ClientRequest write = cluster.submitWrite(leader, session, byteCount);
    loop.runFor(8 * SECOND);

    assertThat(leader.getSession()).isEqualTo(session);
    assertThat(write.getOutcome()).isEqualTo(ClientRequest.Outcome.WRITE_ACKNOWLEDGED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"A", "AB", "AW"})
  void replacesLeaderInMinorityPartition(String minority) {
    script.partition(minority);

    assertOtherLeaderServesWithinHalfSecond();
  }

  @Test
  void replacesLeaderThatSendsButDoesNotReceive() {
    cluster.getNetwork().addDropFilter((_, receiver, _) -> receiver.name().value().equals("A"));

    assertOtherLeaderServesWithinHalfSecond();
  }

  private void assertLeaderServesInSameTerm() {
    assertThat(leader.getSession())
        .isNotNull()
        .extracting(ServingSession::term)
        .isEqualTo(session.term());
  }

  private void assertOtherLeaderServesWithinHalfSecond() {
    loop.runFor(500 * MILLISECOND);
    assertThat(cluster.listServingCores()).anyMatch(core -> !core.equals(leader));
  }
}
