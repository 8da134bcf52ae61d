package io.rejoindb.records;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.Timeline;
import java.time.Duration;
import org.junit.jupiter.api.Test;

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
  void markOfAnyEarlierWriterIsCheckedExactly() {
    int keptEntryCount = group.replica.log.size();
    writeInNewSession();
    EntryMark lostMark = getTimeline().last();
    group.rollBack(keptEntryCount);
    writeInNewSession();
    String cursor = writeAndRead(cluster.readBatch(group, "NOW").cursor());
    EntryMark mark = getTimeline().last();

    for (int count = 0; count < 2 * Timeline.MAX_EARLIER_WRITER_COUNT + 2; count++) {
      writeInNewSession();
      assertThat(getTimeline().contains(mark)).isTrue();
      assertThat(getTimeline().contains(lostMark)).isFalse();
    }

    assertThat(cluster.readBatch(group, cursor).transactions()).isNotEmpty();
  }

  @Test
  void markOfAWriterThatAnEarlierFormatHasForgottenIsRefused() {
    group.startReplica(GroupFormat.V6);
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
  void firstCursorOfAGroupInAnEarlierFormatDetectsARollback() {
    group.startReplica(GroupFormat.SLOT_TAGS);
    int keptEntryCount = group.replica.log.size();
    String cursor = writeAndRead(cluster.readBatch(group, "NOW").cursor());

    group.rollBack(keptEntryCount);
    writeInNewSession();

    assertThat(TestConnection.format(cluster.callFeed(group, cursor))).contains("CURSORINVALID");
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
