package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.GlobPattern;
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
        .addRead("keys", ScanCommands::executeKeys)
        .addRead("randomkey", ScanCommands::executeRandomkey);
  }

  private static Reply executeScan(KeyspaceReader keyspace, Arguments arguments) {
    ScanOptions options = ScanOptions.parse(arguments, 1, null);
    RowRange range =
        findCandidates(options.pattern()).startAt(CURSORS.findStart(keyspace, options.cursor()));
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
          return Replies.ofScanPage(CURSORS.createCursor(record, isFirstInSlot), keys);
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
    return Replies.ofScanPage(0, keys);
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
