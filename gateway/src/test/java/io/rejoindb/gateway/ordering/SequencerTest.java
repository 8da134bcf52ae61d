package io.rejoindb.gateway.ordering;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.rejoindb.client.ReservingListener;
import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.script.ScriptSources;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.gateway.command.RequestPlanner;
import io.rejoindb.lua.runtime.Call;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Scripted replies to the calls of one connection. The simulator has the random cases. */
class SequencerTest {
  private static final int MAX_HELD_BYTES = 10_000;
  private static final int MAX_REPLY_BYTES = 200_000;
  private static final long TIMEOUT_NANOS = 1_000;
  private static final Reply ONE = Reply.integer(1);
  private static final Reply TIMED_OUT = Failures.createUnknownOutcome("timed out");

  private final MemoryBudget budget = new MemoryBudget(1 << 20);
  private final RequestPlanner planner =
      new RequestPlanner(null, new Random(0), MessageHub.createUnused());
  private final Environment environment = new Environment();
  private final List<Reply> replies = new ArrayList<>();
  private final List<Reservation> unencodedReplies = new ArrayList<>();
  private Sequencer sequencer = createSequencer(CommandOrder.SLOT);

  @Test
  void slotHasOneCallAndBatchesTheRestFromItsFirstUnansweredCommand() {
    sendPipeline("INCR a", "INCR b");
    sendPipeline("INCR a", "GET a", "GET a", "INCR a");
    assertThat(listCalls()).containsExactly("INCR a", "INCR b");

    answerCall("INCR a", ONE);
    answerCall("RJ.BATCH DO 2 INCR a DO 2 GET a DO 2 GET a DO 2 INCR a", Reply.array(ONE, ONE));
    answerCall("GET a", ONE);
    answerCall("INCR a", ONE);
    assertThat(replies).hasSize(1);

    answerCall("INCR b", Reply.integer(7));
    assertThat(replies).containsExactly(ONE, Reply.integer(7), ONE, ONE, ONE, ONE);
  }

  @Test
  void connectionOrderWaitsAtEachChangeOfSlotAndStopsAllWrites() {
    sequencer = createSequencer(CommandOrder.CONNECTION);
    sendPipeline("GET a", "GET a", "INCR b", "INCR a", "GET a");

    assertThat(listCalls()).hasSize(1);
    answerCall("RJ.BATCH_RO DO 2 GET a DO 2 GET a", Reply.array(ONE, ONE));
    assertThat(listCalls()).containsExactly("INCR b");
    answerCall("INCR b", TIMED_OUT);

    assertThat(listCalls()).containsExactly("GET a");
    assertThat(replies.getLast().toString()).contains("NOTAPPLIED an earlier write");
  }

  @ParameterizedTest
  @ValueSource(strings = {"PUBLISH c m", "SPUBLISH c m", "EVAL return 0", "MULTI PUBLISH c m"})
  void keylessWriteRunsAloneAndIsRefusedBehindAFailedWrite(String keylessWrite) {
    sendPipeline("INCR a", "INCR c", keylessWrite, "INCR b", keylessWrite);
    assertThat(listCalls()).containsExactly("INCR a", "INCR c");
    answerCall("INCR c", ONE);
    assertThat(listCalls()).containsExactly("INCR a");
    answerCall("INCR a", ONE);
    assertThat(listCalls()).singleElement().asString().doesNotContain("INCR");
    answerCall(listCalls().iterator().next(), ONE);
    assertThat(listCalls()).containsExactly("INCR b");
    answerCall("INCR b", TIMED_OUT);

    assertThat(listCalls()).isEmpty();
    assertThat(replies.getLast().toString()).contains("NOTAPPLIED an earlier write");
  }

  /**
   * The channels {@code b} and {@code c} are in one group, and {@code a} and {@code d} in another.
   */
  @Test
  void consecutiveMessagesOfOneGroupShareABatch() {
    planner.setGroupHints(environment::findGroupHint, sequencer::isIdle);
    sendPipeline("PUBLISH b 1", "PUBLISH c 2", "PUBLISH a 3", "PUBLISH d 4", "PUBLISH c 5");

    assertThat(listCalls()).hasSize(1);
    answerCall("RJ.BATCH DO 3 PUBLISH b 1 DO 3 PUBLISH c 2", Reply.array(ONE, ONE));
    assertThat(listCalls()).hasSize(1);
    answerCall("RJ.BATCH DO 3 PUBLISH a 3 DO 3 PUBLISH d 4", Reply.array(ONE, ONE));
    assertThat(listCalls()).containsExactly("PUBLISH c 5");
  }

  @Test
  void messageOutsideAPipelineGoesToTheSlotOfItsChannel() {
    planner.setGroupHints(environment::findGroupHint, sequencer::isIdle);
    sendPipeline("PUBLISH b 1");
    answerCall("PUBLISH b 1", ONE);

    sendPipeline("PUBLISH c 2");

    assertThat(environment.latestSlot).isEqualTo(HashSlots.computeSlot("c".getBytes(UTF_8)));
  }

  @Test
  @ExpectedToFail(
      value = "A batch names only the slot of its first channel, and follows that slot's move",
      withExceptions = AssertionError.class)
  void pipelinedMessageDoesNotDependOnTheSlotOfAnotherChannel() {
    planner.setGroupHints(environment::findGroupHint, sequencer::isIdle);
    sendPipeline("PUBLISH b 1");
    sendPipeline("PUBLISH c 2");

    answerCall("PUBLISH b 1", ONE);

    assertThat(environment.latestSlot).isEqualTo(HashSlots.computeSlot("c".getBytes(UTF_8)));
  }

  @Test
  @ExpectedToFail(
      value = "Each change of group waits for the commit of the earlier message",
      withExceptions = AssertionError.class)
  void messagesOfManyChannelsNeedFewCommits() {
    planner.setGroupHints(environment::findGroupHint, sequencer::isIdle);
    for (int index = 0; index < 100; index++) {
      sendPipeline("PUBLISH {c" + index + "} m");
    }

    for (int round = 0; round < 20; round++) {
      for (String call : List.copyOf(listCalls())) {
        int batchSize = call.split(" DO ", -1).length - 1;
        answerCall(call, batchSize == 0 ? ONE : Reply.array(Collections.nCopies(batchSize, ONE)));
      }
    }

    assertThat(replies).hasSize(100);
  }

  @Test
  void messagesOfOneChannelShareABatchWhoseFailureStopsAllLaterWrites() {
    sendPipeline("PUBLISH c 1", "PUBLISH c 2", "INCR a");
    answerCall("RJ.BATCH DO 3 PUBLISH c 1 DO 3 PUBLISH c 2", TIMED_OUT);

    assertThat(listCalls()).isEmpty();
    assertThat(replies).hasSize(3).allMatch(Failures::isFailure);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          for i = 1, #KEYS, 1 do if (redis.call('hexists', | 2 a b 30 x y | 1 a 30 x | 1 b 30 y
          local j = 1 for i = 1, #KEYS, 2 do | 4 a {a} b {b} 30 x y | 2 a {a} 30 x | 2 b {b} 30 y
          local argIdx = 2 for i = 1, #KEYS, 2 do | 4 a {a} b {b} 30 2 x y 1 z | 2 a {a} 30 2 x y | 2 b {b} 30 1 z
          """)
  void renewalOfLocksRunsInTheSlotOfEach(
      String loop, String arguments, String firstArguments, String secondArguments) {
    String source =
        "local result = {} "
            + loop
            + " redis.call('pexpire', KEYS[i], ARGV[1]) end; return result;";
    sequencer.addRequest(planScript(source, arguments), environment, this::acceptReply);
    sequencer.advance();
    answerCall("EVAL " + source + " " + secondArguments, Reply.array(Reply.integer(0)));
    answerCall("EVAL " + source + " " + firstArguments, Reply.array(ONE));

    assertThat(replies).containsExactly(Reply.array(ONE, Reply.integer(0)));
    assertThatThrownBy(() -> planScript(source, arguments + " extra"))
        .hasMessageStartingWith("CROSSSLOT");
    assertThatThrownBy(() -> planScript(source.replace("pexpire", "set"), arguments))
        .hasMessageStartingWith("CROSSSLOT");
  }

  @Test
  void unknownScriptOnSeveralSlotsAsksForItsSource() {
    byte[][] words =
        Stream.of("EVALSHA", "0".repeat(40), "2", "a", "b")
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new);
    new ScriptSources(0).resolveScripts(words);

    assertThatThrownBy(() -> planner.planCommand(CommandSpecs.find(words[0]), words))
        .hasMessageStartingWith("NOSCRIPT");
  }

  private ClientRequest planScript(String source, String arguments) {
    return planner.planCommand(
        CommandSpecs.get("eval"),
        Stream.concat(Stream.of("EVAL", source), Stream.of(arguments.split(" ", -1)))
            .map(word -> word.getBytes(UTF_8))
            .toArray(byte[][]::new));
  }

  @Test
  void failedWriteStopsItsSlotAndFlushesButNoOtherSlotOrRead() {
    sendPipeline("INCR a");
    answerCall("INCR a", TIMED_OUT);

    sendPipeline("FLUSHALL", "GET a", "INCR a");

    assertThat(listCalls()).containsExactly("GET a");
    assertThat(sequencer.hasStoppedWrites()).isTrue();
    sequencer.setIndependentWrites(true);
    answerCall("GET a", ONE);
    assertThat(listCalls()).containsExactly("INCR a");
  }

  @Test
  @ExpectedToFail(
      value = "A leader of 0.3.0 refuses a flush during a move until the call times out",
      withExceptions = AssertionError.class)
  void flushContinuesWhileAGroupOfAnEarlierReleaseMovesSlots() {
    sendPipeline("FLUSHALL");
    answerMatchingCall("RJ.OWNED .*", Reply.array(Reply.bulk("0-8191"), ONE));
    answerMatchingCall("RJ.OWNED .*", Reply.array(Reply.bulk("8192-16383"), ONE));
    answerMatchingCall("RJ.FLUSH .* 0-8191 NOWAIT", Reply.OK);
    answerMatchingCall("RJ.FLUSH .* NOWAIT", Reply.error("ERR wrong number of arguments"));

    answerMatchingCall("RJ.FLUSH .*", Failures.createNotApplied("this group is moving slots"));

    assertThat(replies).isEmpty();
  }

  @Test
  void onlyATimeoutFailsTheCommandsThatWaitForTheSameGroup() {
    sendPipeline("HGETALL a");
    sendPipeline("GET a");
    answerCall("HGETALL a", Failures.createNotApplied("the reply is too large"));
    sendPipeline("INCR a");
    assertThat(listCalls()).containsExactly("GET a");

    environment.nanos += TIMEOUT_NANOS;
    answerCall("GET a", Failures.createNotApplied("timed out"));

    assertThat(listCalls()).isEmpty();
    assertThat(replies).hasSize(3).allMatch(Failures::isFailure);
  }

  @Test
  void undecodedWriteStopsOnlyTheWritesBehindIt() {
    sendPipeline("INCR a");
    sendPipeline("INCR a");
    sequencer.stopLaterWrites();
    sendPipeline("INCR a", "INCR b");

    answerCall("INCR a", ONE);
    answerCall("INCR a", ONE);

    assertThat(replies).hasSize(4).filteredOn(Failures::isFailure).hasSize(2);
  }

  @Test
  void splitWriteThatFailsInOneSlotHasAnUnknownOutcome() {
    sendPipeline("MSET a 1 b 2");

    answerCall("MSET a 1", Failures.createNotApplied("timed out"));
    answerCall("MSET b 2", Reply.OK);

    assertThat(replies).singleElement().matches(Failures::isUnknownOutcome);
  }

  @Test
  void largeReadIsDroppedUntilItIsOldestAndTheClientReads() {
    Reply large = Reply.bulk(new byte[2 * MAX_HELD_BYTES]);
    sendPipeline("GET a", "GET b");
    environment.canAcceptReply = false;

    answerCall("GET b", large);
    answerCall("GET a", large);
    assertThat(listCalls()).isEmpty();

    environment.canAcceptReply = true;
    sequencer.advance();
    answerCall("again GET b", large);
    assertThat(replies).containsExactly(large, large);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void largeReplyToAWriteIsRequestedAgainOrHasAnUnknownOutcome() {
    Reply large = Reply.bulk(new byte[2 * MAX_HELD_BYTES]);
    sendPipeline("GET a", "LPOP b", "GET d", "LPOP c");
    answerCall("LPOP b", large);
    answerCall("LPOP c", large);
    answerCall("GET a", ONE);
    environment.nanos += TIMEOUT_NANOS;
    answerCall("GET d", Failures.createNotApplied("timed out"));
    environment.canAcceptReply = false;
    answerCall("again LPOP b", large);

    sequencer.cancelRequests();

    assertThat(replies.get(1)).isEqualTo(large);
    assertThat(replies.getLast()).matches(Failures::isUnknownOutcome);
  }

  @Test
  void writeThatExceedsALimitOnlyWithItsTokenLeavesNoHole() {
    sendPipeline("SADD a" + " m".repeat(131_070), "INCR a");

    assertThat(listCalls()).isEmpty();
    assertThat(replies)
        .extracting(reply -> ((Reply.SimpleError) reply).code())
        .containsExactly("ERR", "NOTAPPLIED");
  }

  @Test
  void errorOfAWholeBatchGoesOnlyToTheCommandThatCausesIt() {
    Reply error = Reply.error("ERR the request writes too much");
    sendPipeline("LPOP a 3", "INCR a");

    answerCall("RJ.BATCH DO 3 LPOP a 3 DO 2 INCR a", error);
    answerCall("LPOP a 3", error);
    answerCall("INCR a", ONE);

    assertThat(replies).containsExactly(error, ONE);
  }

  @Test
  void replyBeyondTheLimitBecomesAnErrorThatIsTrue() {
    Reply huge = Reply.bulk(new byte[MAX_REPLY_BYTES]);
    sendPipeline("GET a", "GETDEL b");

    answerCall("GET a", huge);
    answerCall("GETDEL b", huge);

    assertThat(replies.getFirst().toString()).contains("ERR the reply exceeds");
    assertThat(replies.getLast()).matches(Failures::isUnknownOutcome);
  }

  @Test
  void stopWaitsForTheReplyToASentWrite() {
    Reply large = Reply.bulk(new byte[2 * MAX_HELD_BYTES]);
    sendPipeline("GET a", "LPOP b");
    sendPipeline("LPOP b");
    answerCall("LPOP b", large);
    environment.nanos += TimeUnit.MINUTES.toNanos(1);

    assertThat(sequencer.finishSentWrites()).isTrue();
    answerCall("GET a", ONE);
    assertThat(sequencer.finishSentWrites()).isTrue();
    answerCall("again LPOP b", large);

    assertThat(sequencer.finishSentWrites()).isFalse();
    assertThat(listCalls()).isEmpty();
    assertThat(replies).startsWith(ONE, large);
    assertThat(replies.getLast().toString()).contains("NOTAPPLIED");
  }

  @Test
  void skippedReplyIsRequestedAgainOnceItsMemoryIsReserved() {
    Reservation overcommit = exhaustBudget();
    sendPipeline("GET a");
    ReservingListener listener = environment.callbacksByCall.remove("GET a");
    assertThat(listener.tryReserveReply(MAX_REPLY_BYTES / 2)).isFalse();
    listener.onReplySkipped(MAX_REPLY_BYTES / 2);
    runTasks();
    assertThat(listCalls()).isEmpty();

    overcommit.release();
    runTasks();
    Reply large = Reply.bulk(new byte[MAX_REPLY_BYTES / 3]);
    answerCall("again GET a", large);

    assertThat(replies).containsExactly(large);
    assertThat(budget.hasWaiters()).isFalse();
  }

  @Test
  void onlyTheRequestsForAStalledGroupYieldScarceMemory() {
    environment.isMemoryScarce = true;
    sendPipeline("INCR b", "INCR a");

    environment.stalledGroup = 0;
    passTime(TimeUnit.SECONDS.toNanos(1));
    sendPipeline("GET b");

    assertThat(listCalls()).containsExactly("INCR a");
    answerCall("INCR a", ONE);
    assertThat(replies).extracting(Failures::isFailure).containsExactly(true, false, true);
    assertThat(replies.getFirst()).matches(Failures::isUnknownOutcome);
  }

  @Test
  void readThatGetsNoMemoryFailsAfterATimeout() {
    var _ = exhaustBudget();
    sendPipeline("GET a");
    answerCall("GET a", Reply.bulk(new byte[MAX_REPLY_BYTES / 2]));

    passTime(TimeUnit.MINUTES.toNanos(1));

    assertThat(replies).containsExactly(OverloadErrors.NO_REPLY_MEMORY);
    assertThat(budget.hasWaiters()).isFalse();
  }

  /** The commands whose replies a gateway passes on, or merges with those of other groups. */
  static Stream<String> listCommandsWithLargeReplies() {
    Stream<String> singleSlotCommands =
        CommandSpecs.getAll().stream()
            .filter(
                spec -> spec.isSupported() && spec.getDistribution() == Distribution.SINGLE_SLOT)
            .filter(spec -> spec.hasKeys() && !spec.hasFlag(CommandFlag.ROUTER_ONLY))
            .filter(spec -> !spec.equals(CommandSpecs.WATCH) && !spec.getName().startsWith("xread"))
            .map(spec -> spec.getName() + " 1 1 1 1 1 1");
    return Stream.concat(
        singleSlotCommands,
        Stream.of(
            "XREAD STREAMS a 0",
            "XREADGROUP GROUP g c STREAMS a >",
            "MULTI GET a",
            "KEYS *",
            "SCAN 0"));
  }

  @ParameterizedTest
  @MethodSource("listCommandsWithLargeReplies")
  void replyStaysPackedAndReservedUntilItIsEncoded(String command) {
    Reply elements = Reply.array(Collections.nCopies(8_000, Reply.bulk("x")));
    Reply sent =
        switch (command) {
          case "MULTI GET a" -> Reply.array(elements);
          case "KEYS *" -> Reply.array(Reply.bulk("0-16383"), elements);
          case "SCAN 0" -> Reply.array(Reply.bulk("0"), elements);
          default -> elements;
        };
    byte[] encoded = RespEncoder.encodeToBytes(sent, RespVersion.RESP2);
    sendPipeline(command);
    if (listCalls().size() > 1) {
      answerCall(listCalls().iterator().next(), Reply.array(Reply.bulk("0-0"), Reply.array()));
    }
    String call = listCalls().iterator().next();
    ReservingListener listener = environment.callbacksByCall.get(call);
    environment.isEncodingReplies = false;

    Reply received =
        new ReplyDecoder()
            .decode(Unpooled.wrappedBuffer(encoded), RespVersion.RESP2, listener::tryReserveReply);
    assertThat(budget.getReservedBytes()).isGreaterThanOrEqualTo(encoded.length);
    answerCall(call, received);

    assertThat(ReplySizes.estimateHeapBytes(replies.getFirst()))
        .isBetween(encoded.length - 100L, encoded.length * 9L / 8)
        .isLessThanOrEqualTo(budget.getReservedBytes());
    encodeReplies();
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void requestThatWaitedForMemoryIsNotSentAfterTheEndOfTheInput() {
    sequencer.cancelRequestsIfSlow(TIMEOUT_NANOS);
    passTime(TIMEOUT_NANOS);

    sendPipeline("INCR a");

    assertThat(listCalls()).isEmpty();
    assertThat(replies).singleElement().asString().contains("NOTAPPLIED");
  }

  @Test
  void clientThatHasOnlyFinishedSendingGetsAllReplies() {
    sendPipeline("INCR a");
    sequencer.cancelRequestsIfSlow(TIMEOUT_NANOS);
    for (int count = 0; count < 5; count++) {
      passTime(TIMEOUT_NANOS / 2);
      answerCall("INCR a", ONE);
      sendPipeline("INCR a");
    }

    assertThat(replies).hasSize(5).containsOnly(ONE);
  }

  @Test
  void writeBehindATransactionWhoseWatchWasNotAnsweredIsRefused() {
    sendPipeline("WATCH a");
    sendPipeline("MULTI INCR a");
    sendPipeline("DECR a");

    answerCall("RJ.WATCH a", Failures.createNotApplied("timed out"));

    assertThat(listCalls()).isEmpty();
    assertThat(replies).hasSize(3).allMatch(Failures::isFailure);
  }

  @Test
  void watchAfterAFailedOneTakesAnySlotAndItsTransactionHasAConflict() {
    sendPipeline("WATCH a");
    answerCall("RJ.WATCH a", Failures.createNotApplied("timed out"));

    sendPipeline("WATCH b");
    answerCall("RJ.WATCH b", Reply.array(Reply.bulk("stamp")));
    sendPipeline("MULTI INCR b");

    assertThat(listCalls()).isEmpty();
    assertThat(replies).endsWith(Reply.OK, Reply.NULL_ARRAY);
  }

  @Test
  void cancellationAnswersEverythingAndSendsNothing() {
    sendPipeline("INCR a");
    sendPipeline("INCR a", "DBSIZE", "GET b");

    sequencer.cancelRequests();

    assertThat(listCalls()).isEmpty();
    assertThat(replies)
        .extracting(reply -> ((Reply.SimpleError) reply).code())
        .containsExactly("UNKNOWNOUTCOME", "NOTAPPLIED", "NOTAPPLIED", "NOTAPPLIED");
  }

  private Sequencer createSequencer(CommandOrder order) {
    return new Sequencer(
        environment,
        environment,
        budget.openAccount(MemoryUse.REPLIES),
        new Sequencer.Options(order, MAX_HELD_BYTES, MAX_REPLY_BYTES, TIMEOUT_NANOS));
  }

  /** A command with the prefix {@code MULTI} is a transaction of its own. */
  private static byte[][] encodeWords(String command) {
    return Stream.of(command.split(" ", -1))
        .map(word -> word.getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private void sendPipeline(String... commands) {
    for (String command : commands) {
      byte[][] words = encodeWords(command.replaceFirst("^MULTI ", ""));
      CommandSpec spec = Objects.requireNonNull(CommandSpecs.find(words[0]));
      sequencer.addRequest(
          command.startsWith("MULTI ")
              ? planner.planTransaction(List.of(new Invocation(spec, words)))
              : planner.planCommand(spec, words),
          environment,
          this::acceptReply);
    }
    sequencer.advance();
  }

  private void acceptReply(Reply reply, @Nullable Reservation memory) {
    replies.add(reply);
    if (memory != null) {
      unencodedReplies.add(memory);
    }
    if (environment.isEncodingReplies) {
      encodeReplies();
    }
  }

  private void encodeReplies() {
    unencodedReplies.forEach(Reservation::release);
    unencodedReplies.clear();
  }

  /** Takes the pool and the overcommit. */
  private Reservation exhaustBudget() {
    budget.openAccount(MemoryUse.OUTPUT).createReservation().forceResize(budget.getLimitBytes());
    Reservation overcommit = budget.openAccount(MemoryUse.REPLIES).createReservation();
    assertThat(overcommit.resizeOrWait(MAX_REPLY_BYTES, () -> {})).isTrue();
    return overcommit;
  }

  private void passTime(long nanos) {
    environment.nanos += nanos;
    for (Runnable task : List.copyOf(environment.dueNanosByTimer.keySet())) {
      if (environment.dueNanosByTimer.get(task) <= environment.nanos) {
        environment.dueNanosByTimer.remove(task);
        task.run();
      }
    }
  }

  private void runTasks() {
    while (!environment.tasks.isEmpty()) {
      environment.tasks.remove().run();
    }
  }

  private Set<String> listCalls() {
    return environment.callbacksByCall.keySet();
  }

  private void answerCall(String call, Reply reply) {
    assertThat(listCalls()).contains(call);
    environment.callbacksByCall.remove(call).accept(reply);
    runTasks();
  }

  private void answerMatchingCall(String pattern, Reply reply) {
    answerCall(
        listCalls().stream().filter(call -> call.matches(pattern)).findFirst().orElseThrow(),
        reply);
  }

  private static final class Environment implements TaskLoop, Upstream, Sequencer.Client {
    final Map<Runnable, Long> dueNanosByTimer = new LinkedHashMap<>();
    final Map<String, ReservingListener> callbacksByCall = new LinkedHashMap<>();
    final Queue<Runnable> tasks = new ArrayDeque<>();
    boolean canAcceptReply = true;
    boolean isEncodingReplies = true;
    boolean isMemoryScarce;
    int stalledGroup = -1;
    int latestSlot = -1;
    long nanos;

    /** A call is named by its words, without the routing key of a batch. */
    @Override
    public Call submitCall(
        byte[][] words, int slot, SlotCommand.Kind kind, ReservingListener callback) {
      String call =
          Stream.of(words)
              .map(word -> new String(word, UTF_8))
              .collect(Collectors.joining(" "))
              .replaceFirst("^(RJ.BATCH\\w*) \\d+", "$1");
      if (!call.matches("(EVAL|XREAD|PUBLISH).*|.* 1 1 1 1 1 1")) {
        assertThat(HashSlots.computeSlot(words[1])).isEqualTo(slot);
      }
      latestSlot = slot;
      return startCall(call, kind.isWrite(), callback);
    }

    private Call startCall(String call, boolean isWrite, ReservingListener callback) {
      assertThat(callbacksByCall.put(call, callback)).isNull();
      return new Call() {
        @Override
        public boolean cancel() {
          return callbacksByCall.remove(call) != null && isWrite;
        }

        @Override
        public Call repeat(ReservingListener nextCallback) {
          return startCall("again " + call, isWrite, nextCallback);
        }
      };
    }

    @Override
    public boolean isGroupStalled(int slot) {
      return findGroupHint(slot) == stalledGroup;
    }

    @Override
    public boolean holdsPooledMemory() {
      return isMemoryScarce;
    }

    @Override
    public boolean isMemoryScarce() {
      return isMemoryScarce;
    }

    @Override
    public int findGroupHint(int slot) {
      return 2 * slot / HashSlots.SLOT_COUNT;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }

    @Override
    public long getNanos() {
      return nanos;
    }

    @Override
    public ScheduledTask scheduleTask(long delayNanos, Runnable task) {
      dueNanosByTimer.put(task, nanos + delayNanos);
      return () -> dueNanosByTimer.remove(task);
    }

    @Override
    public boolean canAcceptReply() {
      return canAcceptReply;
    }

    @Override
    public void onProgress() {}

    @Override
    public void onFailure(RuntimeException failure) {
      throw failure;
    }
  }
}
