package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.SlotRanges;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A feed against scripted servers. Group 0 has all slots. */
@SuppressWarnings("try") // A test closes a server early.
class ChangeFeedRoutingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @AutoClose private final FakeServer owner = new FakeServer();

  @AutoClose
  private final RejoinClient client =
      RejoinClient.builder().seeds(owner.getAddress()).timeout(TIMEOUT).build();

  ChangeFeedRoutingTest() throws Exception {}

  @Test
  void feedReachesATimeAlthoughItNeverCatchesUpWithTheWriters() throws Exception {
    owner.script.addAll(
        List.of(encodeBatch(0, 5, 10), encodeBatch(0, 9, 20), encodeBatch(0, 10, 30)));
    ChangeFeed feed = resumeFeed(0);
    long startNanos = System.nanoTime();

    for (boolean isReached : List.of(false, false, true)) {
      assertThat(feed.poll(TIMEOUT)).hasSize(1);
      assertThat(feed.hasReached(startNanos)).isEqualTo(isReached);
    }
    assertThat(feed.hasReached(System.nanoTime())).isFalse();
  }

  @Test
  void feedFindsAGroupWithoutSlotsAtItsNewAddress() throws Exception {
    try (FakeServer former = new FakeServer();
        FakeServer current = new FakeServer()) {
      for (FakeServer member : List.of(former, current)) {
        owner.script.add(Reply.error("OTHERGROUP 1 0 0 " + member.getAddress()));
      }
      former.script.add(encodeBatch(1, 1, 9));
      former.isSilent = true;
      current.script.add(encodeBatch(1, 2, 9));
      ChangeFeed feed = resumeFeed(1);
      assertThat(feed.poll(TIMEOUT)).map(FeedTransaction::index).containsExactly(1L);

      former.close();

      assertThat(feed.poll(TIMEOUT)).map(FeedTransaction::index).containsExactly(2L);
    }
  }

  @Test
  void feedCountsTheEndOfAStreamThatEntersAndLeavesTheCursorInOnePoll() throws Exception {
    try (FakeServer target = new FakeServer()) {
      BitSet slots = SlotRanges.parseSlots("0-16383");
      owner.script.addAll(
          List.of(
              encodeLastBatch(0, new Change.Release(slots, 1, true, 1, "target")),
              Reply.error("OTHERGROUP 1 0 0 " + target.getAddress()),
              encodeBatch(0, 5, 5)));
      target.script.add(
          encodeLastBatch(
              1, new Change.Acquire(slots, 1), new Change.Release(slots, 2, true, 0, "owner")));
      ChangeFeed feed = resumeFeed(0);

      assertThat(feed.poll(TIMEOUT)).hasSize(1);

      assertThat(feed.getCursorGroups()).containsExactly(0);
      assertThat(feed.getEndedStreamCount()).isEqualTo(2);
    }
  }

  private static Reply encodeLastBatch(int group, Change... changes) {
    List<CommittedTransaction> transactions =
        Stream.of(changes)
            .map(change -> new CommittedTransaction(1, 0, false, List.of(change)))
            .toList();
    return ChangeBatchCodec.encodeBatch(
        new ChangeBatch("end", group, group + ".0", ChangeBatch.State.ENDED, transactions));
  }

  private ChangeFeed resumeFeed(int group) {
    FeedPosition position = new FeedPosition();
    position.addStream(createBatch(group, 0));
    return client.resumeFeed(position.toString());
  }

  private static Reply encodeBatch(int group, long index, long commitIndex) {
    return ChangeBatchCodec.encodeBatch(
        createBatch(group, index).withProgress(new ChangeBatch.Progress(index, commitIndex)));
  }

  private static ChangeBatch createBatch(int group, long index) {
    List<Change> changes = List.of(new Change.Deletion(new byte[1], index, false));
    return new ChangeBatch(
        "cursor" + index,
        group,
        group + ".0",
        ChangeBatch.State.BEHIND,
        List.of(new CommittedTransaction(index, 0, false, changes)));
  }
}
