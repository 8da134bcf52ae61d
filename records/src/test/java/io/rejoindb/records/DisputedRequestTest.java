package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that are routed by an undisputed slot, but also depend on a disputed one. */
class DisputedRequestTest {
  private static final String DISPUTE_ERROR = "NOTAPPLIED another group also owns";
  private static final SlotSet DISPUTED_SLOTS = SteppedCluster.getSlotOfTag("t");

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group claimant = cluster.groups.get(0);
  private final Group returned = cluster.groups.get(1);

  DisputedRequestTest() {
    claimant.moveSlots(DISPUTED_SLOTS.union(SteppedCluster.getSlotOfTag("s")), returned);
    returned.call("SET {t} old");
  }

  @ParameterizedTest
  @ValueSource(strings = {"KEYS *", "DBSIZE", "FLUSHALL"})
  void holdsATransactionWithAKeylessCommand(String command) {
    startDispute();

    assertThat(sendRequest(createTransaction(null, "GET {s}", command))).contains(DISPUTE_ERROR);
    assertThat(returned.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void holdsAScanThatRequiresAnUndisputedSlot() {
    startDispute();

    assertThat(sendRequest(TestConnection.parseRequest("SCAN 0").requireSlot(getSlot("s"))))
        .contains(DISPUTE_ERROR);
  }

  @Test
  void redirectsATransactionWhoseKeyBelongsToAnotherGroup() {
    startDispute();

    assertThat(sendRequest(createTransaction(null, "GET {u}", "DBSIZE"))).contains("MOVED");
  }

  @Test
  void holdsATransactionWhoseWatchedSlotHasBecomeDisputed() {
    WatchSet watchSet = watchKey("t");
    startDispute();

    assertThat(sendRequest(createTransaction(watchSet, "SET {s} v"))).contains(DISPUTE_ERROR);
  }

  @Test
  void executesAWatchedTransactionOnAnUndisputedSlot() {
    WatchSet watchSet = watchKey("s");
    startDispute();

    assertThat(sendRequest(createTransaction(watchSet, "SET {s} v"))).isEqualTo("[OK]");
  }

  private void startDispute() {
    cluster.isolateGroups(returned);
    assertThat(claimant.claimSlots(DISPUTED_SLOTS, returned.id).accepted()).isTrue();
    assertThat(claimant.call("SET {t} new")).isEqualTo("OK");
    cluster.isolateGroups();
    claimant.publishHints();
    cluster.runFor(Duration.ofSeconds(3));
  }

  private WatchSet watchKey(String tag) {
    WatchSet watchSet = new WatchSet();
    byte[][] arguments = TestConnection.splitWords("WATCH {" + tag + "}");
    assertThat(sendRequest(Request.watch(watchSet, arguments, getSlot(tag)))).isEqualTo("OK");
    return watchSet;
  }

  private String sendRequest(Request request) {
    SteppedConnection connection = returned.replica.connect().sendRequests(List.of(request));
    cluster.runUntil(() -> !connection.getReplies().isEmpty());
    return connection.getReplies().getFirst();
  }

  private static Request createTransaction(@Nullable WatchSet watchSet, String... commands) {
    return Request.exec(Stream.of(commands).map(TestConnection::parseRequest).toList(), watchSet);
  }

  private static int getSlot(String tag) {
    return SteppedCluster.getSlotOfTag(tag).ranges().getFirst().first();
  }
}
