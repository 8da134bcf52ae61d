package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.network.LinkQuality;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A group of five and a witness, led by A, at about 150 writes/s and 625 reads/s. */
@ParameterizedClass
@ValueSource(longs = {0, 5, 10, 15, 20, 25, 30, 35, 40, 45})
class HedgingCostTest {
  private static final long READ_INTERVAL = SECOND / 625;
  private static final int READS_PER_WRITE = 4;
  private static final int READ_COUNT = 2_000;

  private final Cluster cluster;
  private final EventLoop loop;
  private final CoreHost leader;

  HedgingCostTest(long seed) {
    HealthyGroup healthy = HealthyGroup.create(seed, 1, Timing.DEFAULT, MILLISECOND);
    cluster = healthy.group().cluster();
    loop = healthy.group().environment().loop();
    leader = cluster.listServingCores().getFirst();
  }

  @Test
  void slowNetworkCausesNoHedgingAndFewerReadRounds() {
    cluster.getNetwork().setQuality(new LinkQuality(6 * MILLISECOND, 0, 0, 0, 0));
    runLoad();
    List<Message> sent = new ArrayList<>();
    cluster.getNetwork().addDropFilter((_, _, message) -> !sent.add(message));

    runLoad();

    long heartbeatCount = READ_COUNT * READ_INTERVAL / Timing.DEFAULT.heartbeatInterval();
    assertThat(sent)
        .filteredOn(Message.WitnessUpdate.class::isInstance)
        .hasSizeLessThan((int) (2 * heartbeatCount));
    // A round for each read would take three empty appends.
    assertThat(sent)
        .filteredOn(
            message -> message instanceof Message.Append append && append.entries().isEmpty())
        .hasSizeLessThan(READ_COUNT);
  }

  @Test
  void saturatedLeaderConfirmsReadsWithItsAppends() {
    cluster.getNetwork().setQuality(new LinkQuality(MILLISECOND / 10, 0, 0, 0, 0));
    leader.getProcess().setCpuWaitRatio(3);
    List<Message> sent = new ArrayList<>();
    cluster.getNetwork().addDropFilter((_, _, message) -> !sent.add(message));

    runLoad();

    // Without the interval, three of four reads would take three empty appends each.
    assertThat(sent)
        .filteredOn(
            message -> message instanceof Message.Append append && append.entries().isEmpty())
        .hasSizeLessThan(READ_COUNT);
    List<ClientRequest> reads = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      reads.add(submitRead());
      loop.runFor(5 * MILLISECOND / 2);
    }
    assertThat(reads)
        .extracting(ClientRequest::getOutcome)
        .containsOnly(ClientRequest.Outcome.READ_CONFIRMED);
  }

  @Test
  void contendedLeaderPacesReadsOnlyBesideWrites() {
    cluster.getNetwork().setQuality(new LinkQuality(MILLISECOND / 10, 0, 0, 0, 0));
    leader.getProcess().setCpuWaitRatio(1.3);
    List<Message> sent = new ArrayList<>();
    cluster.getNetwork().addDropFilter((_, _, message) -> !sent.add(message));

    runLoad();

    assertThat(sent)
        .filteredOn(
            message -> message instanceof Message.Append append && append.entries().isEmpty())
        .hasSizeLessThan(READ_COUNT);
    loop.runFor(Timing.DEFAULT.heartbeatInterval());
    for (int i = 0; i < 20; i++) {
      submitRead();
      assertThat(measureReadLatency()).isLessThan(MILLISECOND);
    }
  }

  @Test
  void saturatedLeaderStopsPacingAClientThatReadsAlone() {
    cluster.getNetwork().setQuality(new LinkQuality(MILLISECOND / 10, 0, 0, 0, 0));
    leader.getProcess().setCpuWaitRatio(3);

    long[] latencies = LongStream.generate(this::measureReadLatency).limit(100).toArray();

    assertThat(Arrays.stream(latencies).filter(latency -> latency > MILLISECOND)).hasSize(3);
  }

  @Test
  void witnessReplacesSilentFollowersLongBeforeHeartbeat() {
    cluster.getNetwork().setQuality(new LinkQuality(MILLISECOND / 10, 0, 0, 0, 0));
    runLoad();
    cluster.getNetwork().addDropFilter((sender, _, _) -> "BC".contains(sender.name().value()));

    // Within the election timeout, so that B and C still count as responsive.
    for (int i = 0; i < 20; i++) {
      ClientRequest read = submitRead();
      ClientRequest write = submitWrite();
      loop.runFor(8 * MILLISECOND);

      assertThat(read.getOutcome()).isEqualTo(ClientRequest.Outcome.READ_CONFIRMED);
      assertThat(write.getOutcome()).isEqualTo(ClientRequest.Outcome.WRITE_ACKNOWLEDGED);
    }
  }

  private void runLoad() {
    List<ClientRequest> reads = new ArrayList<>();
    for (int i = 0; i < READ_COUNT; i++) {
      reads.add(submitRead());
      if (i % READS_PER_WRITE == 0) {
        submitWrite();
      }
      loop.runFor(READ_INTERVAL);
    }
    loop.runFor(30 * MILLISECOND);
    assertThat(reads)
        .extracting(ClientRequest::getOutcome)
        .containsOnly(ClientRequest.Outcome.READ_CONFIRMED);
  }

  private long measureReadLatency() {
    long startTime = loop.getTime();
    ClientRequest read = submitRead();
    while (read.getOutcome() != ClientRequest.Outcome.READ_CONFIRMED
        && loop.getTime() - startTime < SECOND) {
      loop.runFor(MILLISECOND / 20);
    }
    return loop.getTime() - startTime;
  }

  private ClientRequest submitRead() {
    return cluster.submitRead(leader, requireNonNull(leader.getSession()));
  }

  private ClientRequest submitWrite() {
    return cluster.submitWrite(leader, requireNonNull(leader.getSession()), 0);
  }
}
