package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.NotAppliedException;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A leader is cut off from its peers but not from its clients, and its standby takes over. */
class DeposedLeaderFeedTest {
  /** The former leader steps down only after this time, and the standby is elected sooner. */
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_DELAY = Duration.ofMillis(5);
  private static final int ROUND_COUNT = 8;

  @RegisterExtension final Clusters clusters = new Clusters();

  private final RecordMirror mirror = new RecordMirror();

  @Test
  void feedIsNotCurrentWithoutAWriteThatTheSuccessorHasAcknowledged() throws Exception {
    LocalCluster cluster = clusters.startProxiedGroup(0, ELECTION_TIMEOUT);
    try (RejoinClient client = clusters.connect(cluster);
        ChangeFeed feed = client.openFeed(ChangeFeed.Start.EXISTING)) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        verifyRound(cluster, feed, "order:" + round);
      }
    }
  }

  private void verifyRound(LocalCluster cluster, ChangeFeed feed, String key) throws Exception {
    cluster.waitUntilHealthy();
    Address leader = cluster.getAddresses().getAddress(listLeaderFirst(cluster).getFirst());
    try (RespConnection stream = new RespConnection(leader)) {
      Conditions.waitUntil(
          "a standby", () -> callServer(leader, "RJ.STANDBY") instanceof Reply.Bulk);
      String cursor = ChangeBatchCodec.decodeBatch(stream.call("RJ.CHANGES", key, "NOW")).cursor();
      pollUntilCurrent(feed);

      cluster.getLinks().setIsolated(leader, true);
      writeAtSuccessor(cluster, leader, key);
      stream.send("RJ.CHANGES", key, cursor);
      pollUntilCurrent(feed);

      assertThat(mirror.getRecords()).containsKey(key);
      assertThat(stream.readReply()).isInstanceOf(Reply.SimpleError.class);
      cluster.getLinks().setIsolated(leader, false);
    }
  }

  /** Each attempt has a new connection, since one that was refused executes no further write. */
  private static void writeAtSuccessor(LocalCluster cluster, Address leader, String key) {
    long deadlineNanos = System.nanoTime() + LocalCluster.TIMEOUT.toNanos();
    AtomicBoolean isAcknowledged = new AtomicBoolean();
    for (MemberName name : cluster.getLocalNames()) {
      Address member = cluster.getAddresses().getAddress(name);
      if (!member.equals(leader)) {
        Thread.startVirtualThread(() -> {
          while (!isAcknowledged.get() && System.nanoTime() - deadlineNanos < 0) {
            if (callServer(member, "SET", key, "created").equals(Reply.OK)) {
              isAcknowledged.set(true);
            }
            LockSupport.parkNanos(RETRY_DELAY.toNanos());
          }
        });
      }
    }
    while (!isAcknowledged.get()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left for a write").isPositive();
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  private void pollUntilCurrent(ChangeFeed feed) throws InterruptedException {
    for (long startNanos = System.nanoTime(); !feed.hasReached(startNanos); ) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(LocalCluster.TIMEOUT);
      try {
        feed.poll(Duration.ofMillis(10)).forEach(each -> mirror.applyChanges(each.changes()));
      } catch (NotAppliedException _) {
        // The feed remains usable.
      }
    }
  }

  private static Reply callServer(Address address, String... arguments) {
    try (RespConnection connection = new RespConnection(address)) {
      return connection.call(arguments);
    } catch (IOException failure) {
      return Reply.error("ERR " + failure);
    }
  }
}
