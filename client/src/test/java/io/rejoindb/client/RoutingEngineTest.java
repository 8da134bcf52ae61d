package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The engine on a caller's event loop, against a scripted server. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RoutingEngineTest {
  private static final int SLOT = 42;
  private static final int MAX_REPLY_BYTES = 100_000;

  private final IoResources resources = new IoResources(1, eventLoop -> {});
  private final EventLoop loop = resources.createHost(0).getEventLoop();
  private FakeServer server;
  private EngineFactory factory;
  private RoutingEngine engine;

  @BeforeEach
  void createEngine() throws IOException {
    server = new FakeServer();
    factory =
        RejoinClient.builder()
            .seeds(server.getAddress())
            .timeout(Duration.ofSeconds(2))
            .buildEngineFactory();
    engine =
        factory.createEngine(
            resources.createHost(0), "default", null, RespVersion.RESP2, MAX_REPLY_BYTES);
  }

  @AfterEach
  void closeResources() throws IOException {
    loop.submit(engine::close).syncUninterruptibly();
    factory.close();
    resources.close();
    server.close();
  }

  @Test
  void resendsAWriteWithItsTokenAndAKeyOfItsSlot() {
    server.script.add(FakeServer.DISCONNECT);

    assertThat(submit(true, "INCR", "key").join()).isEqualTo(Reply.integer(1));

    List<String> request = server.dataRequests.get(0);
    assertThat(server.dataRequests).containsExactly(request, request);
    assertThat(request).startsWith("RJ.ONCE").endsWith("INCR", "key");
    assertThat(HashSlots.computeSlot(request.get(1).getBytes(US_ASCII))).isEqualTo(SLOT);
  }

  @Test
  void resendsTheCallersOwnTokenUnchanged() {
    server.script.add(FakeServer.DISCONNECT);
    List<String> request = List.of("rj.once", "key", "token", "INCR", "key");

    assertThat(submit(true, request.toArray(String[]::new)).join()).isEqualTo(Reply.integer(1));

    assertThat(server.dataRequests).containsExactly(request, request);
  }

  @Test
  void storedErrorOfAnAmbiguousAttemptIsTheResult() {
    Reply error = Reply.error("ERR value is not an integer or out of range");
    server.script.addAll(List.of(FakeServer.DISCONNECT, error));

    assertThat(submit(true, "INCR", "key").join()).isEqualTo(error);
  }

  @Test
  void markedErrorOfAnAmbiguousAttemptIsTheResultWhateverItsCode() {
    server.script.addAll(
        List.of(FakeServer.DISCONNECT, Reply.error("TOKENRESULT BUSYGROUP exists")));

    assertThat(submit(true, "XGROUP", "key").join()).isEqualTo(Reply.error("BUSYGROUP exists"));
  }

  @Test
  void leaderWithoutTheCommandLeavesAnAmbiguousAttemptUnknown() {
    server.script.add(FakeServer.DISCONNECT);
    server.script.add(Reply.error("ERR 'NEW' is not a command that 'rj.once' can run"));

    assertThat(getErrorCode(submit(true, "NEW", "key"))).isEqualTo("UNKNOWNOUTCOME");
  }

  @Test
  void timeoutIsUnknownOnlyForAWrite() {
    server.isSilent = true;

    CompletableFuture<Reply> read = submit(false, "GET", "key");
    CompletableFuture<Reply> write = submit(true, "INCR", "key");

    assertThat(getErrorCode(read)).isEqualTo("NOTAPPLIED");
    assertThat(getErrorCode(write)).isEqualTo("UNKNOWNOUTCOME");
  }

  @Test
  void replyBeyondTheLimitFailsOnlyItsCall() {
    submit(false, "GET", "key").join();
    int acceptedCount = server.getAcceptedCount();
    Reply row = Reply.array(Reply.bulk(new byte[1_000]), Reply.integer(7));
    server.script.add(Reply.array(Collections.nCopies(2_000, row)));

    CompletableFuture<Reply> large = submit(false, "HGETALL", "key");
    CompletableFuture<Reply> small = submit(false, "GET", "key");

    assertThat(large.join().toString()).contains("NOTAPPLIED", "over 100000 bytes");
    assertThat(small.join()).isEqualTo(Reply.integer(1));
    assertThat(server.dataRequests).hasSize(3);
    assertThat(server.getAcceptedCount()).isEqualTo(acceptedCount);
  }

  @Test
  void cancelledCallIsNeitherSentNorReported() throws Exception {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    byte[][] words = Arguments.encodeAll("INCR", "key");

    boolean mayBeApplied =
        loop.submit(() -> engine.submit(words, SLOT, true, result::complete).cancel()).get();
    submit(true, "DECR", "key").join();

    assertThat(mayBeApplied).isFalse();
    assertThat(result).isNotDone();
    assertThat(server.dataRequests).singleElement().asString().contains("DECR");
  }

  @Test
  void cancelledCallThatIsStillQueuedRetainsNoArguments() throws Exception {
    server.isSilent = true;
    byte[][] words = Arguments.encodeAll("SET", "key", "value");
    WeakReference<byte[]> value = new WeakReference<>(words[2]);
    CallHandle[] handles = {
      loop.submit(() -> engine.submit(words.clone(), SLOT, true, reply -> {})).get()
    };
    words[2] = null;
    while (server.dataRequests.isEmpty()) {
      Thread.sleep(1);
    }

    loop.submit(() -> handles[0].cancel()).get();
    handles[0] = null;
    System.gc();

    assertThat(value.get()).isNull();
  }

  @Test
  void retriesEveryOverloadError() {
    int callCount = 3_000;
    server.script.addAll(Collections.nCopies(callCount, Reply.error("NOTAPPLIED overload: wait")));

    List<CompletableFuture<Reply>> results =
        IntStream.range(0, callCount).mapToObj(index -> submit(true, "INCR", "key")).toList();

    assertThat(results).allMatch(result -> result.join().equals(Reply.integer(1)));
  }

  @Test
  void groupIsNotStalledWhileAFollowerNamesItsSlowLeader() throws Exception {
    try (FakeServer follower = new FakeServer();
        EngineFactory longTimeoutFactory =
            RejoinClient.builder()
                .seeds(server.getAddress())
                .timeout(Duration.ofMinutes(5))
                .buildEngineFactory()) {
      follower.leader = server;
      follower.refusesConnections = true;
      server.members = List.of(server, follower);
      server.isSilent = true;
      engine =
          longTimeoutFactory.createEngine(
              resources.createHost(0), "default", null, RespVersion.RESP2, MAX_REPLY_BYTES);
      CompletableFuture<Reply> write = submit(true, "INCR", "key");
      waitForStallState(true);

      follower.refusesConnections = false;

      waitForStallState(false);
      assertThat(write).isNotDone();
    }
  }

  @Test
  void closedEngineRefusesCalls() {
    loop.submit(engine::close).syncUninterruptibly();

    assertThat(getErrorCode(submit(true, "INCR", "key"))).isEqualTo("NOTAPPLIED");
  }

  @Test
  void slowCallDoesNotFailTheCallOfAnotherSlot() {
    server.reportsSlowRequests = true;
    CompletableFuture<Reply> result = new CompletableFuture<>();

    loop.execute(() -> {
      engine.submit(Arguments.encodeAll("GET", FakeServer.SLOW_KEY), SLOT + 1, false, reply -> {});
      engine.submit(Arguments.encodeAll("GET", "key"), SLOT, false, result::complete);
    });

    assertThat(result.join()).isEqualTo(Reply.integer(1));
  }

  @Test
  void writeBehindSlowCallsMovesWithItsToken() {
    server.reportsSlowRequests = true;
    CompletableFuture<Reply> result = new CompletableFuture<>();

    loop.execute(() -> {
      for (int slot = 0; slot < 4; slot++) {
        engine.submit(Arguments.encodeAll("GET", FakeServer.SLOW_KEY), slot, false, reply -> {});
      }
      engine.submit(Arguments.encodeAll("INCR", "key"), SLOT, true, result::complete);
    });

    assertThat(result.join()).isEqualTo(Reply.integer(1));
    assertThat(server.dataRequests.stream().filter(words -> words.contains("INCR")).distinct())
        .hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A moved write does not learn that its first attempt was rejected too",
      withExceptions = AssertionError.class)
  void unknownScriptBehindASlowCallGetsNoScript() {
    Reply noScript = Reply.error("NOSCRIPT No matching script.");
    server.reportsSlowRequests = true;
    server.script.addAll(List.of(Reply.integer(1), noScript, noScript));
    CompletableFuture<Reply> result = new CompletableFuture<>();

    loop.execute(() -> {
      engine.submit(Arguments.encodeAll("GET", FakeServer.SLOW_KEY), SLOT, false, reply -> {});
      engine.submit(Arguments.encodeAll("EVALSHA", "digest", "0"), SLOT, true, result::complete);
    });

    assertThat(result.join()).isEqualTo(noScript);
  }

  @Test
  void slowCallsShareTheConnectionIfDescriptorsAreScarce() {
    factory.limitOptionalConnections(0);
    submit(false, "GET", "key").join();
    int acceptedCount = server.getAcceptedCount();
    CompletableFuture<Reply> result = new CompletableFuture<>();

    loop.execute(
        () -> engine.submitLarge(Arguments.encodeAll("GET", "key"), SLOT, false, result::complete));

    assertThat(result.join()).isEqualTo(Reply.integer(1));
    assertThat(server.getAcceptedCount()).isEqualTo(acceptedCount);
  }

  private CompletableFuture<Reply> submit(boolean isWrite, String... words) {
    CompletableFuture<Reply> result = new CompletableFuture<>();
    loop.execute(() -> engine.submit(Arguments.encodeAll(words), SLOT, isWrite, result::complete));
    return result;
  }

  private void waitForStallState(boolean isStalled) throws Exception {
    while (loop.submit(() -> engine.isGroupStalled(SLOT)).get() != isStalled) {
      Thread.sleep(10);
    }
  }

  private static String getErrorCode(CompletableFuture<Reply> result) {
    return ((Reply.SimpleError) result.join()).code();
  }
}
