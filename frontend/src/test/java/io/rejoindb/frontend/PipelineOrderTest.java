package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.resp.RespProtocolException;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No write of a pipeline is applied behind one that was refused. */
class PipelineOrderTest extends FrontendTestBase {
  private static final String OVERSIZED_SET = "SET {b}large " + "x".repeat((8 << 20) + 1);
  private static final String REDIS_PY_HANDSHAKE = "CLIENT SETINFO LIB-NAME redis-py";

  @Test
  void refusesTheWritesBehindAnOversizedOne() throws IOException {
    startLeader();

    var replies =
        client.callAll(
            "SET b 1", OVERSIZED_SET, "SET b 2", "MULTI", "SET c 3", "EXEC", "GET b", "GET c");

    assertThat(listCodes(replies))
        .containsExactly("OK", "-ERR", "-NOTAPPLIED", "OK", "QUEUED", "-NOTAPPLIED", "1", "nil");
    assertWriteNeedsNewConnection();
  }

  @Test
  void refusalCoversAPipelineThatIsLongerThanTheQueue() throws IOException {
    startLeader();
    List<String> commands = new ArrayList<>(Collections.nCopies(20_000, "INCR b"));
    commands.addFirst(OVERSIZED_SET);

    var replies = client.callAll(commands.toArray(String[]::new));

    assertThat(listCodes(replies)).containsOnly("-ERR", "-NOTAPPLIED");
    assertThat(client.call("GET b")).isEqualTo("nil");
  }

  @Test
  void refusalCoversAWriteThatWasPartlyReceived() throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(
            Duration.ofMillis(50), new ConnectionOptions(minute, minute, 10, 1 << 20), 1),
        false);
    client.sendRaw("SET b 1\r\nSET {b}done");
    assertThat(client.receive()).startsWith("-NOTAPPLIED no leader");

    server.replica.startServing();
    client.sendRaw(" 1\r\n");

    assertThat(client.receive()).startsWith("-NOTAPPLIED");
    assertThat(client.call("GET {b}done")).isEqualTo("nil");
    assertWriteNeedsNewConnection();
  }

  @Test
  void writeBehindOneOfUnknownOutcomeIsNotSubmittedAgain() throws IOException {
    startLeader();
    server.replica.stopCommitting();
    client.sendRaw("SET b 1\r\nSET {b}done");
    await().until(server.replica::hasUncommittedProposal);

    server.replica.stopServing(ProposalCallback::onOutcomeUnknown);
    server.replica.startServing();
    client.sendRaw(" 1\r\n");

    assertThat(listCodes(client.receive(2))).containsExactly("-UNKNOWNOUTCOME", "-NOTAPPLIED");
    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void newLeaderRedirectsTheRestOfARedirectedPipeline() throws IOException {
    redirectWriteAndBecomeLeader();

    client.sendRaw(" 1\r\nGET b\r\nSET c 1\r\n");

    assertThat(client.receive(3))
        .containsExactly(
            "-MOVED 3300 127.0.0.1:7003",
            "-MOVED 3300 127.0.0.1:7003",
            "-MOVED 7365 127.0.0.1:7003");
    try (var otherClient = server.connect()) {
      assertThat(otherClient.call("DBSIZE")).isEqualTo("0");
    }
    assertWriteNeedsNewConnection();
  }

  @Test
  void closesAConnectionThatDoesNotPauseDuringARefusal() throws Exception {
    startLeader();

    client.send(OVERSIZED_SET);
    sendWithoutPause("INCR b");

    try (var otherClient = server.connect()) {
      assertThat(otherClient.call("GET b")).isEqualTo("nil");
    }
    assertThat(listCodes(client.receive(2))).containsExactly("-ERR", "-NOTAPPLIED");
  }

  @Test
  void redirectionCoversAWriteBehindManyOtherCommands() throws Exception {
    startFollower();
    server.setLeader("orders-0-1");
    assertThat(client.call("GET b")).startsWith("-MOVED");
    client.send("SET b 1");
    int pingCount = sendWithoutPause("PING");
    server.setLeader("orders-0-0");
    server.replica.startServing();

    client.sendRaw("SET {b}done 1\r\n");

    assertThat(client.receive(pingCount + 2).getLast()).startsWith("-MOVED");
  }

  @Test
  void slotThatArrivesDuringItsPipelineIsRedirected() throws Exception {
    startLeader();
    client.sendRaw("SET a 1\r\nSET a");
    assertThat(client.receive()).startsWith("-MOVED");

    acquireAllSlots();
    client.sendRaw(" 2\r\n");

    assertThat(client.receive()).startsWith("-MOVED");
  }

  @Test
  void redirectionCoversASlotThatArrivesMuchLater() throws Exception {
    startLeader();
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    for (int count = 0; count < 250; count++) {
      assertThat(client.call("SET b 1")).isEqualTo("OK");
      Thread.sleep(12);
    }

    acquireAllSlots();

    assertThat(client.call("SET a 2")).startsWith("-MOVED");
    assertThat(reconnectAfterClose().callAll("GET a", "SET a 1")).containsExactly("nil", "OK");
  }

  @Test
  void writeToASlotThatStaysIsExecutedBehindOneToAReturnedSlot() throws IOException {
    startLeader();
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    acquireAllSlots();

    assertThat(listCodes(client.callAll("SET a 2", "SET b 1"))).containsExactly("-MOVED", "OK");

    assertThat(reconnectAfterClose().callAll("GET a", "GET b")).containsExactly("nil", "1");
  }

  @Test
  void redirectsAReadBehindAWriteToAReturnedSlot() throws Exception {
    startLeader();
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    Thread.sleep(300);
    acquireAllSlots();

    assertThat(listCodes(client.callAll("SET a 2", "GET a", "GET b")))
        .containsExactly("-MOVED", "-MOVED", "nil");
  }

  @Test
  void newLeaderTakesNoSlotForReturnedBeforeItHasReadItsOwnership() throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(
            Duration.ofMillis(50), new ConnectionOptions(minute, minute, 10, 1 << 20), 1),
        false);
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    acquireAllSlots();

    server.replica.startServingWithoutState();

    assertThat(client.call("GET a")).startsWith("-NOTAPPLIED the slot is moving");
    assertThat(client.call("PING")).isEqualTo("PONG");
  }

  @Test
  void refusesAKeylessReadBehindAWriteToAReturnedSlot() throws IOException {
    startLeader();
    assertThat(client.callAll("SET a 1", "DBSIZE")).endsWith("0");
    acquireAllSlots();

    assertThat(listCodes(client.callAll("SET a 2", "DBSIZE")))
        .containsExactly("-MOVED", "-NOTAPPLIED");
  }

  @Test
  void redirectsAReadOfAReturnedSlotAfterAPause() throws Exception {
    startLeader();
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    Thread.sleep(300);
    acquireAllSlots();

    assertThat(client.call("GET a")).startsWith("-MOVED");
    assertThat(reconnectAfterClose().call("GET a")).isEqualTo("nil");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GET b", "DBSIZE"})
  void newLeaderExecutesNoReadBehindARedirectedWriteAfterAPause(String read) throws Exception {
    redirectWriteAndBecomeLeaderAfterPause("SET b 1");

    client.send(read);

    // A server that was too busy to notice the pause redirects the read.
    assertThat(receiveUnlessClosed()).matches("closed|-MOVED.*");
  }

  @Test
  @ExpectedToFail(
      value = "The server cannot tell that the client has read the redirection",
      withExceptions = IOException.class)
  void connectionWithoutPipelinesStaysOpenWhenItsRedirectedSlotReturns() throws IOException {
    startLeader();
    assertThat(client.call("SET a 1")).startsWith("-MOVED");

    acquireAllSlots();

    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(200))
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(client.call("SET a 2")).isEqualTo("OK"));
  }

  @Test
  @ExpectedToFail(
      value = "The call has the same bytes as the rest of a redirected pipeline",
      withExceptions = AssertionError.class)
  void pooledConnectionOfGoRedisIsNotRedirectedForAReturnedSlot() throws IOException {
    startLeader();
    client.callAll("HELLO 3", "CLIENT SETINFO LIB-NAME go-redis(,go1.24.0)");
    String redirection = client.call("INCR a");
    acquireAllSlots();
    String otherReply = server.connect().call("INCR a");
    if (!redirection.startsWith("-MOVED") || !otherReply.equals("1")) {
      throw new IllegalStateException(
          "expected MOVED and 1, got " + redirection + ", " + otherReply);
    }

    assertThat(client.call("INCR a")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void redisPyGetsAskForAWholePipelineAfterTheLeadershipReturns(boolean startsWithRead)
      throws Exception {
    redirectWriteAndBecomeLeaderAfterPause(REDIS_PY_HANDSHAKE, "SET b 0", "GET b");

    var replies =
        startsWithRead ? client.callAll("GET b", "SET b 1") : client.callAll("SET b 1", "GET b");

    assertThat(replies).containsOnly("-ASK 3300 " + server.topology.getSelf().address());
    assertThat(client.call("ASKING")).isEqualTo("OK");
    assertThat(client.callAll("GET b", "SET b 2", "GET b")).containsExactly("nil", "OK", "2");
  }

  @ParameterizedTest
  @CsvSource({"GET a, 0", "SET a 2, 0", "GET a, 300", "SET a 2, 300"})
  void redisPyKeepsItsConnectionWhenItsRedirectedSlotReturns(String command, int pauseMillis)
      throws Exception {
    redirectRedisPyWrite();
    Thread.sleep(pauseMillis);
    acquireAllSlots();

    assertThat(listCodes(client.callAll(command, "SET b 1"))).containsOnly("-ASK");

    assertThat(client.call("ASKING")).isEqualTo("OK");
    assertThat(client.callAll("GET a", "INCR a", "INCR b")).containsExactly("nil", "1", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INCR b", "ASKING", "MULTI"})
  void redisPyGetsAnUnsolicitedErrorAfterARefusal(String nextCommand) throws IOException {
    refuseRedisPyAndBecomeLeader("INCR b");

    assertThat(client.receive()).startsWith("-NOTAPPLIED");
    client.send(nextCommand, "INCR b", "EXEC");

    assertAbortedWithoutWrites();
  }

  @Test
  @ExpectedToFail(
      value = "The server cannot tell that the client has read the refusal",
      withExceptions = RespProtocolException.class)
  void redisPyGetsAValidReplyToAWriteAfterARefusal() throws IOException {
    refuseWritesAndBecomeLeader(List.of("HELLO 3", REDIS_PY_HANDSHAKE), "INCR b");

    assertThat(client.call("INCR b")).matches("1|-NOTAPPLIED .*");
  }

  @Test
  void refusalOfRedisPyWithResp3AbortsOnlyALaterWrite() throws IOException {
    refuseWritesAndBecomeLeader(List.of("HELLO 3", REDIS_PY_HANDSHAKE), "INCR b");

    assertThat(client.call("GET b")).isEqualTo("nil");
    client.send("INCR b");

    assertAbortedWithoutWrites();
  }

  @Test
  void refusalWithinATransactionOfRedisPyAbortsOnlyALaterWrite() throws IOException {
    startLeader();
    client.callAll(REDIS_PY_HANDSHAKE, "WATCH b");
    assertThat(client.call(OVERSIZED_SET)).startsWith("-ERR");

    assertThat(client.call("GET b")).isEqualTo("nil");
    client.send("SET b 1");

    assertAbortedWithoutWrites();
  }

  @Test
  void askingWithinAPipelineOfRedisPyProvesNothing() throws IOException {
    redirectRedisPyWrite();
    acquireAllSlots();

    assertThat(listCodes(client.callAll("SET a 2", "ASKING", "SET a 3")))
        .containsExactly("-ASK", "OK", "-ASK");
  }

  @Test
  void pipelineOfRedisPyGetsNoHoleAfterFourStalls() throws Exception {
    refuseRedisPyAndBecomeLeader("SET b 0");

    for (int count = 1; count <= 4; count++) {
      client.send("SET b " + count);
      Thread.sleep(200);
    }

    assertThat(client.receive()).startsWith("-NOTAPPLIED");
    assertAbortedWithoutWrites();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3_000})
  void redirectedPipelineOfRedisPyGetsNoHoleAfterAnyStalls(int valueLength) throws IOException {
    String write = "SET a " + "x".repeat(valueLength);
    redirectRedisPyWrite();
    acquireAllSlots();

    for (int count = 0; count < 8; count++) {
      assertThat(listCodes(client.callAll(write, write))).isSubsetOf("-ASK", "-TRYAGAIN");
    }
    client.send(write);

    assertAbortedWithoutWrites();
  }

  @Test
  void redisPyIsNotAbortedWhileItResendsOnAnotherConnection() throws IOException {
    redirectRedisPyWrite();
    acquireAllSlots();

    try (var otherClient = server.connect()) {
      otherClient.call(REDIS_PY_HANDSHAKE);
      for (int count = 1; count <= 20; count++) {
        assertThat(client.call("INCR a")).startsWith("-ASK");
        assertThat(otherClient.call("ASKING")).isEqualTo("OK");
        assertThat(client.call("INCR a")).startsWith("-TRYAGAIN");
        assertThat(otherClient.call("INCR a")).isEqualTo(String.valueOf(count));
      }
    }
  }

  @Test
  void redisPyGetsTryAgainAfterAskAlthoughItHasResentTheRequest() throws IOException {
    redirectRedisPyWrite();
    acquireAllSlots();
    assertThat(client.call("INCR a")).startsWith("-ASK");

    try (var otherClient = server.connect()) {
      otherClient.callAll(REDIS_PY_HANDSHAKE, "INCR a");
    }

    assertThat(client.call("INCR a")).startsWith("-TRYAGAIN");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionOfRedisPyStartsACall(boolean isWatched) throws IOException {
    redirectRedisPyWrite();
    acquireAllSlots();

    if (isWatched) {
      assertThat(client.call("WATCH a")).isEqualTo("OK");
    }

    assertThat(client.callAll("MULTI", "INCR a", "EXEC")).endsWith("[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"6.2.0", "6.10.1", "7.0.0", "10.1.0"})
  void ioredisKeepsItsConnectionAfterARefusal(String version) throws IOException {
    refuseWritesAndBecomeLeader(createIoredisHandshake(version), "INCR b");

    assertThat(listCodes(client.callAll("INCR b", "INCR b")))
        .containsExactly("-ASK", "-NOTAPPLIED");
    assertThat(listCodes(client.callAll("ASKING", "INCR b", "INCR b")))
        .containsExactly("OK", "-NOTAPPLIED", "1");
  }

  @Test
  void pipelineOfIoredisGetsNoHoleAfterAnyPauses() throws IOException {
    refuseWritesAndBecomeLeader(createIoredisHandshake("6.2.0"), "INCR b");

    for (int count = 0; count < 8; count++) {
      assertThat(client.call("INCR b")).startsWith("-ASK");
    }
    client.send("INCR b");

    assertAbortedWithoutWrites();
  }

  @Test
  void transactionThatIoredisResendsAfterAskFails() throws IOException {
    refuseWritesAndBecomeLeader(createIoredisHandshake("6.2.0"), "INCR b");
    assertThat(client.callAll("MULTI", "INCR b", "EXEC").getLast()).startsWith("-ASK");

    assertThat(listCodes(client.callAll("ASKING", "MULTI", "INCR b", "EXEC", "INCR b")))
        .containsExactly("OK", "OK", "QUEUED", "-NOTAPPLIED", "1");
  }

  @Test
  void askingEndsTheRefusalOfAnIoredisConnectionThatDoesNotPause() throws IOException {
    refuseWritesAndBecomeLeader(createIoredisHandshake("6.2.0"), "INCR b");
    assertThat(client.call("INCR b")).startsWith("-ASK");

    assertThat(listCodes(client.callAll("INCR b", "ASKING", "INCR b", "INCR b")))
        .containsExactly("-ASK", "OK", "-NOTAPPLIED", "1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"SET b 2", "GET b"})
  void pipelineOfIoredisPassesNoRedirectedWriteAfterTheLeadershipReturns(String command)
      throws Exception {
    redirectIoredisWriteAndBecomeLeader();

    assertThat(client.call(command)).startsWith("-ASK");
    assertThat(listCodes(client.callAll("ASKING", command, "ASKING", "GET b", "INCR b")))
        .startsWith("OK", "-NOTAPPLIED")
        .endsWith("nil", "1");
  }

  @Test
  void changeOfRoleEndsTheRedirectedPipelineOfIoredis() throws Exception {
    redirectIoredisWriteAndBecomeLeader();

    assertThat(client.callAll("READWRITE", "INCR b")).containsExactly("OK", "1");
  }

  @Test
  void pipelineOfIoredisGetsNoHoleIfItsSlotArrivesDuringAPause() throws IOException {
    startLeader();
    client.callAll(createIoredisHandshake("6.2.0").toArray(String[]::new));
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
    acquireAllSlots();

    assertThat(List.of(client.call("SET a 2"), client.call("SET a 3"))).doesNotContain("OK");
  }

  @Test
  void ioredisGetsTheRestOfARedirectedPipelineRefusedAndKeepsItsConnection() throws IOException {
    startLeader();
    client.callAll(createIoredisHandshake("6.2.0").toArray(String[]::new));
    client.sendRaw("SET a 1\r\nSET a");
    assertThat(client.receive()).startsWith("-MOVED");
    acquireAllSlots();

    client.sendRaw(" 2\r\nGET a\r\n");

    assertThat(listCodes(client.receive(2))).containsOnly("-ASK");
    assertThat(listCodes(client.callAll("ASKING", "SET a 2", "ASKING", "GET a")))
        .containsExactly("OK", "-NOTAPPLIED", "OK", "-NOTAPPLIED");
    assertThat(client.callAll("GET a", "SET a 1")).containsExactly("nil", "OK");
  }

  @Test
  void askingOfAnotherLibraryProvesNothing() throws IOException {
    refuseWritesAndBecomeLeader(createIoredisHandshake("5.11.0"), "INCR b");

    assertThat(client.call("ASKING")).isEqualTo("OK");

    assertWriteNeedsNewConnection();
  }

  @Test
  void pipelineOfRedisPyGetsNoHoleAfterAStallBehindItsFirstRequest() throws IOException {
    refuseRedisPyAndBecomeLeader("SET b " + "x".repeat(20_000));

    assertThat(client.call("SET {b}done 1")).startsWith("-NOTAPPLIED");
    assertAbortedWithoutWrites();
  }

  @Test
  void longPipelineOfRedisPyIsAnsweredToItsEndBehindARefusal() throws Exception {
    startLeader();
    client.call(REDIS_PY_HANDSHAKE);

    client.send("INCR c", OVERSIZED_SET);
    int writeCount = sendWithoutPause("INCR b");
    client.sendRaw("PING\r\n");

    assertThat(client.receive(writeCount + 3)).startsWith("1").endsWith("PONG");
  }

  @Test
  void refusalClosesAConnectionOnlyAfterItsTransaction() throws IOException {
    startLeader();
    client.call("WATCH b");
    assertThat(client.call(OVERSIZED_SET)).startsWith("-ERR");

    assertThat(client.call("SET c 1")).startsWith("-NOTAPPLIED");
    assertThat(client.callAll("GET b", "MULTI", "SET b 1")).containsExactly("nil", "OK", "QUEUED");
    assertThat(client.call("EXEC")).startsWith("-NOTAPPLIED");

    assertThat(reconnectAfterClose().call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void independentWritesPassARedirection() throws IOException {
    redirectWriteAndBecomeLeader("CLIENT CAPA independent-writes");

    client.sendRaw(" 1\r\n");

    assertThat(client.receive()).isEqualTo("OK");
  }

  @Test
  void independentWritesPassARefusal() throws IOException {
    startLeader();

    var replies = client.callAll("CLIENT CAPA independent-writes", OVERSIZED_SET, "SET b 1");

    assertThat(listCodes(replies)).containsExactly("OK", "-ERR", "OK");
  }

  @Test
  @ExpectedToFail(
      value = "No element is reserved for a waiter, which pops only after the push has committed",
      withExceptions = AssertionError.class)
  void popBehindAPushDoesNotPassABlockedClient() throws IOException {
    startLeader();
    server.connect().send("BLPOP b 0");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> client.call("INFO clients").contains("blocked_clients:1"));

    // A gateway sends a pipeline in this form.
    assertThat(client.call("RJ.BATCH b DO 3 RPUSH b job DO 2 LPOP b")).isIn("[1]", "[1, nil]");
  }

  /**
   * Repeats {@code command} for a second, or until the connection is closed, and leaves a further
   * request partly sent. Returns the number of commands.
   */
  private int sendWithoutPause(String command) throws IOException, InterruptedException {
    int commandCount = 0;
    try {
      for (; commandCount < 200; commandCount++) {
        long startNanos = System.nanoTime();
        client.sendRaw(command + "\r\n");
        Thread.sleep(5);
        assumeNoPauseSince(startNanos);
      }
      client.sendRaw(" ");
    } catch (SocketException _) {
      // The caller checks what was applied.
    }
    return commandCount;
  }

  /** A longer pause of this thread ends the pipeline. */
  private static void assumeNoPauseSince(long startNanos) {
    assumeTrue(System.nanoTime() - startNanos < Duration.ofMillis(80).toNanos());
  }

  private static List<String> createIoredisHandshake(String version) {
    return List.of("CLIENT SETINFO LIB-NAME ioredis", "CLIENT SETINFO LIB-VER " + version);
  }

  private void redirectIoredisWriteAndBecomeLeader() throws Exception {
    List<String> commands = new ArrayList<>(createIoredisHandshake("6.2.0"));
    commands.add("SET b 1");
    redirectWriteAndBecomeLeaderAfterPause(commands.toArray(String[]::new));
  }

  private void redirectRedisPyWrite() throws IOException {
    startLeader();
    client.call(REDIS_PY_HANDSHAKE);
    assertThat(client.call("SET a 1")).startsWith("-MOVED");
  }

  /** The server must leave the connection open, or a library that is still sending would resend. */
  private void assertAbortedWithoutWrites() throws IOException {
    assertThatThrownBy(client::receive).isInstanceOf(RespProtocolException.class);
    client.send("SET c 1");
    client.shutdownOutput();
    assertThat(client.receiveRemainingText()).doesNotContain("-", "+", "$");
    try (var otherClient = server.connect()) {
      assertThat(otherClient.call("DBSIZE")).isEqualTo("0");
    }
  }

  private void refuseRedisPyAndBecomeLeader(String... writes) throws IOException {
    refuseWritesAndBecomeLeader(List.of(REDIS_PY_HANDSHAKE), writes);
  }

  private void refuseWritesAndBecomeLeader(List<String> handshake, String... writes)
      throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(
            Duration.ofMillis(50), new ConnectionOptions(minute, minute, 10, 1 << 20), 1),
        false);
    client.callAll(handshake.toArray(String[]::new));
    assertThat(listCodes(client.callAll(writes))).containsOnly("-NOTAPPLIED");
    server.replica.startServing();
  }

  private void redirectWriteAndBecomeLeaderAfterPause(String... commands) throws Exception {
    startFollower();
    server.setLeader("orders-0-1");
    assertThat(client.callAll(commands).getLast()).startsWith("-MOVED");
    Thread.sleep(300);
    server.setLeader("orders-0-0");
    server.replica.startServing();
  }

  private String receiveUnlessClosed() throws IOException {
    try {
      return client.receive();
    } catch (EOFException _) {
      return "closed";
    }
  }

  /** Leaves a second write partly sent. */
  private void redirectWriteAndBecomeLeader(String... handshakeCommands) throws IOException {
    startFollower();
    client.callAll(handshakeCommands);
    server.setLeader("orders-0-1");
    assertThat(client.call("GET b")).startsWith("-MOVED");
    long startNanos = System.nanoTime();
    assertThat(client.call("SET b 1")).startsWith("-MOVED");
    client.sendRaw("SET {b}done");
    assumeNoPauseSince(startNanos);
    server.setLeader("orders-0-0");
    server.replica.startServing();
  }

  /** The server cannot tell this write from one that was sent before the refusal was read. */
  private void assertWriteNeedsNewConnection() throws IOException {
    client.send("PING", "INCR {b}retry", "PING");
    assertThat(client.receive()).isEqualTo("PONG");
    assertThat(reconnectAfterClose().call("INCR {b}retry")).isEqualTo("1");
  }

  private RespSocket reconnectAfterClose() throws IOException {
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
    return server.connect();
  }

  private void acquireAllSlots() {
    server.topology.setOwnership(
        SlotOwnership.createInitial(List.of())
            .assignSlots(SlotSet.ALL, SlotEpoch.fromLong(1), null));
  }

  private static List<String> listCodes(List<String> replies) {
    return replies.stream().map(reply -> reply.split(" ", 2)[0]).toList();
  }
}
