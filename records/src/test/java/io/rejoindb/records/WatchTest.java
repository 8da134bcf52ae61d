package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.resp.HashSlots;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WatchTest extends ServingFixture {
  private final WatchSet watchSet = new WatchSet();

  @Test
  void execRunsEveryCommandEvenIfOneFails() {
    assertThat(callExec(null, "SET a x", "INCR a", "APPEND a y", "DBSIZE", "KEYS *"))
        .isEqualTo("[OK ERR value is not an integer or out of range 2 1 [a]]");
  }

  @ParameterizedTest
  @CsvSource({
    "SET a 1, GET a, GET a, [1]",
    "SET a 1, SET a 2 NX, SET b 1, [1]",
    "SET a 1, SET a 1, GET a, nil",
    "SET a 1, DEL a, SET a 1, nil",
    "SET a 1, EXPIRE a 100, GET a, nil",
    "SET a 1, FLUSHALL, GET a, nil",
    "SET b 1, FLUSHALL, DEL a, [1]",
    "SET b 1, SET a 1, DEL a, nil",
  })
  void execAbortsExactlyIfAWatchedKeyChanged(
      String setup, String firstChange, String secondChange, String expected) {
    client.call(setup);
    watchKey();
    TestConnection other = leader.connect();
    other.call(firstChange);
    other.call(secondChange);
    assertThat(callExec(watchSet, "INCR c")).isEqualTo(expected);
  }

  @Test
  void execAbortsIfAWatchedKeyExpired() {
    client.call("SET a 1 EX 10");
    watchKey();
    leader.timeMillis.addAndGet(10_000);
    assertThat(callExec(watchSet, "INCR c")).isEqualTo("nil");
  }

  @Test
  void execAbortsIfTheSessionChanged() {
    watchKey();
    leader.stopServing(ProposalCallback::onNotApplied);
    leader.startServing();
    assertThat(callExec(watchSet, "INCR c")).isEqualTo("nil");
  }

  private void watchKey() {
    byte[][] words = TestConnection.splitWords("WATCH a");
    assertThat(client.call(Request.watch(watchSet, words, HashSlots.computeSlot(words[1]))))
        .isEqualTo("OK");
  }

  private String callExec(@Nullable WatchSet watched, String... commands) {
    return client.call(
        Request.exec(Stream.of(commands).map(TestConnection::parseRequest).toList(), watched));
  }
}
