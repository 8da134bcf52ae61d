package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.feed.BatchBuilder;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.MemoryShortageException;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeedMemoryTest {
  private static final int VALUE_BYTES = 100_000;

  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void entriesAreReservedWhileTheyWaitForAWorker() {
    MemoryBudget budget = new MemoryBudget(16 << 20);
    replica.heldPools.add(Workers.Pool.CHANGE_FEED);

    requestLargeChange(budget);
    replica.runHeldTask(); // Checks the cursor's mark.

    assertThat(budget.getReservedBytes()).isGreaterThanOrEqualTo(VALUE_BYTES);
  }

  @Test
  void entriesThatExceedThePoolAreReadAgainWithAnOvercommit() {
    Request request = requestLargeChange(new MemoryBudget(0));

    assertThat(TestConnection.format(request.getReply())).hasSizeGreaterThan(VALUE_BYTES);
  }

  @Test
  void replyHoldsSmallHashesWithoutAnObjectForEachField() {
    replica.call("HSET a" + formatFields(128));

    Request request = requestChange("HINCRBY a 0 1", new MemoryBudget(16 << 20));

    assertThat(ReplySizes.estimateHeapBytes(request.getReply())).isLessThan(4 << 10);
    var write =
        (Change.HashWrite)
            ChangeBatchCodec.decodeBatch(request.getReply())
                .transactions()
                .getFirst()
                .changes()
                .getFirst();
    assertThat(write.fields()).hasSize(128);
    assertThat(write.fields().getFirst().value()).asString(UTF_8).isEqualTo("2");
    assertThat(write.fields().getLast().name()).asString(UTF_8).isEqualTo("127");
  }

  @Test
  void fieldsOfALargeHashAreReservedBeforeTheyAreDecoded() {
    int fieldCount = 5000;
    replica.call("HSET a" + formatFields(fieldCount));
    ReplyResources memory =
        new ReplyResources(
            new MemoryBudget(16 << 20).openAccount(MemoryUse.REPLIES).createReservation(),
            100L * fieldCount);
    var cursor = createCursor(replica.log.get(replica.log.size() - 1).position());
    replica.call("HSET b" + formatFields(fieldCount));

    assertThatThrownBy(
            () -> new BatchBuilder(cursor, null, memory).addEntries(List.of(replica.log.getLast())))
        .isInstanceOf(MemoryShortageException.class);
  }

  @Test
  void deposedLeaderDoesNotReportThatACursorIsCurrent() {
    replica.call("SET a 0");
    Request beforeDeposition = requestChange("SET a 1", new MemoryBudget(16 << 20));
    assertThat(ChangeBatchCodec.decodeBatch(beforeDeposition.getReply()).state())
        .isEqualTo(ChangeBatch.State.CURRENT);
    replica.isDeposed = true;

    SteppedConnection connection =
        new SteppedConnection(replica, new MemoryBudget(16 << 20))
            .sendRequests(List.of(createRequest(replica.log.getLast().position())));
    replica.runUntilIdle();

    assertThat(connection.getReplies()).isEmpty();
  }

  private static String formatFields(int fieldCount) {
    return IntStream.range(0, fieldCount).mapToObj(name -> " " + name + " 1").collect(joining());
  }

  private Request requestLargeChange(MemoryBudget budget) {
    replica.call("SET a 1");
    return requestChange("SET a " + "x".repeat(VALUE_BYTES), budget);
  }

  private Request requestChange(String command, MemoryBudget budget) {
    Request request = createRequest(replica.log.getLast().position());
    replica.call(command);
    new SteppedConnection(replica, budget).sendRequests(List.of(request));
    replica.runUntilIdle();
    return request;
  }

  private Request createRequest(LogPosition start) {
    FeedCursor cursor = createCursor(start);
    return Request.ofFeed(
        new FeedRequest(cursor.group(), cursor, 0, null, false), new byte[0][], 0);
  }

  private FeedCursor.Stream createCursor(LogPosition start) {
    return new FeedCursor.Stream(
        new GroupId(0), 0, replica.history.id(), start, EntryMark.NONE, start, SlotSet.ALL, null);
  }
}
