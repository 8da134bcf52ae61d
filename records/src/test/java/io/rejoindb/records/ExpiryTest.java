package io.rejoindb.records;

import static io.rejoindb.records.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpiryTest extends ServingFixture {
  @ParameterizedTest
  @ValueSource(strings = {"GET {t}a", "TTL {t}a", "RJ.RANGE {t}", "SCAN 0", "DEL {t}a"})
  void keySeenExpiredStaysExpiredOnALeaderWithASlowerClock(String observation) {
    client.call("SET {t}a 1 EX 1000");
    String whileLive = observation.startsWith("DEL") ? "1" : client.call(observation);
    leader.timeMillis.addAndGet(1_000_000);
    assertThat(client.call(observation)).isNotEqualTo(whileLive);
    failOver();
    assertThat(client.call("GET {t}a")).isEqualTo("nil");
    assertThat(client.call("INCR {t}a")).isEqualTo("1");
  }

  @Test
  void readDoesNotReportAnExpiryThatFailsToCommit() {
    client.call("SET a 1 EX 1000");
    leader.setCommitHeld(true);
    leader.timeMillis.addAndGet(1_000_000);
    var read = client.send("GET a");
    waitUntil(() -> leader.getUncommittedCount() > 0);
    failOver();
    assertThat(TestConnection.formatAll(read)).containsExactly("NOT_LEADER");
    assertThat(client.call("TTL a")).isEqualTo("1000");
  }

  @Test
  void timeToLiveStartsAfterTheArrivalOfARequestWhileTheExecutorIsPaused() {
    int pauseCount = 4;
    List<Long> arrivalTimes = new CopyOnWriteArrayList<>();
    leader.afterClockRead =
        () -> {
          if (arrivalTimes.size() < pauseCount) {
            long startNanos = System.nanoTime();
            waitUntil(() -> System.nanoTime() - startNanos > Duration.ofMillis(5).toNanos());
            long arrivalTime = leader.timeMillis.addAndGet(5);
            client.send("SET k" + arrivalTimes.size() + " v PX 1000");
            client.waitForSubmission();
            arrivalTimes.add(arrivalTime);
          }
        };
    while (arrivalTimes.size() < pauseCount) {
      client.call("SET a 1");
    }

    for (int index = 0; index < pauseCount; index++) {
      assertThat(Long.parseLong(client.call("PEXPIRETIME k" + index)))
          .isGreaterThanOrEqualTo(arrivalTimes.get(index) + 1000);
    }
  }

  @Test
  void leaderDeletesExpiredKeysThatNobodyReads() {
    callAll(3000, index -> "SET k" + index + " v PX 20");
    callAll(300, index -> "HSET hash f" + index + " v");
    client.call("PEXPIRE hash 20");
    client.call("SET kept v");
    leader.timeMillis.addAndGet(1000);
    waitUntil(() -> client.call("DBSIZE").equals("1"));
    assertThat(client.call("KEYS *")).isEqualTo("[kept]");
  }

  @Test
  void timeRunsAgainAfterALeaderWhoseClockWasFarAhead() {
    leader.timeMillis.addAndGet(Duration.ofDays(3650).toMillis());
    client.call("SET a 1");
    failOver();
    waitUntil(() -> {
      client.call("SET b 1 PX 500");
      return client.call("PEXPIRETIME b").equals(Long.toString(leader.timeMillis.get() + 500));
    });
    leader.timeMillis.addAndGet(500);
    assertThat(client.call("GET b")).isEqualTo("nil");
  }
}
