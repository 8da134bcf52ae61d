package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.port.ProposalCallback;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RoutingTest extends FrontendTestBase {
  private static final String MOVED_TO_NEW_LEADER = "-MOVED 3300 127.0.0.1:7003";

  @Test
  void answersPipelineInOrderAndRedirectsOnlyOtherGroupsKeys() throws IOException {
    startLeader();

    assertThat(
            client.callAll(
                "GET b", "SET b 1", "GET b", "GET a", "PING", "INCR b", "MGET b c", "GET b"))
        .containsExactly(
            "nil",
            "OK",
            "1",
            "-MOVED 15495 127.0.0.1:7009",
            "PONG",
            "2",
            "-CROSSSLOT Keys in request don't hash to the same slot",
            "2");
  }

  @Test
  void refusesTransactionBehindItsRedirectedWatchIfTheSlotArrives() throws IOException {
    startLeader();
    // The unfinished command keeps the pipeline open.
    client.sendRaw("WATCH a\r\nMUL");
    assertThat(client.receive()).startsWith("-MOVED");
    server.topology.setOwnership(SlotOwnership.createInitial(SlotSet.ALL.ranges()));

    client.sendRaw("TI\r\nSET a 1\r\nEXEC\r\n");
    assertThat(client.receive(3).getLast()).startsWith("-MOVED");
  }

  @Test
  void holdsRequestsUntilAnotherLeaderServesAndThenRedirectsToIt() throws IOException {
    startFollower();
    client.send("SET b 1", "PING", "GET b", "DBSIZE");
    waitUntilHolding();

    server.setLeader("orders-0-1");

    assertThat(client.receive(4))
        .containsExactly(
            MOVED_TO_NEW_LEADER, "PONG", MOVED_TO_NEW_LEADER, "-MOVED 0 127.0.0.1:7003");
    assertThat(client.call("CLUSTER SLOTS"))
        .startsWith("[[0, 8191, [127.0.0.1, 7003,")
        .contains("7000");
  }

  @Test
  void executesHeldRequestsWhenItBecomesLeader() throws IOException {
    startFollower();
    client.send("SET b 1", "INCR b", "GET b");
    waitUntilHolding();

    server.replica.startServing();

    assertThat(client.receive(3)).containsExactly("OK", "2", "2");
  }

  @Test
  void refusesAfterHoldTimeoutRatherThanRedirectToItself() throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(
            Duration.ofMillis(50), new ConnectionOptions(minute, minute, 10, 1 << 20), 1),
        false);
    server.setLeader("orders-0-0");

    assertThat(client.call("SET b 1"))
        .isEqualTo(
            "-NOTAPPLIED no leader of group 0 served within 50 ms; orders-0-0 waits for a test");

    server.replica.startServing();
    assertThat(client.call("GET b")).isEqualTo("nil");
  }

  @Test
  void redirectsWritesThatCanNeverCommit() throws IOException {
    startLeaderWithUncommitted("SET b 1", "SET b 2");

    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");

    assertThat(client.receive(2)).containsOnly(MOVED_TO_NEW_LEADER);
  }

  @Test
  void neverRedirectsWriteWhoseOutcomeIsUnknown() throws IOException {
    startLeaderWithUncommitted("INCR b");

    server.replica.stopServing(ProposalCallback::onOutcomeUnknown);
    server.setLeader("orders-0-1");

    assertThat(client.receive()).startsWith("-UNKNOWNOUTCOME ");
    assertThat(client.call("GET b")).isEqualTo(MOVED_TO_NEW_LEADER);
  }

  @Test
  void keepsOrderOfWritesThroughManyEndedSessions() throws IOException {
    startLeader();

    for (int round = 0; round < 200; round++) {
      client.send("APPEND b x", "APPEND b y");
      server.replica.stopCommitting();
      client.send("APPEND b z");
      server.replica.stopServing(ProposalCallback::onNotApplied);
      server.replica.startServing();
      client.send("APPEND b -");
    }

    assertThat(client.receive(800)).map(Integer::parseInt).isSorted().doesNotHaveDuplicates();
    assertThat(client.call("GET b")).isEqualTo("xyz-".repeat(200));
  }

  @Test
  void keepsRedirectingWhileDrainingAndThenCloses() throws IOException {
    startFollower();
    client.send("GET b");
    waitUntilHolding();

    var drained = server.frontend.drain(Duration.ofMinutes(1));
    server.setLeader("orders-0-1");

    assertThat(client.receive()).isEqualTo(MOVED_TO_NEW_LEADER);
    assertThat(drained).succeedsWithin(Duration.ofSeconds(30));
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void answersUnfinishedRequestsWhenDrainTimesOut() throws IOException {
    startLeaderWithUncommitted("SET b 1", "GET b");

    server.frontend.drain(Duration.ZERO);

    assertThat(client.receive()).startsWith("-UNKNOWNOUTCOME ");
    assertThat(client.receive()).startsWith("-NOTAPPLIED ");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void deliversTheReplyOfAWriteBehindLargeRepliesWhenDrainTimesOut(int readCount)
      throws IOException {
    startLeader();
    RespSocket observer = server.connect();
    observer.call("SET b " + "x".repeat(1 << 20));
    List<String> commands = new ArrayList<>(Collections.nCopies(readCount, "GET b"));
    commands.add("INCR c");
    client.send(commands.toArray(String[]::new));
    await().pollInSameThread().until(() -> observer.call("EXISTS c").equals("1"));
    server.setLeader("orders-0-1");

    var drained = server.frontend.drain(Duration.ZERO);
    assertThatThrownBy(observer::receive).isInstanceOf(EOFException.class);
    // A closed socket would answer this with a reset, and discard its output.
    client.send("PING");

    assertThat(client.receive(readCount))
        .allMatch(reply -> reply.length() == 1 << 20 || reply.equals(MOVED_TO_NEW_LEADER));
    assertThat(client.receive()).isEqualTo("1");
    assertThat(drained).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void drainAnswersTheRestOfAPipelineThatRedisPyIsSending() throws Exception {
    startLeader();
    client.call("CLIENT SETINFO LIB-NAME redis-py");
    client.sendRaw("INCR b\r\nINCR");
    assertThat(client.receive()).isEqualTo("1");
    server.replica.stopServing(ProposalCallback::onNotApplied);
    server.setLeader("orders-0-1");

    var drained = server.frontend.drain(Duration.ZERO);
    Thread.sleep(700);
    client.sendRaw(" b\r\n");

    assertThat(client.receive()).isEqualTo(MOVED_TO_NEW_LEADER);
    assertThat(drained).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  @ExpectedToFail(
      value = "A pause between two requests of a pipeline looks like its end",
      withExceptions = IOException.class)
  void drainAnswersAPipelineOfRedisPyThatStallsBetweenTwoRequests() throws Exception {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME redis-py", "INCR b");
    server.frontend.drain(Duration.ZERO).completeOnTimeout(false, 30, TimeUnit.SECONDS).join();

    assertThat(client.call("INCR b")).isEqualTo("2");
  }

  @Test
  void drainEndsAPipelineOfRedisPyAtTheCloseTimeout() throws IOException {
    startLeaderWithStallTimeout(Duration.ofMillis(200));
    client.callAll("CLIENT SETINFO LIB-NAME redis-py", "INCR b");
    client.sendRaw("SET b ");

    var drained = server.frontend.drain(Duration.ZERO);

    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(() -> {
          if (!drained.isDone()) {
            client.sendRaw("x");
          }
          return drained.isDone();
        });
  }

  @Test
  void pipelineOfRedisPyThatOutlastsADrainEndsInAMalformedReply() throws IOException {
    startLeader();
    client.call("CLIENT SETINFO LIB-NAME redis-py");
    client.sendRaw("INCR b\r\nINCR");
    assertThat(client.receive()).isEqualTo("1");

    // The close timeout of this drain has already ended.
    var _ = server.frontend.drain(Duration.ofHours(-1));

    assertThat(client.receiveRemainingText()).endsWith("*0\r\nNOTAPPLIED\r\n");
  }

  @Test
  void drainEndsIfAClientDoesNotReadTheReplyOfItsWrite() throws IOException {
    sendWriteBehindALargeReply();

    assertThat(server.frontend.drain(Duration.ZERO)).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  @ExpectedToFail(
      value = "A stop cannot wait without a limit for a client that reads nothing",
      withExceptions = IOException.class)
  void clientThatStallsDuringADrainGetsTheReplyOfItsWrite() throws IOException {
    sendWriteBehindALargeReply();
    RespSocket observer = server.connect();
    await().pollInSameThread().until(() -> observer.call("EXISTS c").equals("1"));

    assertThat(server.frontend.drain(Duration.ZERO)).succeedsWithin(Duration.ofSeconds(30));

    assertThat(client.receive(2).getLast()).isEqualTo("1");
  }

  @Test
  void drainWaitsForAClientThatPausesForLongerThanTheStallTimeout() throws IOException {
    sendWriteBehindALargeReply(Duration.ofSeconds(2));
    RespSocket observer = server.connect();
    await().pollInSameThread().until(() -> observer.call("EXISTS c").equals("1"));

    server.frontend.drain(Duration.ZERO);
    server.waitOnCoreLoop(3);

    assertThat(client.receive(2).getLast()).isEqualTo("1");
  }

  private void sendWriteBehindALargeReply() throws IOException {
    sendWriteBehindALargeReply(Duration.ofMillis(200));
  }

  private void sendWriteBehindALargeReply(Duration stallTimeout) throws IOException {
    startLeaderWithStallTimeout(stallTimeout);
    client.call("SET b " + "x".repeat(8 << 20));
    client.send("GET b", "INCR c");
  }

  private void startLeaderWithStallTimeout(Duration stallTimeout) throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(minute, new ConnectionOptions(minute, stallTimeout, 10, 64 << 20), 1),
        false);
    server.replica.startServing();
  }

  @Test
  void watermarkCoversTheWriteBeforeItInAPipeline() throws IOException {
    startLeader();
    client.call("SET b 0");

    var replies = client.callAll("SET b 1", "RJ.WATERMARK");

    assertThat(replies).containsExactly("OK", client.call("RJ.WATERMARK"));
  }

  @Test
  void followerAnswersReadsAfterReadOnlyWithAsk() throws IOException {
    startFollower();
    server.setLeader("orders-0-1");

    assertThat(client.callAll("READONLY", "GET b", "DBSIZE", "GET a", "SET b 1"))
        .containsExactly(
            "OK",
            "-ASK 3300 127.0.0.1:7003",
            "-MOVED 0 127.0.0.1:7003",
            "-MOVED 15495 127.0.0.1:7009",
            MOVED_TO_NEW_LEADER);
    assertThat(client.callAll("READWRITE", "GET b")).endsWith(MOVED_TO_NEW_LEADER);
  }

  @Test
  void keepsLastLeaderInSlotMapDuringElection() throws IOException {
    startFollower();
    server.setLeader("orders-0-2");
    server.clearLeader();

    assertThat(client.call("CLUSTER NODES").lines())
        .hasSize(6)
        .anyMatch(line ->
            line.matches("[0-9a-f]{40} 127.0.0.1:7006@7007 master - 0 0 2 connected 0-8191"))
        .anyMatch(
            line -> line.matches("[0-9a-f]{40} 127.0.0.1:7000@7001 myself,slave [0-9a-f]{40} .*"))
        .anyMatch(line -> line.endsWith("connected 8192-16383"));
  }

  private void startLeaderWithUncommitted(String... commands) throws IOException {
    startLeader();
    server.replica.stopCommitting();
    client.send(commands);
    await().until(server.replica::hasUncommittedProposal);
  }

  private void waitUntilHolding() {
    await().until(() -> server.getCount(ConnectionCounter.HOLDS) > 0);
  }
}
