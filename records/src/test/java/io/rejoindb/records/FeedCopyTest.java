package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.feed.BatchBuilder;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.RecordMirror;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Changes records between two pages of a consumer's copy. */
class FeedCopyTest {
  private static final String PAGE_VALUE = "x".repeat(600_000);

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
  private final RecordMirror mirror = new RecordMirror();
  private FeedCursor.Stream cursor;

  /** The copy has passed the hash a, is within b, and has not reached c. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "RENAME {t}c {t}a",
        "RENAME {t}c {t}b",
        "RENAME {t}b {t}a",
        "RENAME {t}b {t}c",
        "RENAME {t}a {t}b",
        "RENAME {t}a {t}c",
        "HSET {t}a 1 v 2 v;HSET {t}b 1 v 2 v;HSET {t}c 1 v",
        "HDEL {t}b b1 b2",
        "DEL {t}b;COPY {t}c {t}b",
        "FLUSHALL"
      })
  void mirrorEqualsTheStoreAfterTheCopy(String commands) {
    for (String name : List.of("a", "b", "c")) {
      for (int field = 1; field <= 3; field++) {
        group.call("HSET {t}%s %s%d %s".formatted(name, name, field, PAGE_VALUE));
      }
    }
    startAtLogEnd();
    readBatch(0);
    while (!mirror.getRecords().containsKey("{t}b")) {
      readBatch(null);
    }
    assertThat(mirror.getRecords().get("{t}b").fields()).hasSize(1);

    group.executeRequest(List.of(commands.split(";", -1)));
    group.commitEntry();
    assertCopyEndsWithTheStore();
  }

  /** The copy has the first two of four elements. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LPOP {t}l",
        "LPOP {t}l 3",
        "LPUSH {t}l x",
        "LSET {t}l 3 x",
        "LMOVE {t}l {t}l RIGHT LEFT",
        "RENAME {t}l {t}a"
      })
  void mirrorOfAListEqualsTheStoreAfterTheCopy(String command) {
    Collections.nCopies(4, "RPUSH {t}l " + PAGE_VALUE).forEach(group::call);
    startAtLogEnd();
    readBatch(0);
    while (!mirror.getRecords().containsKey("{t}l")
        || mirror.getRecords().get("{t}l").fields().size() < 2) {
      readBatch(null);
    }
    assertThat(mirror.getRecords().get("{t}l").fields()).containsOnlyKeys("a0", "b10");
    group.call(command);
    assertCopyEndsWithTheStore();
  }

  private void assertCopyEndsWithTheStore() {
    for (int count = 0; readBatch(null) != ChangeBatch.State.CURRENT; count++) {
      assertThat(count).isLessThan(20);
    }

    LogicalState mirrored = new LogicalState();
    mirror
        .getRecords()
        .forEach((key, record) ->
            mirrored
                .keys()
                .put(
                    key,
                    new LogicalState.KeyState(
                        record.version(), record.expiryTime(), record.value(), record.fields())));
    assertThat(mirrored).isEqualTo(LogicalState.readFrom(group.openSnapshot()));
  }

  @Test
  void copyReadsNoRowsOfSlotsThatTheSnapshotHasReleased() {
    group.call("SET {t}a 1");
    group.keyspace.setOwnership(
        group
            .keyspace
            .getOwnership()
            .assignSlots(SlotSet.ALL, SlotEpoch.fromLong(1), new GroupId(1)),
        SlotSet.ALL);
    group.commitEntry();
    startAtLogEnd();

    readBatch(0);

    assertThat(mirror.getRecords()).isEmpty();
  }

  @Test
  void copyFinishesWhileWritersAreSlowerThanTheConsumer() {
    assertThat(copyBesideWriter(5)).contains(ChangeBatch.State.CURRENT);
  }

  @Test
  @ExpectedToFail(
      value = "A page is read only when the cursor is at the commit index",
      withExceptions = AssertionError.class)
  void copyFinishesWhileWritersAreFasterThanTheConsumer() {
    assertThat(copyBesideWriter(30)).anyMatch(state -> state != ChangeBatch.State.COPYING);
  }

  /** Overwrites the only record before each of 10 batches of a copy, and returns their states. */
  private static List<ChangeBatch.State> copyBesideWriter(int writesPerBatch) {
    SteppedCluster cluster = new SteppedCluster(1, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
    SteppedCluster.Group source = cluster.groups.getFirst();
    String write = "SET key " + "x".repeat(100_000);
    source.call(write);
    ChangeBatch batch = cluster.readBatch(source, "NOW COPY 0");
    List<ChangeBatch.State> states = new ArrayList<>();
    while (states.size() < 10) {
      Collections.nCopies(writesPerBatch, write).forEach(source::call);
      batch = cluster.readBatch(source, batch.cursor());
      states.add(batch.state());
    }
    return states;
  }

  private void startAtLogEnd() {
    LogPosition start = group.log.getLast().position();
    cursor =
        new FeedCursor.Stream(
            new GroupId(0),
            0,
            new HistoryId(new UUID(0, 0)),
            start,
            EntryMark.NONE,
            start,
            SlotSet.ALL,
            null);
  }

  private ChangeBatch.State readBatch(@Nullable Integer copySlot) {
    Reservation memory =
        new MemoryBudget(1L << 30).openAccount(MemoryUse.REPLIES).createReservation();
    BatchBuilder builder =
        new BatchBuilder(cursor, copySlot, new ReplyResources(memory, ReplyResources.NO_LIMIT));
    builder.addEntries(
        List.copyOf(group.log.subList((int) cursor.position().index().value(), group.log.size())));
    if (builder.isCopying() && !builder.isFull()) {
      builder.readPage(group.openSnapshot());
    }
    ChangeBatch batch = builder.buildBatch(group.log.getLast().index());
    batch.transactions().forEach(transaction -> mirror.applyChanges(transaction.changes()));
    cursor = (FeedCursor.Stream) FeedCursorCodec.parseCursor(batch.cursor().getBytes(US_ASCII));
    return batch.state();
  }
}
