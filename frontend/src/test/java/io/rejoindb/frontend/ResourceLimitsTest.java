package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.loop.ManagedConnection;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.connection.session.RequestCountLimit;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.resp.Reply;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ResourceLimitsTest extends FrontendTestBase {
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final String LARGE_SET = "SET b " + "x".repeat(100_000);
  private static final String INCOMPLETE_SET = "*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$4000000\r\nstalled";

  @Test
  void refusesOversizedValueAtItsHeaderAndStaysUsable() throws IOException {
    startLeader();
    int length = (8 << 20) + 1;

    client.sendRaw("*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$" + length + "\r\n");
    assertThat(client.receive()).contains("exceeds the limit of 8388608");

    client.sendRaw("x".repeat(length) + "\r\nGET b\r\n");
    assertThat(client.receive()).isEqualTo("nil");
  }

  @Test
  void answersEarlierRequestsBeforeClosingOnMalformedInput() throws IOException {
    startLeader();

    client.sendRaw("SET b 1\r\nNOSUCH x\r\n*1\r\n#3\r\n");

    assertThat(client.receive(3))
        .containsExactly(
            "OK",
            "-ERR unknown command 'NOSUCH', with args beginning with: 'x' ",
            "-ERR Protocol error: expected '$', got '#'");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void repliesThatSpanManyBuffersArriveIntact() throws IOException {
    startLeader();
    String digits =
        IntStream.range(0, 60_000).mapToObj(Integer::toString).collect(Collectors.joining());

    for (int length : new int[] {64 << 10, (64 << 10) + 1, 128 << 10, digits.length()}) {
      Reply value = Reply.bulk(digits.substring(0, length));
      client.call("SET b " + digits.substring(0, length));
      client.send("MGET b {b}missing b", "GET b");

      assertThat(client.receiveReply()).isEqualTo(Reply.array(value, Reply.NULL, value));
      assertThat(client.receiveReply()).isEqualTo(value);
    }
  }

  @Test
  void boundsMemoryOfSlowReaderAndLosesNoReply() throws IOException {
    startLeader();
    String value = "v".repeat(256 << 10);
    client.call("SET b " + value);

    client.send(Collections.nCopies(1_000, "GET b").toArray(String[]::new));
    RespSocket observer = server.connect();
    await().until(() -> getReservedBytes(observer) > 256 << 10);

    for (int replyIndex = 0; replyIndex < 1_000; replyIndex++) {
      assertThat(getReservedBytes(observer)).isLessThan(40 << 20);
      assertThat(client.receive().length()).isEqualTo(value.length());
    }
    await().until(() -> getReservedBytes(observer) == 0);
  }

  @Test
  void servesOtherClientsWhileAPartialRequestExceedsTheBudget() throws IOException {
    startLeaderWithBudget(1 << 20);
    server.connect().sendRaw(INCOMPLETE_SET);
    await().until(() -> getReservedBytes(client) > 1 << 20);

    assertThat(client.callAll(LARGE_SET, "INCR c")).containsExactly("OK", "1");
    assertThat(server.getCount(ConnectionCounter.CONNECTIONS_EVICTED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesAPausedRequestForWhoseMemoryAnotherWaits(boolean isInTransaction) throws IOException {
    Duration stallTimeout = ConnectionOptions.createDefault().stallTimeout();
    startServer(
        new FrontendOptions(MINUTE, new ConnectionOptions(MINUTE, stallTimeout, 10, 1 << 20), 1),
        false);
    server.replica.startServing();
    RespSocket paused = server.connect();
    if (isInTransaction) {
      paused.callAll("MULTI", "SET {b}earlier 1");
    }
    paused.sendRaw(INCOMPLETE_SET);
    await().atMost(MINUTE).until(() -> getReservedBytes(client) > 1 << 20);

    assertThat(client.call("SET c " + "x".repeat(4 << 20))).isEqualTo("OK");

    assertThat(server.getCount(ConnectionCounter.CONNECTIONS_EVICTED)).isZero();
    assertThat(paused.receive()).startsWith("-NOTAPPLIED overload:");
    paused.sendRaw("x".repeat(4_000_000 - "stalled".length()) + "\r\n");
    if (isInTransaction) {
      assertThat(paused.call("EXEC")).startsWith("-EXECABORT");
    }
    assertThat(paused.call("EXISTS b {b}earlier")).isEqualTo("0");
  }

  /** Without worker loops, the order of the core loop's timers decides the result. */
  @Test
  void refusesAPausedRequestWithinTwoSecondsOfAnotherOnesWait() throws IOException {
    Duration stallTimeout = ConnectionOptions.createDefault().stallTimeout();
    startServer(
        new FrontendOptions(MINUTE, new ConnectionOptions(MINUTE, stallTimeout, 10, 1 << 20), 0),
        false);
    server.replica.startServing();
    RespSocket paused = server.connect();
    paused.sendRaw(INCOMPLETE_SET);
    await().atMost(MINUTE).until(() -> getReservedBytes(client) > 1 << 20);
    FutureTask<String> reply = new FutureTask<>(() -> client.call("SET c " + "x".repeat(4 << 20)));
    Thread.startVirtualThread(reply);
    await()
        .atMost(MINUTE)
        .until(() ->
            server.frontend.getContext().connections().memoryBudget().hasWaiters()
                || reply.isDone());

    server.waitOnCoreLoop(2);

    paused.sendRaw("x".repeat(4_000_000 - "stalled".length()) + "\r\n");
    assertThat(paused.receive()).startsWith("-NOTAPPLIED overload:");
    assertThat(reply).succeedsWithin(MINUTE).isEqualTo("OK");
  }

  @Test
  @ExpectedToFail(
      value = "A request that keeps arriving holds its memory until the stall timeout",
      withExceptions = AssertionError.class)
  void servesALargeRequestWhileASlowRequestExceedsTheBudget() throws Exception {
    startLeaderWithBudget(1 << 20);

    assertLargeRequestIsServedBesideSlowRequest();
  }

  @Test
  @ExpectedToFail(
      value = "A request that keeps arriving holds its memory for 10 s by default",
      withExceptions = AssertionError.class)
  void servesALargeRequestBesideASlowRequestWithTheDefaultStallTimeout() throws Exception {
    Duration stallTimeout = ConnectionOptions.createDefault().stallTimeout();
    startServer(
        new FrontendOptions(MINUTE, new ConnectionOptions(MINUTE, stallTimeout, 10, 1 << 20), 1),
        false);
    server.replica.startServing();

    assertLargeRequestIsServedBesideSlowRequest();
  }

  private void assertLargeRequestIsServedBesideSlowRequest() throws Exception {
    RespSocket slow = server.connect();
    slow.sendRaw(INCOMPLETE_SET);
    await().atMost(MINUTE).until(() -> getReservedBytes(client) > 1 << 20);
    FutureTask<String> reply = new FutureTask<>(() -> client.call("SET c " + "x".repeat(4 << 20)));

    Thread.startVirtualThread(reply);
    for (int byteCount = 0; byteCount < 20; byteCount++) {
      slow.sendRaw("x");
      Thread.sleep(100);
    }

    assertThat(reply).succeedsWithin(Duration.ZERO).isEqualTo("OK");
  }

  @Test
  void movesAConnectionOffTheCoreLoopBeforeItsLargeRequestRuns() throws IOException {
    startFollower();
    RespSocket observer = server.connect();
    client.sendRaw("*10002\r\n$6\r\nCONFIG\r\n$3\r\nGET\r\n");
    await().until(() -> getReservedBytes(observer) > 256 << 10);

    CompletableFuture<Boolean> release = new CompletableFuture<>();
    server.blockCoreLoop(release);
    try {
      client.sendRaw("$9\r\ndatabases\r\n".repeat(10_000));
      assertThat(client.receive()).contains("databases");
    } finally {
      release.complete(true);
    }
  }

  @Test
  void abortsATransactionWhoseComputedRepliesExceedTheLimit() throws IOException {
    startLeader();
    client.call("MSET {b}1 " + "a".repeat(50) + " {b}2 " + "ab".repeat(50));
    String reply = client.call("RJ.TXN b DO 2 INCR b" + " DO 4 LCS {b}1 {b}2 IDX".repeat(20_000));
    assertThat(reply.substring(0, 100)).startsWith("-TXNABORT").contains("reads more than");
    assertThat(client.call("EXISTS b")).isEqualTo("0");
  }

  @Test
  void servesOtherClientsBesideReadersThatTakeNothing() throws IOException {
    startLeaderWithBudget(4 << 20);
    client.call("SET c " + "v".repeat(1 << 20));
    for (int index = 0; index < 20; index++) {
      server.connect().send(Collections.nCopies(60, "GET c").toArray(String[]::new));
    }
    await().until(() -> getReservedBytes(client) > 2 << 20);

    for (int index = 0; index < 20; index++) {
      assertThat(client.call(LARGE_SET)).isEqualTo("OK");
      assertThat(client.call("GET b")).hasSize(100_000);
      assertThat(getReservedBytes(client)).isLessThanOrEqualTo(4 << 20);
    }
  }

  @Test
  void countsWatchedKeysAndQueuedCommandsUntilTheyAreDropped() throws IOException {
    startLeader();
    RespSocket observer = server.connect();

    client.call(
        IntStream.range(0, 20_000)
            .mapToObj(index -> " {b}" + index)
            .collect(Collectors.joining("", "WATCH", "")));
    assertThat(getReservedBytes(observer)).isGreaterThan(2_500_000);
    client.callAll("MULTI", "SET b " + "x".repeat(2_000_000));
    assertThat(getReservedBytes(observer)).isGreaterThan(4_500_000);

    client.call("DISCARD");
    await().until(() -> getReservedBytes(observer) == 0);
  }

  @Test
  void endsATransactionWhoseExecLacksMemory() throws IOException {
    startServer(
        new FrontendOptions(
            MINUTE, new ConnectionOptions(MINUTE, Duration.ofMillis(100), 100, 0), 0),
        false);
    server.replica.startServing();
    server.replica.stopCommitting();
    // This write holds the overcommit for as long as it is uncommitted.
    client.send("SET b " + "x".repeat(10_000));
    await().until(server.replica::hasUncommittedProposal);

    // For some of these lengths, SET fits in the allowance and EXEC does not.
    List<RespSocket> sockets = new ArrayList<>();
    int allowanceBytes = MemoryUse.REQUESTS.getAllowanceBytes();
    for (int length = allowanceBytes - 600; length < allowanceBytes; length += 50) {
      sockets.add(server.connect());
      sockets.getLast().send("MULTI", "SET c " + "x".repeat(length), "EXEC", "PING");
    }

    List<List<String>> replies = new ArrayList<>();
    for (RespSocket socket : sockets) {
      replies.add(socket.receive(4));
    }
    assertThat(replies).extracting(List::getLast).containsOnly("PONG");
    assertThat(replies)
        .anyMatch(each ->
            each.get(1).equals("QUEUED") && each.get(2).startsWith("-NOTAPPLIED overload:"));
  }

  @Test
  void evictsOnlyTheStalledConnectionThatExhaustsMemory() throws IOException {
    startServer(
        new FrontendOptions(
            MINUTE, new ConnectionOptions(MINUTE, Duration.ofMillis(100), 10, 1 << 20), 1),
        false);
    server.replica.startServing();
    client.call("SET b 0");
    RespSocket stalled = server.connect();

    stalled.sendRaw(INCOMPLETE_SET);

    assertThatThrownBy(stalled::receive).isInstanceOf(EOFException.class);
    await().until(() -> getReservedBytes(client) == 0);
    assertThat(client.call(LARGE_SET)).isEqualTo("OK");
    assertThat(server.getCount(ConnectionCounter.CONNECTIONS_EVICTED)).isOne();
  }

  /** The client reads nothing until it has sent all, and would repeat the write after a close. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void pipelineBeyondBothLimitsEndsInAMalformedReply() throws IOException {
    startServer(
        new FrontendOptions(
            MINUTE, new ConnectionOptions(MINUTE, Duration.ofMillis(500), 10, 4 << 20), 1),
        false);
    server.replica.startServing();
    String key = "{b}" + "k".repeat(4_000);
    client.call("SET " + key + " " + "v".repeat(4_000));

    client.sendRaw("INCR b\r\n" + ("GET " + key + "\r\n").repeat(15_000));

    assertThat(client.receiveRemainingText()).startsWith(":1\r\n").endsWith("*0\r\nNOTAPPLIED\r\n");
  }

  @Test
  void limitsTheDecodedRequestsOfAllConnectionsAndLosesNone() throws IOException {
    startServer(
        new FrontendOptions(MINUTE, new ConnectionOptions(MINUTE, MINUTE, 100, 64 << 20), 0),
        false);
    String[] pipeline = Collections.nCopies(2_048, "GET b").toArray(String[]::new);
    for (int index = 0; index < RequestCountLimit.MAX_REQUEST_COUNT / pipeline.length; index++) {
      server.connect().send(pipeline);
    }
    await()
        .until(() ->
            server.getCount(ConnectionCounter.COMMANDS) == RequestCountLimit.MAX_REQUEST_COUNT);
    int expectedCount =
        RequestCountLimit.MAX_REQUEST_COUNT + RequestCountLimit.ALLOWANCE_REQUEST_COUNT;

    client.send(pipeline);
    await().until(() -> server.getCount(ConnectionCounter.COMMANDS) >= expectedCount);

    assertThat(server.connect().call("PING")).isEqualTo("PONG");
    assertThat(server.getCount(ConnectionCounter.COMMANDS)).isEqualTo(expectedCount + 1);
    server.replica.startServing();
    assertThat(client.receive(pipeline.length)).containsOnly("nil");
  }

  @Test
  void refusesConnectionsBeyondTheLimit() throws IOException {
    startServer(
        new FrontendOptions(MINUTE, new ConnectionOptions(MINUTE, MINUTE, 1, 1 << 20), 1), false);

    assertThat(server.connect().receive()).isEqualTo("-ERR max number of clients reached");
    assertThat(client.call("PING")).isEqualTo("PONG");
  }

  @Test
  void keepsOrderOfLongPipelineWhileConnectionMovesToWorkerLoop() throws IOException {
    startLeader();
    int commandCount = 50_000;

    client.send(
        IntStream.range(0, commandCount)
            .mapToObj(i -> i % 2 == 0 ? "INCR b" : "GET b")
            .toArray(String[]::new));

    assertThat(client.receive(commandCount))
        .isEqualTo(
            IntStream.range(0, commandCount).mapToObj(i -> Integer.toString(i / 2 + 1)).toList());
    assertThat(Thread.getAllStackTraces().keySet())
        .anyMatch(thread -> thread.getName().startsWith("client-"));
  }

  @Test
  void idleConnectionsReturnToTheCoreLoopWhenHeavyLoadEnds() throws Exception {
    startLeader();
    ConnectionLoops loops = server.frontend.getContext().connections().loops();
    while (loops.chooseLoop(1).equals(loops.getCoreLoop())) {
      client.send(Collections.nCopies(2_000, "PING").toArray(String[]::new));
      client.receive(2_000);
    }
    assertThat(server.connect().call("PING")).isEqualTo("PONG");

    Set<ManagedConnection> returned = ConcurrentHashMap.newKeySet();
    for (int attempt = 0; attempt < 300 && returned.size() < 2; attempt++) {
      Thread.sleep(100);
      loops.getCoreLoop().executeForEach(returned::add);
    }

    assertThat(returned).hasSize(2);
  }

  @Test
  void servesClientThatReadsOnlyAfterSendingItsWholePipeline() throws IOException {
    startLeader();
    String value = "v".repeat(100_000);

    client.send(Collections.nCopies(250, "ECHO " + value).toArray(String[]::new));

    assertThat(client.receive(250)).containsOnly(value);
  }

  @Test
  void answersEveryRequestSentBeforeClientShutDownItsOutput() throws IOException {
    startLeader();

    client.send(Collections.nCopies(10_000, "INCR b").toArray(String[]::new));
    client.shutdownOutput();

    assertThat(client.receive(10_000).getLast()).isEqualTo("10000");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void sendsLargeRepliesToSlowReaderThatShutDownItsOutput() throws IOException {
    startLeader();
    String value = "v".repeat(256 << 10);
    client.call("SET b " + value);
    RespSocket observer = server.connect();

    client.send("SET b " + value);
    client.send(Collections.nCopies(200, "GET b").toArray(String[]::new));
    client.shutdownOutput();
    await().until(() -> getReservedBytes(observer) > 512 << 10);

    assertThat(client.receive()).isEqualTo("OK");
    assertThat(client.receive(200)).allMatch(value::equals);
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void answersClientsThatShutDownTheirOutputRightAfterConnecting() throws IOException {
    startLeader();

    for (int connectionIndex = 0; connectionIndex < 500; connectionIndex++) {
      try (RespSocket socket = server.connect()) {
        socket.send("ECHO hello");
        socket.shutdownOutput();
        assertThat(socket.receive()).isEqualTo("hello");
      }
    }
  }

  @Test
  void freesConnectionsThatCloseWhileTheyMoveOrWait() throws IOException {
    startLeader();

    for (int connectionIndex = 0; connectionIndex < 200; connectionIndex++) {
      try (RespSocket socket = server.connect()) {
        socket.send(Collections.nCopies(connectionIndex * 5, "INCR b").toArray(String[]::new));
      }
    }

    await().until(() -> server.getCount(ConnectionCounter.CONNECTIONS_ACCEPTED) == 201);
    await().until(() -> server.frontend.getConnectionCount() == 1 && getReservedBytes(client) == 0);
  }

  @Test
  void ignoresBodyOfHttpRequest() throws IOException {
    startLeader();

    client.sendRaw("POST / HTTP/1.1\r\nHost: localhost\r\n\r\nSET b 1\r\n");

    assertThat(client.receive()).startsWith("-ERR Protocol error: expected RESP, but got HTTP");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
    assertThat(server.connect().call("GET b")).isEqualTo("nil");
  }

  @Test
  void holdsAndThenServesManyConnections() throws IOException {
    startFollower();
    List<RespSocket> sockets = new ArrayList<>();
    while (sockets.size() < 400) {
      sockets.add(server.connect());
      sockets.getLast().send("INCR b");
    }
    await().until(() -> server.getCount(ConnectionCounter.HOLDS) == sockets.size());

    server.replica.startServing();

    List<String> replies = new ArrayList<>();
    for (RespSocket socket : sockets) {
      replies.add(socket.receive());
    }
    assertThat(replies).doesNotHaveDuplicates().contains("1", "400");
  }
}
