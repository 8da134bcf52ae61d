package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.resp.feed.RecordMirror.MirroredRecord;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Replays a feed, and checks the order of each key's changes and that transactions are whole. */
final class CheckedConsumer {
  private final RejoinClient client;
  private final RecordMirror mirror = new RecordMirror();
  private final Map<String, Long> versionsByKey = new HashMap<>();
  private final boolean copiesRecords;
  private ChangeFeed feed;

  CheckedConsumer(RejoinClient client, ChangeFeed.Start start) throws InterruptedException {
    this.client = client;
    copiesRecords = start == ChangeFeed.Start.EXISTING;
    feed = client.openFeed(start);
  }

  /** Takes one batch, and then resumes from the serialized cursor. */
  void pollAndReopen() throws InterruptedException {
    feed.poll(LocalCluster.TIMEOUT).forEach(this::applyTransaction);
    feed.close();
    feed = client.resumeFeed(feed.getCursor());
  }

  Map<String, MirroredRecord> getRecords() {
    return mirror.getRecords();
  }

  void catchUp() throws InterruptedException {
    for (long startNanos = System.nanoTime(); !feed.hasReached(startNanos); ) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .as(feed::getCursor)
          .isLessThan(LocalCluster.TIMEOUT);
      feed.poll(Duration.ofMillis(10)).forEach(this::applyTransaction);
    }
  }

  void assertReaches(Map<String, MirroredRecord> expected) throws InterruptedException {
    catchUp();
    assertThat(mirror.getRecords().keySet()).isEqualTo(expected.keySet());
    assertThat(expected.keySet())
        .as("differing keys")
        .filteredOn(key -> !expected.get(key).equals(mirror.getRecords().get(key)))
        .isEmpty();
  }

  private void applyTransaction(FeedTransaction transaction) {
    mirror.applyChanges(transaction.changes());
    for (Change change : transaction.changes()) {
      if (change instanceof Change.Write write && !transaction.isCopy()) {
        Long previous = versionsByKey.put(new String(write.key(), UTF_8), write.version());
        assertThat(write.version()).isGreaterThan(Objects.requireNonNullElse(previous, 0L));
      }
    }
    if (!copiesRecords) {
      FeedTraffic.assertBalanced(mirror);
    }
  }
}
