package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves the slot of the tag {@code t}, and stops the move at its steps. */
class SlotMoveTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);

  @Test
  void versionsAndTokenResultsSurviveAMoveAndAMoveBack() {
    List<String> requests =
        Stream.of("opaque", "\u0001".repeat(24) + "5")
            .map(token -> "RJ.ONCE {t} " + token + " INCR {t}")
            .toList();
    requests.forEach(source::call);
    String version = source.call("RJ.VERSION {t}");
    source.moveSlots(SteppedCluster.getSlotOfTag("u"), target);
    requests.forEach(request -> target.call(request.replace("{t}", "{u}")));
    source.replica.start(Collections.nCopies(20, "SET {t}deleted v").toArray(String[]::new));
    long lastVersion = Long.parseLong(source.call("RJ.VERSION {t}deleted"));
    source.call("DEL {t}deleted");

    source.moveSlots(SLOTS, target);
    target.replica.restartSession();
    assertThat(requests.stream().map(target::call)).containsExactly("1", "2");
    assertThat(target.call("RJ.VERSION {t}")).isEqualTo(version);
    target.call("SET {t}deleted v");
    assertThat(Long.parseLong(target.call("RJ.VERSION {t}deleted"))).isGreaterThan(lastVersion);

    target.moveSlots(SLOTS, source);
    assertThat(requests.stream().map(source::call)).containsExactly("1", "2");
    assertThat(target.call("GET {t}")).endsWith("MOVED 0");
  }

  @Test
  void tokenThatIsUsedAgainAfterItsWindowMovesWithItsNewResult() {
    String request = "RJ.ONCE {t} token INCR {t}";
    source.call(request);
    source.moveSlots(SLOTS, target);
    for (int count = 0; count < 3; count++) {
      target.replica.advanceTime(Duration.ofMillis(MemoryGroup.SETTINGS.tokenWindowMillis()));
      target.call("SET {t}other v");
    }
    assertThat(target.call(request)).isEqualTo("2");

    target.moveSlots(SLOTS, source);
    assertThat(source.call(request)).isEqualTo("2");
  }

  @Test
  void rowsOfSlotsThatAGroupDoesNotOwnAreInvisible() {
    source.call("SET {t}key v PX 1000");
    startMoveAndHold(MoveRequest.Acquire.class::isInstance);
    cluster.runFor(Duration.ofSeconds(2));

    for (Group group : List.of(source, target)) {
      assertThat(group.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
      assertThat(group.call("DBSIZE")).isEqualTo("0");
      assertThat(Stream.of("SCAN 0", "SCAN 0 MATCH {t}*", "KEYS *", "RANDOMKEY").map(group::call))
          .noneMatch(reply -> reply.contains("key"));
      assertThat(group.call("FLUSHALL")).contains("NOTAPPLIED this group is moving slots");
    }
    assertThat(source.call("GET {t}key")).endsWith("MOVED 1");
    assertThat(target.call("GET {t}key")).contains("NOTAPPLIED the slot is moving");

    releaseMessages();
    cluster.runFor(Duration.ofMillis(200));
    assertThat(Stream.of(source, target))
        .allMatch(group ->
            group.replica.countRows(RowFamily.RECORD) + group.replica.countRows(RowFamily.EXPIRY)
                == 0);
  }

  @Test
  void freezeHoldsAPipelineAndThenRedirectsOnlyTheMovedSlot() {
    startMoveAndHold(SlotMoveTest::isLastBatch);
    SteppedConnection connection =
        new SteppedConnection(source.replica, new MemoryBudget(1 << 26))
            .send("INCR {s}", "INCR {t}", "INCR {s}", "GET {t}", "INCR {t}", "GET {s}");
    cluster.runFor(Duration.ofMillis(5));
    assertThat(connection.getReplies()).containsExactly("1");

    releaseMessages();
    cluster.runFor(Duration.ofMillis(5));
    assertThat(connection.getReplies())
        .containsExactly("1", "MOVED 1", "2", "MOVED 1", "MOVED 1", "2");

    target.moveSlots(SLOTS, source);
    connection.send("INCR {t}");
    cluster.runFor(Duration.ofMillis(5));
    assertThat(connection.getReplies())
        .as("a write of the same pipeline after a move back")
        .hasSize(7)
        .endsWith("MOVED 1");
  }

  @Test
  void heldWriteStaysBehindItsRedirectionAfterALaterPipelineIsRedirected() {
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    SteppedConnection connection =
        new SteppedConnection(target.replica, new MemoryBudget(1 << 26)).send("SET {t} 1");
    startMoveAndHold(MoveRequest.Acquire.class::isInstance);
    connection.send("SET {t} 2");

    connection.sequence.endRedirection();
    connection.sequence.addSlotRedirection(0, _ -> Reply.error("MOVED 0"));
    releaseMessages();
    cluster.runFor(Duration.ofMillis(5));

    assertThat(connection.getReplies()).containsExactly("MOVED 0", "MOVED 0");
  }

  @Test
  void writeToASlotThatStaysAtTheTargetIsNotRedirectedToTheSource() {
    source.moveSlots(SteppedCluster.getSlotOfTag("s"), target);
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    SteppedConnection connection =
        new SteppedConnection(target.replica, new MemoryBudget(1 << 26)).send("SET {t} 1");
    releaseMessages();
    cluster.finishMoves();

    connection.send("SET {t} 2", "SET {s} 3");
    cluster.runFor(Duration.ofMillis(5));

    assertThat(connection.getReplies()).containsExactly("MOVED 0", "MOVED 0", "OK");
  }

  @Test
  void freezeEndsIfTheTargetIsSlowAndItsLateReplyReleasesNothing() {
    startMoveAndHold(SlotMoveTest::isLastBatch);
    target.replica.isCommitHeld = true;
    cluster.isHeld = _ -> false;
    long startNanos = source.replica.loop.getNanos();
    assertThat(source.call("INCR {t}")).isEqualTo("1");
    assertThat(Duration.ofNanos(source.replica.loop.getNanos() - startNanos))
        .isBetween(Duration.ofMillis(20), Duration.ofMillis(50));

    target.replica.isCommitHeld = false;
    cluster.finishMoves();
    assertThat(target.call("GET {t}")).isEqualTo("1");
  }

  @Test
  void readThatArrivedBeforeAMoveChecksItsOwnSnapshot() {
    source.call("SET {t} old");
    SteppedConnection reader = source.replica.connect();
    reader.isReading = false;
    reader.send("GET {t}");
    source.moveSlots(SLOTS, target);

    reader.isReading = true;
    reader.onProgress();
    cluster.runFor(Duration.ofMillis(5));
    assertThat(reader.getReplies()).containsExactly("MOVED 1");
  }

  @Test
  void keyThatExpiredAtTheSourceStaysExpiredUnderASlowerClock() {
    target.replica.clockSkewMillis = -60_000;
    source.call("SET {t} v PX 5");
    cluster.runFor(Duration.ofMillis(6));
    assertThat(source.call("EXISTS {t}")).isEqualTo("0");
    assertThat(source.replica.countRows(RowFamily.RECORD)).isEqualTo(1);

    source.moveSlots(SLOTS, target);
    assertThat(target.call("EXISTS {t}")).isEqualTo("0");
  }

  @Test
  void execAbortsIfAWatchedSlotHasBeenAway() {
    WatchSet watchSet = new WatchSet();
    SteppedConnection connection =
        source
            .replica
            .connect()
            .sendRequests(
                List.of(
                    Request.watch(
                        watchSet,
                        TestConnection.splitWords("WATCH {t}"),
                        SLOTS.ranges().getFirst().first())));
    source.replica.runUntilIdle();
    source.moveSlots(SLOTS, target);
    target.replica.start("SET {t} v", "DEL {t}");
    target.moveSlots(SLOTS, source);

    connection.sendRequests(
        List.of(Request.exec(List.of(TestConnection.parseRequest("SET {t} v")), watchSet)));
    source.replica.runUntilIdle();
    assertThat(connection.getReplies())
        .containsExactly("OK", TestConnection.format(Reply.NULL_ARRAY));
  }

  @Test
  void newLeadersResumeTheCopyWhereItStopped() {
    IntStream.range(0, 20)
        .forEach(index -> source.call("SET {t}" + index + " " + "v".repeat(100_000)));
    source.startMove(SLOTS, target);
    cluster.runUntil(() -> target.replica.countRows(RowFamily.RECORD) >= 10);
    source.replica.restartSession();
    target.replica.restartSession();

    cluster.finishMoves();
    assertThat(target.call("DBSIZE")).isEqualTo("20");
    assertThat(target.replica.log.stream().mapToLong(entry -> entry.payload().length).sum())
        .isLessThan(2_100_000);
  }

  @Test
  void valueThatIsBeingStagedAtTheFreezeLeavesNoChunks() {
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    SteppedConnection writer =
        source.replica.connect().send("SET {t} " + "v".repeat(RecordLimits.MAX_VALUE_BYTES));
    cluster.runUntil(() -> source.replica.countRows(RowFamily.CHUNK) > 0);

    releaseMessages();
    cluster.runUntil(() -> !writer.getReplies().isEmpty());
    assertThat(writer.getReplies()).containsExactly("MOVED 1");
    assertThat(cluster.groups).allMatch(group -> group.replica.countRows(RowFamily.CHUNK) == 0);
  }

  @Test
  void valueThatAwaitsStagingAtTheFreezeWritesNoChunk() {
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    source.replica.connect().send("SET {s} " + "v".repeat(RecordLimits.MAX_VALUE_BYTES));
    cluster.runUntil(() -> source.replica.countRows(RowFamily.CHUNK) > 0);
    source.replica.isApplyHeld = true;
    SteppedConnection writer = source.replica.connect().send("SET {t} " + "v".repeat(1 << 20));
    cluster.isHeld = _ -> false;
    cluster.runUntil(() -> target.getOwnership().getOwnedSlots().equals(SLOTS));

    source.replica.releaseAll();
    cluster.runUntil(() -> !writer.getReplies().isEmpty());

    assertThat(writer.getReplies()).containsExactly("MOVED 1");
    assertThat(source.replica.log.stream().mapToLong(entry -> entry.payload().length).sum())
        .isLessThan(RecordLimits.MAX_VALUE_BYTES + (1 << 19));
  }

  @Test
  void groupExportsAtMostFourSetsAtOnce() {
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    IntStream.range(0, 3).forEach(slot -> source.startMove(SlotSet.ofRange(slot, slot), target));

    assertRefused(source.startMove(SlotSet.ofRange(3, 3), third), "the source of 4 moves");

    releaseMessages();
    assertThat(target.getOwnership().getOwnedSlots()).isEqualTo(SLOTS.union(SlotSet.ofRange(0, 2)));
  }

  @Test
  void forkThatRanBeforeAMoveIsNotMergedAfterIt() {
    source.replica.heldPools.add(Workers.Pool.LONG_WRITES);
    SteppedConnection writer = source.replica.start("MSET" + " {t} v".repeat(3_000));
    List<Runnable> results = source.replica.runWorkersAndWithholdResults();
    source.replica.releaseAll();
    source.moveSlots(SLOTS, target);

    source.replica.deliverResults(results);
    cluster.runUntil(() -> !writer.getReplies().isEmpty());
    assertThat(writer.getReplies()).containsExactly("MOVED 1");
  }

  @Test
  void copyIncludesAWriteThatIsCommittedButNotApplied() {
    startMoveAndHold(request -> request instanceof MoveRequest.Import start && !start.isDryRun());
    source.replica.isApplyHeld = true;
    source.call("SET {t} v");
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofMillis(5));

    source.replica.releaseAll();
    cluster.finishMoves();
    assertThat(target.call("GET {t}")).isEqualTo("v");
  }

  @Test
  void lateDuplicateOfABatchIsIgnored() {
    source.call("SET {t} old");
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    MoveRequest firstBatch = cluster.messages.getFirst().request();
    source.call("SET {t} new");
    startMoveAndHold(MoveRequest.Acquire.class::isInstance);

    cluster.<MoveReply>awaitResult(callback -> target.mover.handleRequest(firstBatch, callback));
    releaseMessages();
    assertThat(Stream.of("GET {t}", "DBSIZE").map(target::call)).containsExactly("new", "1");
  }

  @Test
  void refusalsChangeNothing() {
    List<SlotOwnership> initial = cluster.groups.stream().map(Group::getOwnership).toList();
    target.availableBytes = 1L << 30;
    assertRefused(source.startMove(SLOTS, target), "has 1024 MiB of free space");
    assertRefused(source.startMove(SLOTS, source), "a target other than group 0");
    assertRefused(third.startMove(SLOTS, source), "group 2 does not own slots");
    assertRefused(
        cluster.awaitResult(callback -> source.mover.startMove(SLOTS, new GroupId(7), callback)),
        "group 7 was removed, or its add-groups has not finished");
    assertThat(cluster.groups).map(Group::getOwnership).isEqualTo(initial);

    target.availableBytes = 1L << 40;
    UUID moveId = startMoveAndHold(MoveRequest.Copy.class::isInstance);
    SlotOwnership before = source.getOwnership();
    assertRefused(source.startMove(SlotSet.ALL, third), "already in move " + moveId);
    assertThat(source.startMove(SLOTS, target)).isEqualTo(RequestResult.accept(moveId.toString()));
    assertThat(source.getOwnership()).isEqualTo(before);
  }

  @Test
  void targetThatMissesAnAbortStillDropsItsRows() {
    source.call("SET {t} v");
    UUID moveId =
        startMoveAndHold(request -> isLastBatch(request) || request instanceof MoveRequest.Discard);
    assertThat(abortMove(moveId).accepted()).isTrue();

    cluster.finishMoves();
    assertThat(target.replica.countRows(RowFamily.RECORD)).isZero();
    assertThat(source.call("GET {t}")).isEqualTo("v");
  }

  @Test
  void releasedMoveCannotBeAborted() {
    assertRefused(
        abortMove(startMoveAndHold(MoveRequest.Acquire.class::isInstance)),
        "has released its slots");
  }

  @Test
  void targetWhoseDiskFillsAbortsTheMove() {
    startMoveAndHold(MoveRequest.Copy.class::isInstance);
    target.availableBytes = 1 << 20;
    cluster.runFor(Duration.ofSeconds(1));

    releaseMessages();
    assertThat(source.getOwnership().getOwnedSlots()).isEqualTo(SlotSet.ALL);
    assertThat(source.getOwnership().aborts().getFirst().reason()).contains("1 MiB of free space");
  }

  private UUID startMoveAndHold(Predicate<MoveRequest> isHeld) {
    return cluster.startMoveAndHold(SLOTS, isHeld);
  }

  private RequestResult abortMove(UUID moveId) {
    return cluster.awaitResult(callback -> source.mover.abortMove(moveId, callback));
  }

  private void releaseMessages() {
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
  }

  private static boolean isLastBatch(MoveRequest request) {
    return request instanceof MoveRequest.Copy copy && copy.freezeNumber() > 0;
  }

  static void assertRefused(RequestResult result, String reason) {
    assertThat(result.accepted()).as(result.detail()).isFalse();
    assertThat(result.detail()).contains(reason);
  }
}
