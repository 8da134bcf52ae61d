package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.network.LinkQuality;
import io.rejoindb.simulation.network.MessageFilter;
import io.rejoindb.simulation.network.SimulatedNetwork;
import org.junit.jupiter.api.Test;

class ReorderedAppendsTest {
  private static final MessageFilter ENTRIES_TO_FOLLOWER =
      (_, recipient, message) ->
          recipient.name().value().equals("E")
              && message instanceof Message.Append append
              && !append.entries().isEmpty();

  private static final int ENTRY_COUNT = 200;

  /** The total if each window delivers only its first entry. */
  private static final int MAX_APPEND_COUNT = ENTRY_COUNT * (ENTRY_COUNT + 1) / 2;

  /** Limits an append to one entry. */
  private static final Timing TIMING = Timing.DEFAULT.withMaxLag(512);

  private int appendCount;

  @Test
  void rejectionsOfAnEarlierWindowCauseNoRetransmission() {
    Cluster cluster = HealthyGroup.create(0, 0, TIMING, MILLISECOND / 2).group().cluster();
    EventLoop loop = cluster.getEnvironment().loop();
    CoreHost leader = cluster.listServingCores().getFirst();
    SimulatedNetwork network = cluster.getNetwork();
    network.addDropFilter(ENTRIES_TO_FOLLOWER);
    // Unsynced entries stay cached, so that no read from the log delays a retransmission.
    leader.getProcess().setDiskHung(true);
    for (int index = 0; index < ENTRY_COUNT; index++) {
      cluster.submitWrite(leader, requireNonNull(leader.getSession()), 0);
      loop.runFor(MILLISECOND / 10);
    }

    network.clearDropFilters();
    network.addDropFilter((sender, recipient, message) -> {
      appendCount += ENTRIES_TO_FOLLOWER.matches(sender, recipient, message) ? 1 : 0;
      return false;
    });
    network.setQuality(new LinkQuality(MILLISECOND, 0, 0.05, 0.001, MILLISECOND));
    loop.runUntil(() -> appendCount > MAX_APPEND_COUNT, SECOND);

    assertThat(appendCount).isBetween(ENTRY_COUNT, MAX_APPEND_COUNT);
    assertThat(leader.getStatus().followers())
        .allMatch(follower -> follower.matchIndex().value() >= ENTRY_COUNT);
  }
}
