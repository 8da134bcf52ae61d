package io.rejoindb.simulation.experiment;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.network.LinkQuality;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {0, 1, 2})
class SpareVoterTest {
  private static final long SYNC_DELAY = 4 * MILLISECOND;

  private final LoadedGroup group;

  SpareVoterTest(int seed) {
    group = new LoadedGroup(seed, MILLISECOND);
    setMaxNetworkDelay(MILLISECOND / 5);
  }

  @Test
  void oneFollowerGetsBatchesOnlyWhileTheDisksAreCongested() {
    assertThat(listBatchedFollowers()).isEmpty();

    delaySyncs("ABCDE", SYNC_DELAY);
    assertThat(listBatchedFollowers()).hasSize(1).doesNotContain(group.getStandbyName());

    delaySyncs("ABCDE", 0);
    group.loop.runFor(15 * SECOND);
    assertThat(listBatchedFollowers()).isEmpty();
  }

  @Test
  void disksThatWereNeverQuickerAreNotCongested() {
    delaySyncs("ABCDE", SYNC_DELAY);
    group.script.cutPower("ABCDE");
    group.script.restart("ABCDE");
    delaySyncs("ABCDE", SYNC_DELAY);

    assertThat(listBatchedFollowers()).isEmpty();
  }

  @Test
  void slowNetworkKeepsEveryFollowerAsAHedge() {
    setMaxNetworkDelay(6 * MILLISECOND);
    group.loop.runFor(10 * SECOND);
    delaySyncs("ABCDE", SYNC_DELAY);

    assertThat(listBatchedFollowers()).isEmpty();
  }

  @Test
  void oneSlowDiskKeepsEveryFollowerAsAHedge() {
    delaySyncs("A", SYNC_DELAY);

    assertThat(listBatchedFollowers()).isEmpty();
  }

  @Test
  void spareReplacesAPausedFollowerAndWitnessBeforeItsNextBatch() {
    delaySyncs("ABCDE", SYNC_DELAY);
    for (int round = 0; round < 5; round++) {
      assertThat(listBatchedFollowers()).hasSize(1);
      var processes = group.script.listProcesses(group.getStandbyName() + "W");

      processes.forEach(ReplicaProcess::pause);
      long maxLatency = group.measureMaxLatency(100 * MILLISECOND);
      processes.forEach(ReplicaProcess::resume);

      assertThat(maxLatency).isLessThan(40 * MILLISECOND);
    }
  }

  @Test
  void leadershipMovesToTheSpare() {
    delaySyncs("ABCDE", SYNC_DELAY);
    String spareName = listBatchedFollowers().getFirst();

    group.script.transferLeadership(spareName);

    assertThat(group.getLeaderName()).isEqualTo(spareName);
  }

  private void setMaxNetworkDelay(long delay) {
    group.cluster.getNetwork().setQuality(new LinkQuality(delay, 0, 0, 0, 0));
  }

  private void delaySyncs(String names, long delay) {
    group.script.listProcesses(names).forEach(process -> process.setSyncDelay(delay));
  }

  /** Returns the followers that get under a third as many appends as there are writes. */
  private List<String> listBatchedFollowers() {
    group.loop.runFor(4 * SECOND);
    Map<String, Integer> appendCounts = new TreeMap<>();
    group
        .cluster
        .getNetwork()
        .addDropFilter((_, recipient, message) -> {
          if (message instanceof Message.Append append && !append.entries().isEmpty()) {
            appendCounts.merge(recipient.name().value(), 1, Integer::sum);
          }
          return false;
        });
    group.loop.runFor(SECOND);
    assertThat(appendCounts).hasSize(4);
    List<String> names = new ArrayList<>(appendCounts.keySet());
    names.removeIf(name -> appendCounts.get(name) > 50);
    return names;
  }
}
