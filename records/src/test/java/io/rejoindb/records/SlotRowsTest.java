package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.ChangeDecoder;
import io.rejoindb.records.keyspace.ChunkedValue;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Moves the slot of the tag {@code t} between groups that have issued the same ids and tokens. */
class SlotRowsTest {
  private static final int SLOT = HashSlots.computeSlot(new byte[] {'t'});
  private static final SlotRange SLOTS = new SlotRange(SLOT, SLOT);

  private final MemoryGroup source = new MemoryGroup(GroupFormat.LATEST);
  private final MemoryGroup target = new MemoryGroup(GroupFormat.LATEST);

  @Test
  void copiedSlotKeepsItsRecordsAndLeavesNothingBehind() throws IOException {
    writeRecords(source, "{t}");
    writeRecords(target, "{u}");
    LogicalState expectedTarget = LogicalState.readFrom(target.openSnapshot());
    expectedTarget.keys().putAll(LogicalState.readFrom(source.openSnapshot()).keys());
    writeRecords(source, "{s}");
    LogicalState expectedSource = LogicalState.readFrom(source.openSnapshot());
    expectedSource.keys().keySet().removeAll(expectedTarget.keys().keySet());

    moveSlots(source, target);

    assertThat(LogicalState.readFrom(source.openSnapshot())).isEqualTo(expectedSource);
    assertThat(LogicalState.readFrom(target.openSnapshot())).isEqualTo(expectedTarget);
    for (RowFamily family :
        List.of(RowFamily.CHUNK, RowFamily.CHUNKED_FIELD, RowFamily.FIELD, RowFamily.EXPIRY)) {
      assertThat(target.getRows(family.getRange()).size())
          .isPositive()
          .isEqualTo(2 * source.getRows(family.getRange()).size());
    }
    for (MemoryGroup group : List.of(source, target)) {
      assertThat(new ChangeDecoder().decodeEntry(group.log.getLast()).transactions()).isEmpty();
      group.advanceTime(1000);
    }
    assertThat(source.deleteExpiredKeys()).isEqualTo(1);
    assertThat(target.deleteExpiredKeys()).isEqualTo(2);
    target.call("SET {t}new v");
    assertThat(Long.parseLong(target.call("RJ.VERSION {t}new")))
        .isGreaterThan(SlotRows.readLastVersion(source.openSnapshot()));
  }

  @Test
  void retryGetsTheFirstReplyAfterAMoveAndAfterAMoveBack() {
    List<String> movedRequests = createRequests("{t}", "1357");
    List<String> sourceRequests = createRequests("{s}", "89").subList(0, 2);
    List<String> targetRequests = createRequests("{u}", "234");
    List<Reply> movedReplies = source.executeRequest(movedRequests);
    source.executeRequest(sourceRequests);
    source.commitEntry();
    List<Reply> targetReplies = target.executeRequest(targetRequests);

    moveSlots(source, target);
    target.startSession();
    target.advanceTime(MemoryGroup.SETTINGS.tokenWindowMillis());

    assertThat(target.executeRequest(movedRequests)).isEqualTo(movedReplies);
    assertThat(target.executeRequest(targetRequests)).isEqualTo(targetReplies);
    assertThat(target.call(sourceRequests.getLast().replace("{s}", "{v}"))).isEqualTo("1");
    moveSlots(target, source);
    assertThat(source.executeRequest(movedRequests)).isEqualTo(movedReplies);
    assertThat(source.call("GET {t}")).isEqualTo("5");
  }

  /** Returns an increment with a sequenced token for each digit, and one with an opaque token. */
  private static List<String> createRequests(String key, String digits) {
    return Stream.concat(
            digits.chars().mapToObj(digit -> "\u0001".repeat(24) + (char) digit),
            Stream.of("opaque"))
        .map(token -> "RJ.ONCE %s %s INCR %s".formatted(key, token, key))
        .toList();
  }

  private static void writeRecords(MemoryGroup group, String tag) {
    String largeValue = tag.repeat(ChunkedValue.CHUNK_BYTES);
    group.call("SET " + tag + "string " + largeValue);
    group.call("HSET " + tag + "hash small " + tag + " large " + largeValue);
    group.call("SET " + tag + "expiring v PX 1000");
  }

  private static void moveSlots(MemoryGroup from, MemoryGroup to) {
    from.keyspace.beginRequest(null);
    to.keyspace.beginRequest(null);
    for (RowRange range : SlotRows.listRanges(SLOTS)) {
      from.getRows(range)
          .forEach((key, row) -> {
            SlotRows.transferRow(to.keyspace, key, row);
            SlotRows.transferRow(from.keyspace, key, null);
          });
    }
    from.getRows(RowFamily.TOKEN.getRange())
        .forEach((key, row) ->
            SlotRows.listTokens(key, row, SLOTS).forEach(to.keyspace.getTokens()::importResult));
    SlotRows.raiseLastVersion(to.keyspace, SlotRows.readLastVersion(from.openSnapshot()));
    from.commitEntry();
    to.commitEntry();
  }
}
