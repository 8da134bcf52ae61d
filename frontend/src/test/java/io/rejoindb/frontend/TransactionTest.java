package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ProposalCallback;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends FrontendTestBase {
  @BeforeEach
  void start() throws IOException {
    startLeader();
  }

  @Test
  void interleavesRepliesOfLocalAndDataCommands() throws IOException {
    assertThat(client.callAll("MULTI", "SET b 1", "PING", "INCR b", "EXEC"))
        .containsExactly("OK", "QUEUED", "QUEUED", "QUEUED", "[OK, PONG, 2]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOSUCH", "GET", "GET a", "PFADD b 0", "WATCH b", "MULTI", "HELLO 3"})
  void abortsAfterRefusedCommand(String command) throws IOException {
    var replies = client.callAll("MULTI", "SET b 1", command, "EXEC", "GET b");

    assertThat(replies.get(2)).startsWith("-");
    assertThat(replies.get(3)).startsWith("-EXECABORT");
    assertThat(replies.get(4)).isEqualTo("nil");
  }

  @Test
  void abortsAfterTooManyConnectionCommands() throws IOException {
    client.call("MULTI");

    var replies = client.callAll(Collections.nCopies(257, "INFO all").toArray(String[]::new));

    assertThat(replies.subList(0, 256)).containsOnly("QUEUED");
    assertThat(replies.getLast()).contains("limit of 256 connection commands");
    assertThat(client.call("EXEC")).startsWith("-EXECABORT");
    assertThat(client.callAll("MULTI", "PING", "EXEC")).endsWith("[PONG]");
  }

  @Test
  void abortsIfLeadershipLeftAndReturnedBehindARedirectedWrite() throws IOException {
    client.call("WATCH b");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");
    String redirection = client.call("SET c 1");
    // The unfinished command keeps the pipeline open.
    client.sendRaw("MUL");
    assertThat(redirection).startsWith("-MOVED");
    server.setLeader("orders-0-0");
    server.replica.startServing();

    client.sendRaw("TI\r\nSET b 1\r\nEXEC\r\n");

    assertThat(client.receive(3)).containsExactly("OK", "QUEUED", "nil");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firstReadOfAWatchedSlotGetsAnErrorInsteadOfARedirection(boolean hasSlotMoved)
      throws IOException {
    watchKeyAndLoseSlot(hasSlotMoved);

    assertThat(client.call("GET a")).startsWith("-MOVED");
    assertThat(client.call("GET b")).startsWith("-NOTAPPLIED").contains("since WATCH");
    assertThat(client.call("GET b")).startsWith("-MOVED");
  }

  @ParameterizedTest
  @CsvSource({"false, SET {b}c 1", "true, SET {b}c 1", "true, WATCH {b}c"})
  void firstWriteOfAWatchedSlotGetsAnErrorInsteadOfARedirection(
      boolean hasSlotMoved, String command) throws IOException {
    watchKeyAndLoseSlot(hasSlotMoved);

    assertThat(client.call(command)).startsWith("-NOTAPPLIED").contains("since WATCH");
    assertThat(client.call(command)).startsWith("-MOVED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abortsInsteadOfRedirectingAQueuedCommand(boolean hasSlotMoved) throws IOException {
    watchKeyAndLoseSlot(hasSlotMoved);

    assertThat(client.callAll("MULTI", "GET b", "SET b 1", "EXEC"))
        .containsExactly("OK", "QUEUED", "QUEUED", "nil");
    assertThat(client.call("WATCH b")).startsWith("-MOVED");
  }

  @ParameterizedTest
  @CsvSource({"WATCH b, WATCH a", "WATCH a, WATCH b", "WATCH b, WATCH b c"})
  void abortsIfOneOfTwoWatchesWasRefused(String firstWatch, String secondWatch) throws IOException {
    assertThat(client.callAll(firstWatch, secondWatch)).containsOnlyOnce("OK");

    assertThat(client.callAll("MULTI", "SET b 1", "EXEC", "GET b")).endsWith("nil", "nil");
    assertThat(client.callAll("WATCH b", "MULTI", "SET b 1", "EXEC")).endsWith("[OK]");
  }

  @Test
  void abortsIfAnEarlierWatchWasRedirectedToAnotherLeader() throws IOException {
    client.call("CLIENT CAPA independent-writes");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");
    assertThat(client.call("WATCH {b}c")).startsWith("-MOVED");
    server.setLeader("orders-0-0");
    server.replica.startServing();

    assertThat(client.callAll("WATCH b", "MULTI", "SET b 1", "EXEC"))
        .containsExactly("OK", "OK", "QUEUED", "nil");
  }

  @Test
  void redisPyCallAfterARedirectedWatchIsNotAborted() throws Exception {
    client.call("CLIENT SETINFO LIB-NAME redis-py");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");
    assertThat(client.call("WATCH b")).startsWith("-MOVED");
    server.setLeader("orders-0-0");
    server.replica.startServing();

    assertThat(client.callAll("MULTI", "SET b 1", "EXEC")).endsWith("[OK]");
  }

  @Test
  void redirectedWatchDoesNotAbortALaterUnwatchedTransaction() throws IOException {
    assertThat(client.call("WATCH a")).startsWith("-MOVED");

    assertThat(client.callAll("MULTI", "SET b 1", "EXEC")).endsWith("[OK]");
  }

  private void watchKeyAndLoseSlot(boolean hasSlotMoved) throws IOException {
    client.call("WATCH b");
    if (hasSlotMoved) {
      server.topology.setOwnership(
          SlotOwnership.createInitial(List.of())
              .assignSlots(SlotSet.ALL, SlotEpoch.fromLong(1), new GroupId(1)));
    } else {
      server.replica.stopServing(ProposalCallback::onNotApplied);
      server.setLeader("orders-0-1");
    }
  }

  @Test
  void refusesKeysOfTwoSlots() throws IOException {
    assertThat(client.callAll("MULTI", "SET b 1", "SET c 1", "EXEC").getLast())
        .startsWith("-CROSSSLOT");
    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void abortsOnlyIfWatchedKeyChanged() throws IOException {
    assertThat(client.callAll("WATCH b", "MULTI", "SET b 1", "EXEC")).endsWith("[OK]");

    client.call("WATCH b");
    server.connect().call("SET b 2");

    assertThat(client.callAll("MULTI", "SET b 3", "EXEC", "GET b")).endsWith("nil", "2");
  }

  @Test
  void abortsIfLeadershipChangedSinceWatch() throws IOException {
    client.call("WATCH b");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.replica.startServing();

    assertThat(client.callAll("MULTI", "SET b 1", "EXEC", "GET b")).endsWith("nil", "nil");
  }

  @Test
  void keepsLaterWatchWhenPipelinedTransactionHadUnwatch() throws IOException {
    client.callAll("MULTI", "SET b 1", "UNWATCH", "EXEC", "WATCH b");
    server.connect().call("SET b 2");

    assertThat(client.callAll("MULTI", "SET b 3", "EXEC")).endsWith("nil");
  }

  @Test
  void abortsInsteadOfRedirectingUnlessWatchWasRedirectedToo() throws IOException {
    client.call("WATCH b");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");
    String redirection = "-MOVED 3300 127.0.0.1:7003";

    assertThat(client.callAll("MULTI", "SET b 1", "EXEC")).containsExactly("OK", "QUEUED", "nil");
    assertThat(client.callAll("WATCH b", "MULTI", "SET b 1", "EXEC"))
        .containsExactly(redirection, "OK", "QUEUED", redirection);
  }

  @Test
  void redirectsWholeTransactionAtExec() throws IOException {
    client.callAll("MULTI", "SET b 1");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");

    assertThat(client.callAll("INCR b", "EXEC", "EXEC"))
        .containsExactly("QUEUED", "-MOVED 3300 127.0.0.1:7003", "-ERR EXEC without MULTI");
  }

  @Test
  void refusesOversizedTransaction() throws IOException {
    String largeSet = "SET b " + "x".repeat(6 << 20);

    var replies = client.callAll("MULTI", largeSet, largeSet, largeSet, "EXEC");

    assertThat(replies.get(3)).startsWith("-ERR the transaction exceeds");
    assertThat(replies.get(4)).startsWith("-EXECABORT");
  }
}
