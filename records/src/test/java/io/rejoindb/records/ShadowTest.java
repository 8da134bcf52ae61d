package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.execution.ShadowService;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.state.RowStore;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ShadowTest extends ServingFixture {
  private final ThreadLoop shadowLoop = new ThreadLoop();
  private final AtomicInteger clockReadCount = new AtomicInteger();
  private ShadowService shadow;
  private TestConnection mirror;

  @BeforeEach
  void startShadow() {
    AgreedClock clock =
        () -> {
          clockReadCount.incrementAndGet();
          return AgreedTime.ofMillis(follower.timeMillis.get());
        };
    shadow = follower.service.createShadow(shadowLoop, clock);
    mirror = new TestConnection(shadow.getRequestService());
    shadow.renewSession();
  }

  @AfterEach
  void stopShadow() {
    shadow.stopSession();
    mirror.close();
    shadowLoop.close();
  }

  @Test
  void executesAgainstTheStoreAndLeavesNoEffectOrToken() {
    client.call("SET a 1");
    follower.catchUpWith(leader);

    assertThat(mirror.call("RJ.ONCE a token INCRBY a 10")).isEqualTo("11");
    assertThat(mirror.call("SET b 1")).isEqualTo("OK");
    assertThat(follower.getLog()).isEqualTo(leader.getLog());
    assertThat(follower.connect().call("GET a")).isEqualTo("NOT_LEADER");

    client.call("INCR a");
    long lastVersion = getVersion("a");
    failOver();
    assertThat(client.call("GET b")).isEqualTo("nil");
    assertThat(client.call("RJ.ONCE a token INCRBY a 10")).isEqualTo("12");
    assertThat(getVersion("a")).isGreaterThan(lastVersion);
  }

  @Test
  void warmedRowsFollowTheLogAndSurviveThePromotion() {
    client.call("SET a 1");
    follower.catchUpWith(leader);
    assertThatThrownBy(() -> readCachedVersion(follower)).isInstanceOf(CacheMissException.class);
    assertThat(mirror.call("GET a")).isEqualTo("1");

    client.call("SET a 2");
    long expectedVersion = getVersion("a");
    shadow.renewSession();
    failOver();
    shadow.stopSession();

    assertThat(readCachedVersion(leader)).isEqualTo(expectedVersion);
    assertThat(client.call("GET a")).isEqualTo("2");
    leader.service.stopServing();
    assertThatThrownBy(() -> readCachedVersion(leader)).isInstanceOf(CacheMissException.class);
  }

  @Test
  void neitherWaitsForNorSweepsAnExpiredKey() throws InterruptedException {
    client.call("SET a 1 PX 100");
    follower.catchUpWith(leader).timeMillis.addAndGet(1_000);
    shadow.renewSession();

    assertThat(mirror.call("GET a")).startsWith("NOTAPPLIED");
    assertThat(mirror.call("SET b 1")).isEqualTo("OK");
    Thread.sleep(100);
    assertThat(clockReadCount).as("each pass reads the clock").hasValueLessThan(10);
  }

  @Test
  void continuesOnAReplacedStore() throws IOException {
    client.call("SET a 1");
    follower.catchUpWith(leader).reopenFromCheckpoint();
    assertThat(mirror.call("GET a")).isEqualTo("NOT_LEADER");

    shadow.renewSession();

    assertThat(mirror.call("GET a")).isEqualTo("1");
  }

  private static long readCachedVersion(TestReplica replica) {
    return new KeyspaceReader(((RowStore) replica.store).getCachedRows(), new ReadTime(() -> null))
        .getVersion(new byte[] {'a'});
  }
}
