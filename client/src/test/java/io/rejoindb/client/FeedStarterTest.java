package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.CommittedTransaction;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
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
  void findsAPositionWhileOneSlotMovesInEachRound() throws InterruptedException {
    assertThat(createStarter(1).findPosition(TIMEOUT)).isNotNull();
  }

  @Test
  void findsNoPositionWhileASlotMayHaveMovedTwiceInEachRound() {
    assertThatThrownBy(() -> createStarter(2).findPosition(TIMEOUT))
        .isInstanceOf(NotAppliedException.class);
  }

  @Test
  void asksEachGroupOnlyAFewTimesIfItsSlotsAreScattered() throws InterruptedException {
    FeedStarter starter =
        new FeedStarter(
            command -> {
              requestCount++;
              int group = HashSlots.computeSlot(command.getKey()) % 2;
              BitSet slots = new BitSet();
              IntStream.range(0, HashSlots.SLOT_COUNT / 2)
                  .forEach(index -> slots.set(2 * index + group));
              return CompletableFuture.completedFuture(createBatch(group, slots, 0));
            },
            ChangeFeed.Start.NOW);

    starter.findPosition(TIMEOUT);

    assertThat(requestCount).isLessThan(20);
  }

  @Test
  @ExpectedToFail(
      value = "A round is skipped unless it covers each slot once",
      withExceptions = NotAppliedException.class)
  void findsAPositionWhileOneSlotMovesBeforeEachRequest() throws InterruptedException {
    FeedStarter starter =
        new FeedStarter(
            command -> {
              int movedSlotCount = ++requestCount;
              int firstSlotOfGroup1 = 16_000 - movedSlotCount;
              int group = HashSlots.computeSlot(command.getKey()) < firstSlotOfGroup1 ? 0 : 1;
              BitSet slots = new BitSet();
              slots.set(0, firstSlotOfGroup1);
              if (group == 1) {
                slots.flip(0, HashSlots.SLOT_COUNT);
              }
              return CompletableFuture.completedFuture(createBatch(group, slots, movedSlotCount));
            },
            ChangeFeed.Start.EXISTING);

    assertThat(starter.findPosition(TIMEOUT)).isNotNull();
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
    return createBatch(group, slots, movedSlotCount);
  }

  private static ChangeBatch createBatch(int group, BitSet slots, long epoch) {
    List<Change> changes = List.of(new Change.Acquire(slots, epoch));
    return new ChangeBatch(
        "cursor",
        group,
        group + ".0",
        ChangeBatch.State.BEHIND,
        List.of(new CommittedTransaction(1, 0, false, changes)));
  }
}
