package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatch.State;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FeedPositionTest {
  private static final BitSet SLOTS = SlotRanges.parseSlots("10-19");

  private FeedPosition position = new FeedPosition();

  @Test
  void chainOfMovesIsDeliveredInOrder() {
    for (int group = 0; group < 3; group++) {
      position.addStream(createBatch(group, State.CURRENT));
    }
    ChangeBatch middle =
        createBatch(
            1,
            State.CURRENT,
            new Change.Acquire(SLOTS, 1),
            new Change.Release(SLOTS, 2, true, 2, "h2"));
    ChangeBatch last = createBatch(2, State.CURRENT, new Change.Acquire(SLOTS, 2));
    assertThat(position.isBlocked(middle)).isTrue();

    advancePast("c", createBatch(0, State.CURRENT, new Change.Release(SLOTS, 1, true, 1, "h1")));
    assertThat(position.isBlocked(last)).isTrue();
    assertThat(position.findUncopiedSlot(middle)).isEqualTo(-1);
    advancePast("c", middle);
    advancePast("c", last);

    assertThat(position.hasHandoffs()).isFalse();
  }

  @Test
  void releaseLeadsToANewStreamThatContinuesTheCopy() {
    position.addStream(createBatch(0, State.COPYING));
    advancePast("c", createBatch(0, State.ENDED, new Change.Release(SLOTS, 1, false, 7, "h")));
    advancePast("h", createBatch(7, State.PENDING));
    assertThat(position.listSources()).containsExactly(new FeedPosition.Source(7, "h"));

    advancePast("h", createBatch(7, State.BEHIND));

    assertThat(position.listSources()).containsExactly(new FeedPosition.Source(7, "c"));
    assertThat(
            position.findUncopiedSlot(createBatch(7, State.CURRENT, new Change.Acquire(SLOTS, 1))))
        .isEqualTo(10);
  }

  private void advancePast(String cursor, ChangeBatch batch) {
    assertThat(position.isBlocked(batch)).isFalse();
    position.advancePast(new FeedPosition.Source(batch.group(), cursor), batch);
    position = FeedPosition.parse(position.toString());
  }

  private static ChangeBatch createBatch(int group, State state, Change... changes) {
    return new ChangeBatch(
        "c",
        group,
        group + ".0",
        state,
        Stream.of(changes)
            .map(change -> new CommittedTransaction(1, 0, false, List.of(change)))
            .toList());
  }
}
