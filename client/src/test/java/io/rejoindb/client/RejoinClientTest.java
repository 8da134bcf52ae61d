package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routing, retries and failure types, against scripted servers. The first is the leader. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RejoinClientTest {
  private static final Command<Long> WRITE = Commands.increment("key", 1);
  private static final Command<Long> READ = Commands.getVersion("key");
  private static final Reply OVERLOAD_ERROR = Reply.error("NOTAPPLIED overload: retry later");
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);

  private FakeServer first;
  private FakeServer second;
  private FakeServer third;
  private RejoinClient client;

  @BeforeEach
  void startServers() throws IOException {
    first = new FakeServer();
    second = new FakeServer();
    third = new FakeServer();
    listServers().forEach(server -> server.members = listServers());
    electLeader(first);
    client = createBuilder().build();
  }

  @AfterEach
  void stopServers() throws IOException {
    client.close();
    for (FakeServer server : listServers()) {
      server.close();
    }
  }

  @Test
  void commandThatWouldCorruptOtherCallsIsRefused() {
    for (String command : List.of("MULTI", "unsubscribe a b", "CLIENT CAPA x", "WATCH key")) {
      byte[][] words = Arguments.encodeAll(command.split(" ", -1));
      assertThatThrownBy(() -> client.execute(Command.read(words).withSlot(0)))
          .isInstanceOf(NotAppliedException.class);
    }
    assertThatThrownBy(() -> Command.read(Arguments.encodeAll("INCR", "key")))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(first.getAcceptedCount()).isZero();
  }

  @Test
  void endOfAServerThatNeverLedDoesNotFailTheCallThatItHeld() throws Exception {
    first.standby = second;
    while (second.standbySockets.isEmpty()) {
      client.execute(WRITE);
    }
    first.isSilent = true;
    second.isSilent = true;
    second.answersProbes = true;
    first.dataRequests.clear();
    CompletableFuture<Long> result = client.submit(WRITE.withTimeout(Duration.ofMinutes(1)));
    waitUntil(() -> !first.dataRequests.isEmpty());
    first.close();
    waitUntil(() -> !second.dataRequests.isEmpty());
    Thread.sleep(300);

    second.close();
    third.leader = third;

    assertThat(result).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void callThatTheServerFindsOverdueTooEarlyIsSentOnANewConnection() {
    first.script.add(OverloadErrors.MISSED_DEADLINE);

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.countCommands("RJ.DEADLINE")).isEqualTo(2);
  }

  @Test
  void largeReplyOfAWriteIsAcknowledged() throws Exception {
    first.script.add(Reply.bulk("x".repeat(1_000)));

    client.execute(Command.write(Arguments.encodeAll("LPOP", "key")));

    waitUntil(() -> first.countCommands("RJ.FORGET") == 1);
  }

  @Test
  void readCannotRunAWritingScriptOrTransaction() {
    client.execute(Command.read(Arguments.encodeAll("EVAL", "return 1", "1", "key")));

    assertThat(first.dataRequests).containsExactly(List.of("EVAL_RO", "return 1", "1", "key"));
    assertThatThrownBy(
            () -> Command.read(Arguments.encodeAll("RJ.TXN", "k", "DO", "2", "INCR", "k")))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void callIsNotSentToAThirdLeaderAfterTwoHaveEndedWithIt() throws Exception {
    first.isSilent = true;
    second.isSilent = true;
    third.isSilent = true;
    CompletableFuture<Long> result = client.submit(WRITE.withTimeout(Duration.ofMinutes(1)));
    waitUntil(() -> !first.dataRequests.isEmpty());
    second.leader = second;
    second.answersProbes = true;
    first.close();
    waitUntil(() -> !second.dataRequests.isEmpty());
    Thread.sleep(300);

    second.close();
    third.leader = third;
    third.isSilent = false;

    assertThatThrownBy(result::join).hasCauseInstanceOf(UnknownOutcomeException.class);
    assertThat(third.dataRequests).isEmpty();
  }

  @Test
  void commandOnAllKeysNeedsASlot() {
    assertThatThrownBy(() -> client.execute(Command.read(Arguments.encodeAll("KEYS", "*"))))
        .hasMessageContaining("needs withSlot");
  }

  @Test
  void searchWithANullParameterFails() {
    Search search = Search.of("orders", "@customer:{$name}").withParameter("name", (String) null);

    assertThatThrownBy(() -> client.getIndexes().search(search))
        .isInstanceOf(NotAppliedException.class);
  }

  @Test
  void setConfirmsNoReplyButOk() {
    first.script.add(Reply.simpleString("QUEUED"));

    assertThatThrownBy(() -> client.execute(Commands.set("key", "value")))
        .isInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void scriptRunsInATransactionOnItsKey() {
    Reply result = Reply.bulk("result");
    first.script.addAll(Collections.nCopies(2, Reply.array(Reply.integer(1), Reply.array(result))));
    Command<Reply> script = Command.write(Arguments.encodeAll("EVAL", "source", "1", "key"));
    Command<Reply> enclosedScript =
        Command.write(Arguments.encodeAll("RJ.ONCE", "key", "id", "EVAL", "source", "1", "key"));

    assertThat(client.execute(script.withToken("id"))).isEqualTo(result);
    assertThat(client.execute(enclosedScript.withoutToken())).isEqualTo(result);

    assertThat(first.dataRequests)
        .extracting(words -> String.join(" ", words))
        .containsOnly("RJ.ONCE key id RJ.TXN key DO 4 EVAL source 1 key");
  }

  @Test
  void transactionIsRoutedByItsFirstKey() {
    Transaction transaction =
        new Transaction()
            .add(Command.write(Arguments.encodeAll("EVAL", "source", "0")))
            .add(Command.write(Arguments.encodeAll("XGROUP", "CREATE", "key", "group", "0")));

    assertThat(transaction.build().computeSlot()).isEqualTo(WRITE.computeSlot());
  }

  @Test
  void connectsOnlyWhenAndWhereNeeded() {
    assertThat(first.getAcceptedCount()).isZero();

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.dataRequests).hasSize(1);
    assertThat(first.dataRequests.get(0))
        .startsWith("RJ.ONCE", "key")
        .endsWith("INCRBY", "key", "1");
    assertThat(second.dataRequests).isEmpty();
  }

  @Test
  void followsMovedSlotsToAnUnknownGroupWithTheTokenOfAnAmbiguousAttempt() throws IOException {
    try (FakeServer added = new FakeServer()) {
      first.script.add(Reply.error("UNKNOWNOUTCOME leadership was lost"));
      first.script.add(Reply.error("OTHERGROUP 7 0 16383 " + added.getAddress()));

      assertThat(client.execute(WRITE)).isOne();
      added.groupId = 7;
      listServers().forEach(server -> server.members = List.of(added));
      assertThat(client.execute(READ)).isOne();

      assertThat(first.dataRequests).hasSize(2);
      assertThat(added.dataRequests).hasSize(2).first().isEqualTo(first.dataRequests.get(0));
      assertThat(added.sessionRequests).contains(List.of("RJ.SESSION", "cluster", "7"));
    }
  }

  @Test
  void findsTheNewOwnerAfterTheFormerGroupWasRemoved() throws IOException {
    try (FakeServer added = new FakeServer();
        RejoinClient idleClient = createBuilder().seeds(added.getAddress()).build()) {
      added.groupId = 7;
      added.members = listServers();
      idleClient.execute(WRITE);
      added.members = List.of(added);
      for (FakeServer server : listServers()) {
        server.close();
      }

      assertThat(idleClient.execute(WRITE)).isOne();
      assertThat(added.sessionRequests).contains(List.of("RJ.SESSION", "cluster", "7"));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readWithASlotFollowsThatSlot(boolean hasMovedBeforeTheRead) throws IOException {
    try (FakeServer added = new FakeServer()) {
      Reply redirect = Reply.error("OTHERGROUP 7 42 42 " + added.getAddress());
      Reply absent = Reply.integer(0);
      first.script.addAll(
          List.of(hasMovedBeforeTheRead ? redirect : absent, Reply.integer(10), redirect));
      added.script.addAll(List.of(absent, Reply.integer(20), absent));

      assertThat(client.execute(Command.read(Arguments.encodeAll("SCAN", "0")).withSlot(42)))
          .isEqualTo(Reply.integer(20));

      assertThat(HashSlots.computeSlot(Arguments.encode(added.dataRequests.get(0).get(1))))
          .isEqualTo(42);
    }
  }

  @Test
  void callInBackoffFollowsANewSlotMap() throws Exception {
    try (FakeServer owner = new FakeServer()) {
      owner.groupId = 7;
      client.execute(WRITE);
      first.script.addAll(Collections.nCopies(10_000, Reply.error("NOTAPPLIED no leader")));
      listServers().forEach(server -> server.members = List.of(owner));
      listServers().forEach(server -> server.isSilent = true);

      assertThat(client.execute(WRITE.withTimeout(Duration.ofSeconds(20)))).isOne();

      assertThat(owner.dataRequests).hasSize(1);
    }
  }

  @Test
  void findsAKeyThatFollowsACountOrASubcommand() {
    client.execute(Command.write(Arguments.encodeAll("msetex", "1", "key", "value", "EX", "9")));

    assertThat(first.dataRequests.get(0)).startsWith("RJ.ONCE", "key");
    assertThat(Command.read(Arguments.encodeAll("MEMORY", "USAGE", "key")).computeSlot())
        .isEqualTo(READ.computeSlot());
  }

  @Test
  void queuesTheLimitOfReadsAndOfWritesWhileNoMemberLeads() throws Exception {
    try (RejoinClient small = createBuilder().maxQueuedCalls(1).build()) {
      small.execute(WRITE);
      first.isSilent = true;
      second.isSilent = true;
      CompletableFuture<Long> write = small.submit(WRITE);
      CompletableFuture<Long> read = small.submit(READ);
      waitUntil(() -> first.dataRequests.size() == 3);

      first.close();
      long probeCount = third.countCommands("DBSIZE");
      waitUntil(() -> third.countCommands("DBSIZE") > probeCount + 3);
      electLeader(third);

      assertThat(write.join()).isOne();
      assertThat(read.join()).isOne();
    }
  }

  @Test
  void triesEveryIpAddressOfASeed() throws IOException {
    Files.writeString(
        Path.of(System.getProperty("jdk.net.hosts.file")),
        "127.0.0.2 seeds.test\n127.0.0.1 seeds.test\n");
    String seed = first.getAddress().replace("127.0.0.1", "seeds.test");

    try (RejoinClient named = createBuilder().seeds(seed).build()) {
      assertThat(named.execute(WRITE)).isOne();
    }
  }

  @Test
  void failsOnlyTheCallThatGetsAMalformedGroupRedirect() {
    first.script.add(Reply.error("OTHERGROUP 7 0 16384 127.0.0.1:1"));

    assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(ErrorReplyException.class);
    assertThat(client.execute(WRITE)).isOne();
  }

  @Test
  void eachExecutionHasItsOwnToken() {
    List<CompletableFuture<Long>> results =
        IntStream.range(0, 2000).mapToObj(index -> client.submit(WRITE)).toList();

    assertThat(results).allMatch(result -> result.join() == 1);
    assertThat(first.dataRequests.stream().map(request -> request.get(2)).distinct()).hasSize(2000);
  }

  @Test
  void equalMapsGiveEqualRequestsInAnyIterationOrder() {
    TreeMap<String, String> fields = new TreeMap<>(Map.of("a", "1", "b", "2", "c", "3"));

    client.execute(Commands.setTextFields("key", fields).withToken("token"));
    client.execute(Commands.setTextFields("key", fields.descendingMap()).withToken("token"));

    assertThat(first.dataRequests.get(1)).isEqualTo(first.dataRequests.get(0));
  }

  @Test
  void reusedTokenIsNotReportedAsNotApplied() {
    first.script.add(Reply.error("TOKENREUSED the token was used with other arguments"));

    assertThatThrownBy(() -> client.execute(WRITE.withToken("token")))
        .isInstanceOfSatisfying(
            TokenReusedException.class, failure -> assertThat(failure.getToken()).isEmpty());
  }

  @Test
  void refusalThatOnlyMentionsOverloadIsRetriedWithItsToken() {
    first.script.add(Reply.error("NOTAPPLIED no leader served; overload-0-1 is recovering"));

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.dataRequests.get(1)).isEqualTo(first.dataRequests.get(0));
  }

  @Test
  void smallCallsCompleteWhileTheThreadOfALargeOneIsBusy() {
    CompletableFuture<Long> resultSeenByLargeCall = new CompletableFuture<>();
    client.submit(
        READ.withLargeReply(),
        new Callback<Long>() {
          @Override
          public void onSuccess(Long version) {
            resultSeenByLargeCall.complete(
                client.submit(READ).completeOnTimeout(0L, 30, TimeUnit.SECONDS).join());
          }

          @Override
          public void onFailure(RejoinException failure) {
            resultSeenByLargeCall.completeExceptionally(failure);
          }
        });

    assertThat(resultSeenByLargeCall.join()).isOne();
  }

  @Test
  void replyOfAnotherTypeFailsAReadAsNotAppliedAndAWriteAsUnknown() {
    first.script.addAll(List.of(Reply.OK, Reply.OK));

    assertThatThrownBy(() -> client.execute(READ))
        .isExactlyInstanceOf(NotAppliedException.class)
        .hasMessageContaining("cannot be decoded");
    assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(UnknownOutcomeException.class);
  }

  @Test
  void followsARedirectAndRemembersTheLeader() {
    electLeader(third);

    client.execute(WRITE.withoutToken());
    client.execute(READ);

    assertThat(first.dataRequests).hasSize(1);
    assertThat(third.dataRequests)
        .containsExactly(List.of("INCRBY", "key", "1"), List.of("RJ.VERSION", "key"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"handover", "kill", "pause"})
  void switchesToTheStandbyWithoutANewConnection(String event) throws IOException {
    first.standby = second;
    while (second.countCommands("CLIENT") == 0) {
      client.execute(WRITE);
    }
    // Later refreshes must keep that connection.
    long refreshCount = first.countCommands("RJ.STANDBY");
    while (first.countCommands("RJ.STANDBY") < refreshCount + 1) {
      client.execute(WRITE);
    }
    client.execute(WRITE); // Its reply follows that of the refresh.
    int acceptedCount = second.getAcceptedCount();

    electLeader(second);
    first.isSilent = event.equals("pause");
    if (event.equals("kill")) {
      first.close();
    }

    assertThat(client.execute(WRITE)).isOne();
    assertThat(second.dataRequests).hasSize(1);
    assertThat(second.getAcceptedCount()).isEqualTo(acceptedCount);
  }

  @Test
  void leavesAPromotedStandbyThatIsPaused() {
    first.standby = second;
    while (second.countCommands("RJ.STANDBY") == 0) {
      client.execute(WRITE);
    }
    electLeader(second);
    client.execute(WRITE);

    second.isSilent = true;
    electLeader(third);

    assertThat(client.submit(WRITE))
        .succeedsWithin(Duration.ofNanos(GroupConnections.SILENCE_TIMEOUT_NANOS).minusSeconds(1));
  }

  @Test
  void keepsTheStandbyConnectionWhileItHoldsAProbe() throws InterruptedException {
    first.standby = second;
    while (second.countCommands("RJ.STANDBY") == 0) {
      client.execute(WRITE);
    }
    first.isSilent = true;
    second.isSilent = true;

    client.submit(WRITE);
    waitUntil(() -> third.countCommands("DBSIZE") >= 6);

    assertThat(second.standbySockets).isNotEmpty().noneMatch(Socket::isClosed);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void watermarkCoversACallWhenItCompletesDuringABacklog(boolean isAtConnectionLimit) {
    client.execute(WRITE);
    first.refusesConnections = isAtConnectionLimit;
    first.isSilent = true;
    first.script.add(Reply.integer(1));
    first.commitIndex = 9;

    CompletableFuture<List<Watermark>> watermarks =
        client.submit(WRITE).thenApply(result -> client.getWatermarks());
    IntStream.range(0, 100).forEach(index -> client.submit(index % 2 == 0 ? READ : WRITE));

    assertThat(watermarks.join()).containsExactly(new Watermark(0, "history", 1, 9));
  }

  @Test
  void usesOneConnectionAndNoWatermarkRequestWithoutABacklog() throws InterruptedException {
    try (RejoinClient twoThreads = createBuilder().ioThreadCount(2).build()) {
      for (int index = 0; index < 200; index++) {
        twoThreads.execute(Commands.increment("key" + index, 1));
        twoThreads.execute(Commands.getVersion("key" + index));
      }
      long requestCount = first.countCommands("RJ.WATERMARK");
      Thread.sleep(SHORT_TIMEOUT.toMillis());

      assertThat(first.standbySockets).hasSize(1);
      assertThat(first.countCommands("RJ.WATERMARK")).isEqualTo(requestCount);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callPassesABacklogOfTheOtherClass(boolean isRead) throws InterruptedException {
    client.execute(WRITE);
    first.isSilent = true;
    IntStream.range(0, 100).forEach(index -> client.submit(isRead ? WRITE : READ));
    waitUntil(() -> first.dataRequests.size() > 100);
    first.isSilent = false;

    assertThat(client.submit(isRead ? READ : WRITE))
        .succeedsWithin(Duration.ofNanos(GroupConnections.SILENCE_TIMEOUT_NANOS / 2));
  }

  @Test
  void readsAndWritesShareTheEstablishedConnectionAtTheConnectionLimit() {
    client.execute(WRITE);
    first.refusesConnections = true;
    int acceptedCount = first.getAcceptedCount();
    long startNanos = System.nanoTime();

    for (int round = 0; round < 50; round++) {
      IntStream.range(0, 100)
          .mapToObj(index -> client.submit(index < 50 ? WRITE : READ))
          .toList()
          .forEach(result -> assertThat(result.join()).isOne());
    }

    long elapsedSeconds = Duration.ofNanos(System.nanoTime() - startNanos).toSeconds();
    assertThat(first.standbySockets).hasSize(1).noneMatch(Socket::isClosed);
    assertThat((long) first.getAcceptedCount() - acceptedCount)
        .isBetween(1L, 6 * (1 + elapsedSeconds));
  }

  @Test
  void spreadsAGroupWithABacklogOverAllThreads() {
    try (RejoinClient twoThreads = createBuilder().ioThreadCount(2).build()) {
      twoThreads.execute(WRITE);
      Set<Thread> threads = ConcurrentHashMap.newKeySet();

      while (threads.stream().filter(thread -> thread.getName().contains("client-io")).count()
          < 2) {
        IntStream.range(0, 500)
            .mapToObj(index ->
                twoThreads
                    .submit(Commands.increment("key" + index, 1))
                    .thenRun(() -> threads.add(Thread.currentThread())))
            .toList()
            .forEach(CompletableFuture::join);
      }

      assertThat(first.standbySockets).hasSize(2);
    }
  }

  @Test
  void spreadsAClosedLoopOfCallbacksWithABacklogOverAllThreads() throws InterruptedException {
    try (RejoinClient twoThreads = createBuilder().ioThreadCount(2).build()) {
      Set<Thread> threads = ConcurrentHashMap.newKeySet();

      startClosedLoop(twoThreads, 200, threads);

      waitUntil(() -> threads.size() == 2);
      assertThat(first.standbySockets).hasSize(2);
    }
  }

  @Test
  void keepsAClosedLoopOfCallbacksWithoutABacklogOnOneConnection() throws InterruptedException {
    try (RejoinClient twoThreads = createBuilder().ioThreadCount(2).build()) {
      Set<Thread> threads = ConcurrentHashMap.newKeySet();

      startClosedLoop(twoThreads, 8, threads);
      Thread.sleep(SHORT_TIMEOUT.toMillis());

      waitUntil(() -> first.dataRequests.size() > 100);
      assertThat(threads).hasSize(1);
      assertThat(first.standbySockets).hasSize(1);
    }
  }

  /** Submits every write but the first from a callback, and collects the callbacks' threads. */
  private static void startClosedLoop(RejoinClient target, int concurrency, Set<Thread> threads) {
    AtomicInteger callCount = new AtomicInteger();
    target.submit(
        WRITE,
        new Callback<>() {
          @Override
          public void onSuccess(Long result) {
            threads.add(Thread.currentThread());
            int submissionCount = callCount.get() == 0 ? concurrency : 1;
            for (int index = 0; index < submissionCount; index++) {
              target.submit(Commands.increment("key" + callCount.incrementAndGet(), 1), this);
            }
          }

          @Override
          public void onFailure(RejoinException failure) {
            // Closing the client ends the loop.
          }
        });
  }

  @Test
  void reconnectsToAStandbyThatRestartedAndThenLeads() throws IOException {
    first.standby = second;
    while (second.countCommands("RJ.STANDBY") == 0) {
      client.execute(WRITE);
    }
    second.closeConnections();
    while (first.countCommands("RJ.STANDBY") < 3) {
      client.execute(WRITE);
    }
    electLeader(second);

    assertThat(client.submit(WRITE)).succeedsWithin(Duration.ofSeconds(15));
  }

  @Test
  void leavesARedirectCycle() {
    first.leader = second;
    second.leader = first;
    third.leader = third;

    assertThat(client.execute(WRITE)).isOne();

    assertThat(third.dataRequests).hasSize(1);
  }

  @Test
  void findsTheSuccessorOfADeadLeader() throws IOException {
    client.execute(WRITE);
    first.close();
    third.leader = third;

    assertThat(client.execute(WRITE)).isOne();

    assertThat(third.dataRequests).hasSize(1);
  }

  @Test
  void resendsWithTheSameTokenWhenTheLeaderIsSilent() throws InterruptedException {
    first.isSilent = true;
    CompletableFuture<Long> result = client.submit(WRITE);
    waitUntil(() -> !first.dataRequests.isEmpty());
    electLeader(second);

    assertThat(result.join()).isOne();

    assertThat(second.dataRequests).containsExactly(first.dataRequests.get(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCONNECT", "UNKNOWNOUTCOME lost", "NOTAPPLIED full"})
  void retriesWithTheSameToken(String error) {
    first.script.add(Reply.error(error));

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.dataRequests).hasSize(2).containsOnly(first.dataRequests.get(0));
  }

  @Test
  void retriesAnOverloadErrorWithANewToken() {
    first.script.add(OVERLOAD_ERROR);

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.dataRequests).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void overloadErrorKeepsTheTokenOfAnAmbiguousAttempt() {
    first.script.addAll(List.of(FakeServer.DISCONNECT, OVERLOAD_ERROR));

    assertThat(client.execute(WRITE)).isOne();

    assertThat(first.dataRequests).hasSize(3).containsOnly(first.dataRequests.get(0));
  }

  @Test
  void overloadErrorKeepsTheCallersToken() {
    first.script.add(OVERLOAD_ERROR);

    assertThat(client.execute(WRITE.withToken("token"))).isOne();

    assertThat(first.dataRequests).map(request -> request.get(2)).containsExactly("token", "token");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DISCONNECT", "UNKNOWNOUTCOME lost"})
  void neverRepeatsAnAmbiguousWriteWithoutAToken(String error) {
    first.script.add(Reply.error(error));

    assertThatExceptionOfType(UnknownOutcomeException.class)
        .isThrownBy(() -> client.execute(WRITE.withoutToken()))
        .satisfies(failure -> assertThat(failure.getToken()).isEmpty());

    assertThat(first.dataRequests).hasSize(1);
  }

  @Test
  void rejectionAfterAnAmbiguousAttemptIsAnUnknownOutcome() {
    first.script.addAll(List.of(FakeServer.DISCONNECT, Reply.error("ROLLEDBACK behind")));

    assertThatExceptionOfType(UnknownOutcomeException.class)
        .isThrownBy(() -> client.execute(WRITE))
        .satisfies(failure ->
            assertThat(new String(failure.getToken().orElseThrow(), ISO_8859_1))
                .isEqualTo(first.dataRequests.get(0).get(2)));
  }

  @Test
  void errorReplyIsNotAppliedAndNotRetried() {
    first.script.add(Reply.error("WRONGTYPE not a string"));

    assertThatExceptionOfType(ErrorReplyException.class)
        .isThrownBy(() -> client.execute(WRITE))
        .satisfies(failure -> assertThat(failure.getCode()).isEqualTo("WRONGTYPE"));
    assertThat(first.dataRequests).hasSize(1);
  }

  @Test
  void timeoutIsUnknownOnlyForAWriteThatWasSent() {
    client.execute(WRITE);
    first.isSilent = true;

    assertThatThrownBy(() -> client.execute(WRITE.withTimeout(SHORT_TIMEOUT)))
        .isInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.execute(READ.withTimeout(SHORT_TIMEOUT)))
        .isInstanceOf(NotAppliedException.class);
  }

  @Test
  void addsLittleLoadToAGroupWhoseLeaderIsSlow() throws InterruptedException {
    first.isSilent = true;
    long startNanos = System.nanoTime();
    CompletableFuture<Long> result = client.submit(WRITE);

    waitUntil(() -> second.countCommands("DBSIZE") > 5 && third.countCommands("DBSIZE") > 5);

    // A lower bound, so a slow machine cannot fail it.
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofMillis(400));
    assertThat(first.countCommands("DBSIZE")).isZero();
    assertThat(result).isNotDone();
  }

  @Test
  void sendsNoCommandToAnotherCluster() {
    try (RejoinClient pinned = createBuilder().clusterId("another cluster").build()) {
      assertThatThrownBy(() -> pinned.execute(WRITE.withTimeout(SHORT_TIMEOUT)))
          .isInstanceOf(NotAppliedException.class);
    }

    assertThat(listServers()).allMatch(server -> server.dataRequests.isEmpty());
  }

  @Test
  void anErrorFromOneCallbackDoesNotPreventTheOthers() throws InterruptedException {
    client.execute(WRITE);
    first.isSilent = true;
    submitWrite(
        client,
        () -> {
          throw new AssertionError("thrown by the callback");
        });
    CompletableFuture<Long> later = client.submit(WRITE);
    waitUntil(() -> first.dataRequests.size() >= 3);

    client.close();

    assertThat(later).isCompletedExceptionally();
  }

  @Test
  void ignoresLetterCaseAndSurroundingWhitespaceInTheClusterId() {
    String clusterId = " " + first.clusterId.toUpperCase(Locale.ROOT) + "\n";

    try (RejoinClient pinned = createBuilder().clusterId(clusterId).build()) {
      assertThat(pinned.execute(WRITE)).isOne();
    }
  }

  @Test
  void skipsARecycledAddress() {
    first.clusterId = "another cluster";
    second.leader = second;

    try (RejoinClient viaSecond = createBuilder().seeds(second.getAddress()).build()) {
      assertThat(viaSecond.execute(WRITE)).isOne();
    }

    assertThat(first.dataRequests).isEmpty();
  }

  @Test
  void asksTheSeedSupplierWhenEveryAddressHasChanged() throws IOException {
    AtomicReference<String> seed = new AtomicReference<>(first.getAddress());
    try (RejoinClient moving = createBuilder().seeds(() -> List.of(seed.get())).build();
        FakeServer moved = new FakeServer()) {
      moving.execute(WRITE);
      for (FakeServer server : listServers()) {
        server.close();
      }
      seed.set(moved.getAddress());

      assertThat(moving.execute(WRITE)).isOne();

      assertThat(moved.dataRequests).hasSize(1);
    }
  }

  @Test
  void presentsItsWatermarkToTheNextLeader() {
    client.execute(WRITE);
    electLeader(second);

    client.execute(WRITE);

    assertThat(client.getWatermarks()).containsExactly(new Watermark(0, "history", 1, 7));
    assertThat(second.sessionRequests)
        .contains(List.of("RJ.SESSION", "cluster", "0", "history", "1", "7"));
  }

  @Test
  void refusesCallsBeyondTheQueueCapacity() {
    first.isSilent = true;
    try (RejoinClient small = createBuilder().maxQueuedCalls(2).build()) {
      CompletableFuture<?>[] results =
          IntStream.range(0, 3)
              .mapToObj(index -> small.submit(WRITE))
              .toArray(CompletableFuture[]::new);

      assertThatThrownBy(() -> CompletableFuture.anyOf(results).join())
          .hasCauseInstanceOf(NotAppliedException.class)
          .hasMessageContaining("maxQueuedCalls");
    }
  }

  @Test
  void refusesOnTheCallingThreadUntilARetryIsDeferred() {
    try (RejoinClient full = createClientWithFullWriteQueue()) {
      CompletableFuture<Integer> inlineRefusalCount = new CompletableFuture<>();

      // A new thread, because refusals are counted per thread.
      new Thread(() -> retryUntilDeferred(full, Thread.currentThread(), 0, inlineRefusalCount))
          .start();

      assertThat(inlineRefusalCount.join()).isEqualTo(InlineRefusals.DEFERRAL_INTERVAL - 1);
    }
  }

  @Test
  void refusedFuturesCanBeRetriedWithoutRecursion() {
    try (RejoinClient full = createClientWithFullWriteQueue()) {
      CompletableFuture<Throwable> lastFailure = new CompletableFuture<>();

      retryWrite(full, 50_000, lastFailure);

      assertThat(lastFailure.join()).isInstanceOf(NotAppliedException.class);
    }
  }

  @Test
  void deferredRefusalLeavesItsCallerTimeToAddADependentAction() throws InterruptedException {
    try (RejoinClient full = createClientWithFullWriteQueue()) {
      waitUntil(() -> first.dataRequests.size() >= 2);
      List<Duration> delays = new ArrayList<>();

      for (int round = 0; round < 200; round++) {
        long startNanos = System.nanoTime();
        IntStream.range(0, InlineRefusals.DEFERRAL_INTERVAL)
            .forEach(index -> full.submit(WRITE).exceptionally(failure -> 0L).join());
        delays.add(Duration.ofNanos(System.nanoTime() - startNanos));
      }

      assertThat(delays).allMatch(delay -> delay.toMillis() >= 1);
    }
  }

  @Test
  void refusedFuturesCanBeRetriedAfterManyRefusalsInOneCallback() {
    try (RejoinClient small = createBuilder().maxQueuedCalls(1).build()) {
      CompletableFuture<Throwable> lastFailure = new CompletableFuture<>();

      submitWrite(
          small,
          () -> {
            first.isSilent = true;
            IntStream.range(0, 70_000)
                .forEach(index -> retryWrite(small, 0, new CompletableFuture<>()));
            retryWrite(small, 50_000, lastFailure);
          });

      assertThat(lastFailure.join()).isInstanceOf(NotAppliedException.class);
    }
  }

  @Test
  void onlyAThrownFailureHasAStackTrace() {
    try (RejoinClient full = createClientWithFullWriteQueue()) {
      assertThat(full.submit(WRITE).handle((result, failure) -> failure.getStackTrace()).join())
          .isEmpty();
      assertThatThrownBy(() -> full.execute(WRITE))
          .hasStackTraceContaining("onlyAThrownFailureHasAStackTrace");
    }
  }

  @Test
  void fullQueueRefusesNoOtherCallWhileTheIoThreadIsBusy() {
    try (RejoinClient small = createBuilder().maxQueuedCalls(1).build()) {
      CompletableFuture<CompletableFuture<Long>> read = new CompletableFuture<>();

      submitWrite(
          small,
          () -> {
            submitWrite(small, () -> {});
            read.complete(small.submit(READ));
          });

      assertThat(read.join().join()).isOne();
    }
  }

  @Test
  void sendsCallsThatJoinALongBacklog() throws InterruptedException {
    client.execute(READ);
    first.isSilent = true;
    IntStream.range(0, 1_000).forEach(index -> submitWrite(client, () -> {}));
    waitUntil(() -> first.dataRequests.size() > 1_000);

    CompletableFuture<Long> last = client.submit(WRITE.withToken("last"));

    waitUntil(() -> first.dataRequests.stream().anyMatch(request -> request.contains("last")));
    assertThat(last).isNotDone();
  }

  @Test
  void closeCompletesPendingCallsAndRefusesNewOnes() throws InterruptedException {
    first.isSilent = true;
    CompletableFuture<Long> pending = client.submit(WRITE);
    waitUntil(() -> !first.dataRequests.isEmpty());

    client.close();

    assertThatThrownBy(() -> pending.getNow(0L)).hasCauseInstanceOf(UnknownOutcomeException.class);
    assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(NotAppliedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"host", "host:", ":7000", "host:70000", "host:x"})
  void rejectsAMalformedSeed(String seed) {
    assertThatThrownBy(() -> createBuilder().seeds(seed))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void firstLargeCallDoesNotNeedTheSeed() throws IOException {
    try (RejoinClient connected = createBuilder().seeds(third.getAddress()).build()) {
      connected.execute(WRITE);
      third.close();
      first.script.add(Reply.OK);

      assertThat(connected.submit(Commands.set("key", "x".repeat(100_000))))
          .succeedsWithin(Duration.ofSeconds(30));
    }
  }

  /** Key {@code b} is in the lower half of the slots, and {@code a} in the upper one. */
  @Test
  void findsAnIdleGroupAfterAllMembersHaveMoved() throws IOException {
    try (FakeServer movedFirst = new FakeServer();
        FakeServer movedSecond = new FakeServer()) {
      formTwoGroups(first, second);
      formTwoGroups(movedFirst, movedSecond);
      client.execute(Commands.increment("b", 1));
      first.leader = movedFirst;
      client.execute(Commands.increment("b", 1));
      first.close();
      second.close();

      assertThat(client.submit(Commands.increment("a", 1))).succeedsWithin(Duration.ofSeconds(30));
    }
  }

  private static void formTwoGroups(FakeServer lowerLeader, FakeServer upperLeader) {
    upperLeader.groupId = 1;
    for (FakeServer server : List.of(lowerLeader, upperLeader)) {
      server.members = List.of(lowerLeader);
      server.upperMembers = List.of(upperLeader);
      server.leader = server;
    }
  }

  private ClientBuilder createBuilder() {
    return RejoinClient.builder().seeds(first.getAddress()).timeout(Duration.ofSeconds(30));
  }

  private RejoinClient createClientWithFullWriteQueue() {
    RejoinClient small = createBuilder().maxQueuedCalls(1).build();
    small.execute(WRITE);
    first.isSilent = true;
    submitWrite(small, () -> {});
    return small;
  }

  private static void submitWrite(RejoinClient target, Runnable onCompletion) {
    target.submit(
        WRITE,
        new Callback<Long>() {
          @Override
          public void onSuccess(Long result) {
            onCompletion.run();
          }

          @Override
          public void onFailure(RejoinException failure) {
            onCompletion.run();
          }
        });
  }

  private static void retryUntilDeferred(
      RejoinClient target, Thread caller, int depth, CompletableFuture<Integer> finalDepth) {
    submitWrite(
        target,
        () -> {
          if (Thread.currentThread().equals(caller)) {
            retryUntilDeferred(target, caller, depth + 1, finalDepth);
          } else {
            finalDepth.complete(depth);
          }
        });
  }

  private static void retryWrite(
      RejoinClient target, int retryCount, CompletableFuture<Throwable> lastFailure) {
    target
        .submit(WRITE)
        .whenComplete((result, failure) -> {
          if (retryCount == 0) {
            lastFailure.complete(failure);
          } else {
            retryWrite(target, retryCount - 1, lastFailure);
          }
        });
  }

  private List<FakeServer> listServers() {
    return List.of(first, second, third);
  }

  private void electLeader(FakeServer leader) {
    listServers().forEach(server -> server.leader = leader);
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }
}
