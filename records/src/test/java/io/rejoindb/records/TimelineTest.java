package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.store.state.GroupState;
import java.time.Duration;
import java.util.Base64;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The group continues from an earlier log in the same history and term, and outgrows the loss. */
class TimelineTest {
  private final SteppedCluster cluster =
      new SteppedCluster(1, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group group = cluster.groups.getFirst();

  @Test
  void onlyCursorsAndMarksAfterTheRestoredCopyAreRefused() {
    String keptCursor = writeAndRead(cluster.readBatch(group, "NOW").cursor());
    EntryMark keptMark = getTimeline().last();
    int keptEntryCount = group.replica.log.size();
    String lostCursor = writeAndRead(keptCursor);
    String lostStart = cluster.readBatch(group, "NOW").cursor();
    EntryMark lostMark = getTimeline().last();

    group.rollBack(keptEntryCount);
    for (int sessionCount = 0; sessionCount < 3; sessionCount++) {
      writeInNewSession();

      assertThat(getTimeline().contains(keptMark)).isTrue();
      assertThat(getTimeline().contains(lostMark)).isFalse();
      assertThat(cluster.readBatch(group, keptCursor).transactions()).hasSize(sessionCount + 1);
      assertThat(TestConnection.format(cluster.callFeed(group, lostCursor)))
          .contains("CURSORINVALID");
      assertThat(TestConnection.format(cluster.callFeed(group, lostStart)))
          .contains("CURSORINVALID");
    }
  }

  @Test
  void markOfAForgottenWriterIsRefused() {
    String cursor = writeAndRead(cluster.readBatch(group, "NOW").cursor());
    EntryMark mark = getTimeline().last();
    for (int count = 0; count < Timeline.MAX_EARLIER_WRITER_COUNT; count++) {
      writeInNewSession();
      assertThat(getTimeline().contains(mark)).isTrue();
    }

    writeInNewSession();

    assertThat(getTimeline().earlierEnds()).hasSize(Timeline.MAX_EARLIER_WRITER_COUNT);
    assertThat(getTimeline().contains(mark)).isFalse();
    assertThat(TestConnection.format(cluster.callFeed(group, cursor))).contains("CURSOREXPIRED");
  }

  @Test
  @ExpectedToFail(
      value = "A cursor from before format 5 has only a term and an index",
      withExceptions = AssertionError.class)
  void cursorWithoutAMarkIsRefusedAfterARollback() {
    int keptEntryCount = group.replica.log.size();
    String startCursor = cluster.readBatch(group, "NOW").cursor();
    var lost =
        (FeedCursor.Stream)
            FeedCursorCodec.parseCursor(writeAndRead(startCursor).getBytes(US_ASCII));
    String unmarkedCursor =
        FeedCursorCodec.formatCursor(
            new FeedCursor.Stream(
                lost.group(),
                lost.streamRevision(),
                lost.historyId(),
                lost.position(),
                EntryMark.NONE,
                lost.stagingStart(),
                lost.slots(),
                null));

    group.rollBack(keptEntryCount);
    writeInNewSession();

    assertThat(TestConnection.format(cluster.callFeed(group, unmarkedCursor)))
        .contains("CURSORINVALID");
  }

  @Test
  void cursorKeepsVersionOneUntilTheGroupHasMarks() {
    group.startReplica(GroupFormat.SLOT_TAGS);
    String cursor = writeAndRead(cluster.readBatch(group, "NOW").cursor());
    assertThat(readVersion(cursor)).isEqualTo(1);
    assertThat(getTimeline().last()).isEqualTo(EntryMark.NONE);

    group.replica.service.requestGroupState(
        new GroupState(GroupFormat.ENTRY_MARKS, MemoryGroup.SETTINGS));

    assertThat(readVersion(writeAndRead(cursor))).isEqualTo(2);
  }

  private static int readVersion(String cursor) {
    return Base64.getUrlDecoder().decode(cursor)[Integer.BYTES];
  }

  private void writeInNewSession() {
    group.replica.advanceTime(Duration.ofMillis(1));
    group.replica.restartSession();
    group.call("INCR other");
  }

  private String writeAndRead(String cursor) {
    group.call("INCR a");
    return cluster.readBatch(group, cursor).cursor();
  }

  private Timeline getTimeline() {
    return requireNonNull(group.replica.service.findTimeline());
  }
}
