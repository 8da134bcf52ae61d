package io.rejoindb.acceptance.feed;

import io.rejoindb.client.ChangeFeed;
import io.rejoindb.client.FeedTransaction;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.testbed.load.ClusterClients;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Follows the feed of a cluster on this machine, and prints the time from each transaction's
 * execution, which precedes its commit, to its delivery. Arguments: cluster.toml, warm-up seconds,
 * measured seconds.
 */
final class FeedLagBenchmark {
  private FeedLagBenchmark() {}

  public static void main(String[] arguments) throws InterruptedException {
    long startMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[1]);
    long endMillis = startMillis + 1000 * Long.parseLong(arguments[2]);
    LongStream.Builder lagsMillis = LongStream.builder();
    try (RejoinClient client =
            ClusterClients.createBuilder(ClusterConfig.load(Path.of(arguments[0])), null)
                .timeout(Duration.ofSeconds(30))
                .build();
        ChangeFeed feed = client.openFeed(ChangeFeed.Start.NOW)) {
      for (long nowMillis = 0; nowMillis < endMillis; ) {
        List<FeedTransaction> transactions = feed.poll(Duration.ofMillis(100));
        nowMillis = System.currentTimeMillis();
        for (FeedTransaction transaction : transactions) {
          if (nowMillis >= startMillis) {
            lagsMillis.add(nowMillis - transaction.timeMillis());
          }
        }
      }
    }
    long[] sorted = lagsMillis.build().sorted().toArray();
    System.out.printf(
        "%d transactions, lag p50 %d ms, p99 %d ms, p99.9 %d ms, max %d ms%n",
        sorted.length,
        sorted[sorted.length / 2],
        sorted[(int) (sorted.length * 0.99)],
        sorted[(int) (sorted.length * 0.999)],
        sorted[sorted.length - 1]);
  }
}
