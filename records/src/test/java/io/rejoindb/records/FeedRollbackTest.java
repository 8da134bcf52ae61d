package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.keyspace.Timeline;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The marks with which cursors and watermarks detect a rollback. */
class FeedRollbackTest {
  @Test
  void formerLeaderKeepsTheMarkOfItsLastWriteForThatHistory() {
    SteppedReplica replica = new SteppedReplica();
    replica.call("SET key 1");
    Timeline expected = replica.service.findTimeline();
    assertThat(expected.last().isPresent()).isTrue();

    replica.service.stopServing();

    assertThat(replica.service.findLatestTimeline(replica.history.id())).isEqualTo(expected);
    assertThat(replica.service.findLatestTimeline(new HistoryId(new UUID(1, 1)))).isNull();
  }

  /** The cursor has passed an entry without data, whose index a rollback has given to a write. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cursorIsInvalidIfItsPositionCoversAWriteAfterItsMark(boolean hasLaterWrite) {
    SteppedCluster cluster = new SteppedCluster(1, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
    Group group = cluster.groups.getFirst();
    group.call("SET earlier 1");
    String startText = cluster.readBatch(group, "NOW").cursor();
    var start = (FeedCursor.Stream) FeedCursorCodec.parseCursor(startText.getBytes(US_ASCII));
    group.call("SET skipped 1");
    var cursor =
        new FeedCursor.Stream(
            start.group(),
            start.streamRevision(),
            start.historyId(),
            group.replica.log.getLast().position(),
            start.mark(),
            start.stagingStart(),
            start.slots(),
            null);
    if (hasLaterWrite) {
      group.call("SET later 1");
    }

    assertThat(TestConnection.format(cluster.callFeed(group, FeedCursorCodec.formatCursor(cursor))))
        .contains("CURSORINVALID");
    assertThat(cluster.readBatch(group, startText).transactions()).hasSize(hasLaterWrite ? 2 : 1);
  }
}
