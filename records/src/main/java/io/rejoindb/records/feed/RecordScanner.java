package io.rejoindb.records.feed;

import io.rejoindb.config.SlotSet;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.store.state.RowView;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Lists the records of a snapshot for offline tools, as the feed's copy of existing records does.
 */
public final class RecordScanner {
  private RecordScanner() {}

  /**
   * Visits each record of {@code slots} whose key starts with {@code prefix}. A large collection
   * comes in consecutive parts.
   */
  public static void scanRecords(
      RowView snapshot, SlotSet slots, byte[] prefix, Consumer<Change.Write> visitor) {
    ReplyResources memory =
        new ReplyResources(
            new MemoryBudget(Runtime.getRuntime().maxMemory())
                .openAccount(MemoryUse.REPLIES)
                .createReservation(),
            ReplyResources.NO_LIMIT);
    slots.toBits().stream()
        .forEach(slot -> {
          CopyPosition position = CopyPosition.ofRecord(RowKeys.forRecord(slot, prefix));
          while (position != null) {
            CopyPage page =
                CopyPage.readPage(snapshot, SlotSet.ofRange(slot, slot), position, memory);
            memory.reset();
            for (Change change : page.writes()) {
              Change.Write write = (Change.Write) change;
              if (!Arrays.equals(
                  write.key(),
                  0,
                  Math.min(write.key().length, prefix.length),
                  prefix,
                  0,
                  prefix.length)) {
                return;
              }
              visitor.accept(write);
            }
            position = page.next();
          }
        });
  }
}
