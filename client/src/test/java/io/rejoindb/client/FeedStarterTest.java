package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.CommittedTransaction;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Starts a feed on two scripted groups. Each round asks group 1, and then group 0. */
class FeedStarterTest {
  private static final Duration TIMEOUT = Duration.ofMillis(200);

  private int requestCount;

  @Test
  void findsAPositionWhileNoSlotMoves() throws InterruptedException {
    assertThat(createStarter(0).findPosition(TIMEOUT)).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "A start needs three rounds without a change of owner",
      withExceptions = NotAppliedException.class)
  void findsAPositionWhileOneSlotMovesInEachRound() throws InterruptedException {
    assertThat(createStarter(1).findPosition(TIMEOUT)).isNotNull();
  }

  private FeedStarter createStarter(int movedSlotsPerRound) {
    return new FeedStarter(
        command -> CompletableFuture.completedFuture(createNextBatch(movedSlotsPerRound)),
        ChangeFeed.Start.EXISTING);
  }

  private ChangeBatch createNextBatch(int movedSlotsPerRound) {
    int group = 1 - requestCount % 2;
    int movedSlotCount = requestCount++ / 2 * movedSlotsPerRound;
    int firstSlotOfGroup1 = 1000 + movedSlotCount;
    BitSet slots = new BitSet();
    slots.set(
        group == 0 ? 0 : firstSlotOfGroup1, group == 0 ? firstSlotOfGroup1 : HashSlots.SLOT_COUNT);
    List<Change> changes = List.of(new Change.Acquire(slots, movedSlotCount));
    return new ChangeBatch(
        "cursor",
        group,
        group + ".0",
        ChangeBatch.State.BEHIND,
        List.of(new CommittedTransaction(1, 0, false, changes)));
  }
}
