package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of a router while slots move between two groups. */
class RouterMovesTest {
  private static final SlotSet MOVED_SLOT = SteppedCluster.getSlotOfTag("a");
  private static final int CURSOR_SLOT_SHIFT = 39;

  private final SteppedCluster cluster = new SteppedCluster(2, 1, 1 << 20);
  private final SteppedCluster.Group source = cluster.groups.get(0);
  private final SteppedCluster.Group target = cluster.groups.get(1);

  @Test
  void batchKeepsItsRepliesAndAWatchItsRecordAcrossAMove() {
    String batch = "RJ.ONCE a t RJ.BATCH a DO 2 INCR a DO 2 GET a";
    source.call(batch);
    String exec = watchKey(source);

    source.moveSlots(MOVED_SLOT, target);

    assertThat(target.call(batch)).isEqualTo("[1 1]");
    assertThat(target.call(exec)).isEqualTo("[1]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DEL a", "FLUSHALL"})
  void keyThatExistedAtTheFormerOwnerAbortsAWatchOfItsAbsence(String deletion) {
    String exec = watchKey(source);
    source.call("SET a 1");
    source.call(deletion);

    source.moveSlots(MOVED_SLOT, target);

    assertThat(target.call(exec)).isEqualTo("nil");
  }

  @Test
  void scanReturnsEveryKeyAlthoughSlotsMoveBetweenItsPages() {
    List<String> keys = IntStream.range(0, 60).mapToObj(index -> "key" + index).toList();
    keys.forEach(key -> source.call("SET " + key + " 1"));
    List<String> scannedKeys = new ArrayList<>();
    long cursor = 0;

    do {
      // The slots at the cursor change their owner, and so do some that the scan has passed.
      int slot = (int) (cursor >>> CURSOR_SLOT_SHIFT);
      SteppedCluster.Group owner = source.getOwnership().ownsSlot(slot) ? source : target;
      SteppedCluster.Group other = owner.equals(source) ? target : source;
      SlotSet nearSlots =
          SlotSet.ofRange(Math.max(0, slot - 500), Math.min(slot + 900, HashSlots.SLOT_COUNT - 1));
      owner.moveSlots(nearSlots.intersect(owner.getOwnership().getOwnedSlots()), other);
      String scan = "RJ.SCAN " + findKeyOfSlot(slot) + " " + cursor + " COUNT 5";
      assertThat(owner.call(scan)).startsWith("MOVED");
      List<Reply> page = callForElements(other, scan);
      cursor = Long.parseLong(toText(page.getFirst()));
      TestConnection.getElements(page.getLast()).forEach(key -> scannedKeys.add(toText(key)));
    } while (cursor != 0);

    assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(keys);
  }

  @Test
  void scanOfOnePartitionVisitsOnlyItsSlot() {
    source.call("SET {a}1 1");
    source.moveSlots(MOVED_SLOT, target);
    long cursor = (long) MOVED_SLOT.ranges().getFirst().first() << CURSOR_SLOT_SHIFT;

    assertThat(source.call("RJ.SCAN " + findKeyOfSlot(0) + " 0 MATCH {a}*"))
        .isEqualTo("[" + cursor + " []]");
    assertThat(target.call("RJ.SCAN a " + cursor + " MATCH {a}*")).isEqualTo("[0 [{a}1]]");
  }

  @Test
  void listingNamesTheSlotsThatItCovers() {
    source.call("SET a 1");
    source.call("SET b 1");

    source.moveSlots(MOVED_SLOT, target);

    assertThat(source.call("RJ.OWNED a DBSIZE")).startsWith("MOVED");
    assertThat(source.call("RJ.OWNED b DBSIZE")).isEqualTo("[0-15494,15496-16383 1]");
    assertThat(target.call("RJ.OWNED a KEYS *")).isEqualTo("[15495-15495 [a]]");
  }

  @Test
  void flushRunsOnceAndOnlyOnTheExpectedSlots() {
    source.call("SET b 1");
    cluster.startMoveAndHold(MOVED_SLOT, MoveRequest.Copy.class::isInstance);
    assertThat(source.call("RJ.FLUSH b 0-16383 t1")).startsWith("NOTAPPLIED");
    assertThat(source.call("RJ.FLUSH b 0-16383 NOWAIT t0")).startsWith("SLOTSCHANGED");
    cluster.isHeld = _ -> false;
    cluster.finishMoves();
    assertThat(source.call("RJ.FLUSH b 0-16383 t1")).startsWith("SLOTSCHANGED");
    assertThat(source.call("GET b")).isEqualTo("1");

    String flush = "RJ.FLUSH b 0-15494,15496-16383 t2";
    assertThat(source.call(flush)).isEqualTo("OK");
    assertThat(source.call("INCR b")).isEqualTo("1");
    source.replica.restartSession();
    assertThat(source.call(flush)).isEqualTo("OK");
    assertThat(source.call("GET b")).isEqualTo("1");
  }

  @Test
  void frozenSlotDelaysNoOtherRequestOfAMultiplexedConnection() {
    cluster.startMoveAndHold(MOVED_SLOT, _ -> source.getOwnership().hasFrozenSlots());
    SteppedConnection connection = new SteppedConnection(source.replica, new MemoryBudget(1 << 26));
    connection.sequence.setMultiplexed();

    connection.send("INCR a", "INCR b");
    source.replica.runUntilIdle();

    assertThat(connection.getReplies())
        .containsExactly("NOTAPPLIED the slot is moving between groups", "1");
  }

  @Test
  void feedShowsEachCommandOfABatchAsATransaction() {
    String cursor = cluster.readBatch(source, "NOW").cursor();

    source.call(
        "RJ.ONCE a t RJ.BATCH a DO 2 INCR a DO 2 INCR a DO 2 DEL a DO 5 MSET a 1 {a}b 2 DO 2 GET a");

    assertThat(cluster.readBatch(source, cursor).transactions())
        .extracting(transaction -> transaction.changes().size())
        .containsExactly(1, 1, 1, 2);
  }

  private String watchKey(SteppedCluster.Group group) {
    String stamp = toText(callForElements(group, "RJ.WATCH a").getFirst());
    return "RJ.EXEC a WATCH a " + stamp + " DO 2 INCR {a}count";
  }

  private List<Reply> callForElements(SteppedCluster.Group group, String command) {
    SteppedConnection connection = group.replica.connect().send(command);
    cluster.runUntil(() -> !connection.getReplies().isEmpty());
    return TestConnection.getElements(connection.calls.getFirst().findReply());
  }

  private static String toText(Reply reply) {
    return ((Reply.Bulk) reply).toText();
  }

  private static String findKeyOfSlot(int slot) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(Integer::toString)
        .filter(key -> HashSlots.computeSlot(key.getBytes(US_ASCII)) == slot)
        .findFirst()
        .orElseThrow();
  }
}
