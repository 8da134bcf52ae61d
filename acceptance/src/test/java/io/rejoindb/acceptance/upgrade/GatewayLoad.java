package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.util.List;
import java.util.concurrent.FutureTask;
import redis.clients.jedis.Jedis;

/** Appends to collections in every group through one gateway, and checks each reply. */
final class GatewayLoad implements AutoCloseable {
  private static final int TIMEOUT_MILLIS = 120_000;

  /** The longest member of format 6. */
  private static final int MEMBER_LENGTH = 16 << 10;

  private final FutureTask<Integer> task;
  private volatile boolean isStopped;

  GatewayLoad(ServerProcess gateway, String keyPrefix) {
    task = new FutureTask<>(() -> runRounds(gateway.getAddress(), keyPrefix));
    Thread.ofPlatform().start(task);
  }

  private int runRounds(Address address, String keyPrefix) throws InterruptedException {
    int count = 0;
    try (Jedis client = new Jedis(address.host(), address.port(), TIMEOUT_MILLIS)) {
      while (!isStopped) {
        for (String tag : List.of("{a}", "{b}")) {
          String key = keyPrefix + tag;
          assertThat(client.rpush(key + "list", formatMember(count))).isEqualTo(count + 1);
          assertThat(client.zadd(key + "scores", count, formatMember(count))).isOne();
          assertThat(client.sadd(key + "set", formatMember(count))).isOne();
          int index = count / 2;
          assertThat(client.lindex(key + "list", index)).isEqualTo(formatMember(index));
          assertThat(client.zrank(key + "scores", formatMember(index))).isEqualTo(index);
          assertThat(client.sismember(key + "set", formatMember(index))).isTrue();
        }
        count++;
        Thread.sleep(20);
      }
    }
    return count;
  }

  private static String formatMember(int number) {
    String digits = Integer.toString(number);
    return number % 50 == 0 ? "x".repeat(MEMBER_LENGTH - digits.length()) + digits : digits;
  }

  /** Stops the load, and asserts that no call has failed or returned a wrong value. */
  void verifyNoFailedRequest() throws Exception {
    isStopped = true;
    assertThat(task.get()).isGreaterThan(10);
  }

  @Override
  public void close() {
    isStopped = true;
  }
}
