package io.rejoindb.records;

import static io.rejoindb.records.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class AgreedTimeTest extends ServingFixture {
  private static final long HOUR_MILLIS = 3_600_000;

  @Test
  void keyExpiresOnlyWhenAMajorityHasReachedItsTime() {
    long startMillis = leader.timeMillis.get();
    client.call("SET a 1 EX 60");
    leader.uncertaintyMillis = HOUR_MILLIS;
    leader.timeMillis.addAndGet(HOUR_MILLIS);

    assertThat(client.call("SET b 2 PXAT " + (startMillis + 60_000))).isEqualTo("OK");
    assertThat(client.call("SET c 3 PXAT " + (startMillis + 2 * HOUR_MILLIS))).isEqualTo("OK");
    leader.uncertaintyMillis = 0;
    leader.timeMillis.set(startMillis);
    assertThat(client.call("GET a")).isEqualTo("1");
    assertThat(client.call("GET b")).isEqualTo("2");

    leader.uncertaintyMillis = HOUR_MILLIS;
    leader.timeMillis.addAndGet(HOUR_MILLIS + 60_000);
    assertThat(client.call("KEYS *")).isEqualTo("[c]");
  }

  /** One second is the largest difference at which requests that depend on the time are served. */
  @Test
  void keyOutlivesTheFastestClockAndATimeToLiveStartsAtIt() {
    long startMillis = leader.timeMillis.get();
    client.call("SET a 1 PX 600");
    leader.uncertaintyMillis = 1_000;
    leader.timeMillis.addAndGet(1_000);

    assertThat(client.call("SET b 2 PXAT " + (startMillis + 600))).isEqualTo("OK");
    assertThat(client.call("SET c 3 PX 600")).isEqualTo("OK");
    assertThat(client.call("GET a")).isEqualTo("1");
    assertThat(client.call("GET b")).isEqualTo("2");
    assertThat(client.call("PTTL c")).isEqualTo("600");

    leader.timeMillis.addAndGet(600);
    assertThat(client.call("KEYS *")).isEqualTo("[c]");
  }

  @Test
  void zeroTimeToLiveDeletesAKeyWhileTheClocksDisagree() {
    leader.uncertaintyMillis = HOUR_MILLIS;
    leader.timeMillis.addAndGet(HOUR_MILLIS);
    client.call("SET a 1");

    assertThat(client.call("EXPIRE a 0")).isEqualTo("1");
    assertThat(client.call("GET a")).isEqualTo("nil");
  }

  @Test
  void requestsWaitWhileTheTimeIsUnknown() {
    client.call("SET expiring 1 EX 5");
    client.call("SET persistent 2");
    AtomicInteger clockReadCount = new AtomicInteger();
    leader.isTimeKnown = false;
    leader.afterClockRead = clockReadCount::incrementAndGet;

    assertThat(client.call("GET persistent")).isEqualTo("2");
    waitUntil(() -> clockReadCount.get() > 1);
    var read = leader.connect().send("GET expiring");
    var write = client.send("SET lease 3 PX 2000");
    waitUntil(() -> clockReadCount.get() > 20);
    leader.timeMillis.addAndGet(10_000);
    leader.isTimeKnown = true;

    assertThat(TestConnection.formatAll(read)).containsExactly("nil");
    assertThat(TestConnection.formatAll(write)).containsExactly("OK");
    assertThat(client.call("PTTL lease")).isEqualTo("2000");
  }

  @Test
  void loggedClockThatIsAheadAffectsNoNewExpiryTime() {
    long startSeconds = leader.timeMillis.get() / 1000;
    callAll(20_000, index -> "SET k" + index + " v EX 1800");
    client.call("SET kept v EX 7200");
    leader.setCommitHeld(true);
    leader.timeMillis.addAndGet(HOUR_MILLIS);
    client.send("SET other v");
    waitUntil(() -> leader.getUncommittedCount() > 0);
    // Commits the advanced clock, but only the first deletions.
    leader.commitHeldProposals();
    failOver();

    assertThat(client.call("SET absolute v EXAT " + (startSeconds + 600))).isEqualTo("OK");
    assertThat(client.call("SET relative v EX 60")).isEqualTo("OK");

    assertThat(client.call("TTL absolute")).isEqualTo("600");
    assertThat(client.call("EXPIRETIME relative")).isEqualTo(Long.toString(startSeconds + 60));
    assertThat(client.call("TTL kept")).isEqualTo("7200");
    assertThat(client.call("KEYS k[0-9]*")).isEqualTo("[]");
  }
}
