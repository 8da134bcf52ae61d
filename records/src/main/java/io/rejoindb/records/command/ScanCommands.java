package io.rejoindb.records.command;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.GlobPattern;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.handler.ScanOptions;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.reply.KeyListReader;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** The commands that list the keys of a group. */
final class ScanCommands {
  /** A page takes up to this many more keys than were asked for, to end at the end of a slot. */
  private static final int MAX_OVERSHOOT_COUNT = 16;

  /** A page ends after this many keys that have expired but are not deleted yet. */
  private static final int MAX_EXPIRED_COUNT = 1000;

  private static final int RANDOM_SAMPLE_SIZE = 64;
  private static final ScanCursors CURSORS = new ScanCursors();

  private ScanCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("scan", ScanCommands::executeScan)
        .addRead("rj.scan", ScanCommands::executeClusterScan)
        .addRead("keys", ScanCommands::executeKeys)
        .addRead("randomkey", ScanCommands::executeRandomkey);
  }

  private static Reply executeScan(KeyspaceReader keyspace, Arguments arguments) {
    ScanOptions options = ScanOptions.parse(arguments, 1, null);
    return readPage(keyspace, options, findCandidates(options.pattern()), 0);
  }

  /**
   * {@code RJ.SCAN key cursor [option...]}. A page ends before the first slot that this group does
   * not serve, so the pages of all groups form one scan of all slots in their order.
   */
  private static Reply executeClusterScan(KeyspaceReader keyspace, Arguments arguments) {
    byte[][] scanWords = Arrays.copyOfRange(arguments.words(), 1, arguments.getCount());
    ScanOptions options = ScanOptions.parse(new Arguments("scan", scanWords), 1, null);
    int firstSlot = ScanCursors.getSlot(options.cursor());
    if (firstSlot != HashSlots.computeSlot(arguments.getKey())) {
      throw new CommandException("ERR invalid cursor");
    }
    RowRange partition = RecordCommands.findPartitionRange(options.pattern().getLiteralPrefix());
    if (partition != null) {
      int slot = RowKeys.getSlot(partition.start());
      return slot == firstSlot
          ? readPage(keyspace, options, partition, 0)
          : Replies.ofScanPage(slot > firstSlot ? ScanCursors.createCursor(slot) : 0, List.of());
    }
    int endSlot = findEndOfServedSlots(keyspace.getOwnership(), firstSlot);
    return readPage(
        keyspace,
        options,
        RowFamily.RECORD.getRange().endBefore(RowKeys.forRecord(endSlot, new byte[0])),
        endSlot == HashSlots.SLOT_COUNT ? 0 : ScanCursors.createCursor(endSlot));
  }

  /** Returns the first slot after {@code servedSlot} that is not served, or the slot count. */
  private static int findEndOfServedSlots(SlotOwnership ownership, int servedSlot) {
    SlotSet served = ownership.getServedSlots();
    checkInvariant(served.contains(servedSlot), "a request runs only on a served slot", servedSlot);
    return served.toBits().nextClearBit(servedSlot);
  }

  /** Returns a page of {@code candidates}, with {@code endCursor} if it is their last. */
  private static Reply readPage(
      KeyspaceReader keyspace, ScanOptions options, RowRange candidates, long endCursor) {
    RowRange range = candidates.startAt(CURSORS.findStart(keyspace, options.cursor()));
    List<Reply> keys = new ArrayList<>();
    long visitedCount = 0;
    int expiredCount = 0;
    long pageBytes = 0;
    int previousSlot = -1;
    try (RecordCursor records = keyspace.openCursor(range, ScanOrder.ASCENDING)) {
      for (StoredRecord record; (record = records.readNextStoredHeader()) != null; ) {
        boolean isFirstInSlot = record.getSlot() != previousSlot;
        if (visitedCount >= options.count() + (isFirstInSlot ? 0 : MAX_OVERSHOOT_COUNT)
            || expiredCount >= MAX_EXPIRED_COUNT
            || pageBytes >= ScanOptions.MAX_PAGE_BYTES) {
          long cursor = CURSORS.createCursor(record, isFirstInSlot);
          if (cursor != ScanCursors.AMBIGUOUS_CURSOR) {
            return Replies.ofScanPage(cursor, keys);
          }
        }
        previousSlot = record.getSlot();
        if (records.isExpired(record)) {
          expiredCount++;
          continue;
        }
        visitedCount++;
        byte[] key = record.getKey();
        if (options.pattern().matches(keyspace::countWork, key)
            && (options.typeName() == null
                || options.typeName().equals(ValueTypes.getType(record).getName()))) {
          keyspace.countReadBytes(key.length);
          pageBytes += key.length;
          keys.add(Reply.bulk(key));
        }
      }
    }
    return Replies.ofScanPage(endCursor, keys);
  }

  private static Reply executeKeys(KeyspaceReader keyspace, Arguments arguments) {
    GlobPattern pattern = new GlobPattern(arguments.getBytes(1));
    return KeyListReader.listKeys(
        keyspace,
        findCandidates(pattern),
        (reader, key) -> pattern.matches(reader::countWork, key));
  }

  /** Picks among the keys that follow a random slot, wrapping around. It is not uniform. */
  private static Reply executeRandomkey(KeyspaceReader keyspace, Arguments arguments) {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    RowKey start = RowKeys.forRecord(random.nextInt(HashSlots.SLOT_COUNT), new byte[0]);
    RowRange all = RowFamily.RECORD.getRange();
    List<byte[]> sample = new ArrayList<>();
    long visitedCount = 0;
    for (RowRange range : List.of(all.startAt(start), all.endBefore(start))) {
      try (RecordCursor records = keyspace.openCursor(range, ScanOrder.ASCENDING)) {
        for (StoredRecord record;
            (sample.isEmpty() || visitedCount < RANDOM_SAMPLE_SIZE)
                && (record = records.readNextStoredHeader()) != null;
            visitedCount++) {
          if (!records.isExpired(record)) {
            sample.add(record.getKey());
          }
        }
      }
    }
    return sample.isEmpty() ? Reply.NULL : Reply.bulk(sample.get(random.nextInt(sample.size())));
  }

  /** Returns the rows that can match: one partition if the pattern starts with a whole tag. */
  private static RowRange findCandidates(GlobPattern pattern) {
    RowRange partition = RecordCommands.findPartitionRange(pattern.getLiteralPrefix());
    return partition == null ? RowFamily.RECORD.getRange() : partition;
  }
}
