package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What differs in the formats before {@link GroupFormat#SLOT_TAGS}, and the migration from them.
 *
 * <p>Their token results have no slot and no marks on pairs, and are left to age out. Their chunks
 * have no slot in the key. The migration scans the references, which are in their slots, and moves
 * one chunk at a time. Each chunk is under exactly one of its two keys in every state. A rename or
 * a staged value can put a reference behind the scan, so scans repeat until no such chunk is left.
 */
final class LegacyFormat {
  /** Exists during the migration. It holds the next row key to scan, or nothing between scans. */
  private static final RowKey POSITION_ROW = MetadataRow.MIGRATION_POSITION.createKey();

  private static final byte[] BETWEEN_SCANS = {};

  static final RowRange UNTAGGED_CHUNKS =
      new RowRange(RowKeys.forChunk(SlotTag.ABSENT, 0, 0), RowKeys.forChunk(0, 0, 0));

  private static final int MAX_STEP_READ_BYTES = 256 << 10;
  private static final int ROW_OVERHEAD_BYTES = 512;

  private LegacyFormat() {}

  /** Restores pairs by their shape, which no other reply of those formats has. */
  static Reply inferPairs(Reply reply) {
    if (!(reply instanceof Reply.Array(List<Reply> elements)) || elements.isEmpty()) {
      return reply;
    }
    if (elements.getFirst() instanceof Reply.Int isApplied
        && elements.getLast() instanceof Reply.Array(List<Reply> transactionReplies)) {
      return Reply.array(
          isApplied,
          Reply.array(transactionReplies.stream().map(LegacyFormat::inferPairs).toList()));
    }
    return elements.getFirst() instanceof Reply.Array ? TokenResult.createPairs(elements) : reply;
  }

  static void startMigration(RowOverlay overlay) {
    overlay.putRow(POSITION_ROW, BETWEEN_SCANS);
  }

  static boolean isMigrating(RowReader rows) {
    return rows.getValue(POSITION_ROW) != null;
  }

  /** Deletes a chunk from the key that it has unless it has been migrated. */
  static void deleteUnmigratedChunk(RowOverlay overlay, ChunkedValue value, int index) {
    if (isMigrating(overlay)) {
      overlay.deleteRow(value.withSlot(SlotTag.ABSENT).getChunkKey(index));
    }
  }

  /** Takes one bounded step, all of whose state is in rows. Returns whether another must follow. */
  static boolean advanceMigration(RowOverlay overlay) {
    byte[] position = overlay.getValue(POSITION_ROW);
    if (position != null && position.length > 0) {
      scanReferences(overlay, new RowKey(position));
    } else if (hasUntaggedChunk(overlay)) {
      overlay.putRow(POSITION_ROW, RowFamily.CHUNKED_FIELD.getRange().start().bytes());
    } else {
      overlay.deleteRow(POSITION_ROW);
      return false;
    }
    return true;
  }

  static boolean hasUntaggedChunk(RowReader rows) {
    try (RowCursor chunks = rows.openCursor(UNTAGGED_CHUNKS, ScanOrder.ASCENDING)) {
      return chunks.advance();
    }
  }

  private record UntaggedChunk(ChunkedValue value, int index, byte[] content) {}

  /** Scans from {@code start} to the first untagged chunk, which it moves, or to the read limit. */
  private static void scanReferences(RowOverlay overlay, RowKey start) {
    boolean isRecordScan = start.bytes()[0] == RowFamily.RECORD.getPrefix();
    RowRange range = (isRecordScan ? RowFamily.RECORD : RowFamily.CHUNKED_FIELD).getRange();
    byte[] position = start.bytes();
    UntaggedChunk chunk = null;
    try (RowCursor rows = overlay.openCursor(range.startAt(start), ScanOrder.ASCENDING)) {
      for (long readBytes = 0; chunk == null && readBytes < MAX_STEP_READ_BYTES; ) {
        if (!rows.advance()) {
          position = isRecordScan ? BETWEEN_SCANS : RowFamily.RECORD.getRange().start().bytes();
          break;
        }
        RowKey key = rows.getKey();
        byte[] row = rows.getValue();
        ChunkedValue value = findReference(key, row);
        chunk = value == null ? null : findUntaggedChunk(overlay, value);
        position = (chunk == null ? key.getSuccessor() : key).bytes();
        long rowCount = 1L + (value == null ? 0 : value.getChunkCount());
        readBytes += row.length + rowCount * ROW_OVERHEAD_BYTES;
      }
    }
    if (chunk != null) {
      overlay.putRow(chunk.value.getChunkKey(chunk.index), chunk.content);
      deleteUnmigratedChunk(overlay, chunk.value, chunk.index);
    }
    overlay.putRow(POSITION_ROW, position);
  }

  private static @Nullable ChunkedValue findReference(RowKey key, byte[] row) {
    if (key.bytes()[0] == RowFamily.CHUNKED_FIELD.getPrefix()) {
      return ChunkedValue.decode(RowKeys.getSlot(key), ByteBuffer.wrap(row));
    }
    StoredRecord record = new StoredRecord(key, row);
    return record.isChunked() ? record.getChunkedValue() : null;
  }

  private static @Nullable UntaggedChunk findUntaggedChunk(RowReader rows, ChunkedValue value) {
    for (int index = 0; index < value.getChunkCount(); index++) {
      byte[] content = rows.getValue(value.withSlot(SlotTag.ABSENT).getChunkKey(index));
      if (content != null) {
        return new UntaggedChunk(value, index, content);
      }
    }
    return null;
  }
}
