package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.SlotTag;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Converts rows to group format 2, which this build only reads. The sample volumes of the
 * acceptance tests have the rows that release 0.1.0 itself wrote.
 */
public final class LegacyRows {
  private static final int TOKEN_KIND_OFFSET = 1 + Long.BYTES;

  private LegacyRows() {}

  /**
   * Returns the payload of an entry that gives an empty store the records and tokens in {@code
   * rows}.
   */
  public static byte[] encodeEntry(RowReader rows) {
    RowOverlay entry =
        new RowOverlay(new MemoryRowStore(Map.of(), LogIndex.ZERO, () -> false).getLatestRows());
    for (RowFamily family :
        List.of(
            RowFamily.RECORD,
            RowFamily.FIELD,
            RowFamily.CHUNKED_FIELD,
            RowFamily.EXPIRY,
            RowFamily.CHUNK,
            RowFamily.TOKEN)) {
      try (RowCursor cursor = rows.openCursor(family.getRange(), ScanOrder.ASCENDING)) {
        while (cursor.advance()) {
          RowKey key = cursor.getKey();
          entry.putRow(
              family == RowFamily.CHUNK && !key.equals(RowKeys.STAGED_VALUES)
                  ? removeSlot(key)
                  : key,
              family == RowFamily.TOKEN ? removeSlots(key, cursor.getValue()) : cursor.getValue());
        }
      }
    }
    KeyspaceMetadata metadata = KeyspaceMetadata.read(rows);
    metadata.mark = EntryMark.NONE;
    entry.putRow(RowKeys.METADATA, metadata.encode());
    byte[] stagedRow = rows.getValue(RowKeys.STAGED_VALUES);
    if (stagedRow != null) {
      entry.putRow(
          RowKeys.STAGED_VALUES,
          ChunkedValue.encodeList(
              ChunkedValue.decodeList(stagedRow).stream()
                  .map(value -> value.withSlot(SlotTag.ABSENT))
                  .toList()));
    }
    return entry.sealEntry(GroupFormat.CHUNKS);
  }

  private static RowKey removeSlot(RowKey chunkKey) {
    byte[] id = chunkKey.getSuffix(chunkKey.bytes().length - Long.BYTES - Short.BYTES);
    return RowKey.of(RowFamily.CHUNK.allocateKey(id.length).put(id));
  }

  private static byte[] removeSlots(RowKey tokenKey, byte[] row) {
    boolean isRun = tokenKey.bytes()[TOKEN_KIND_OFFSET] == 'r';
    ByteBuffer converted = ByteBuffer.allocate(2 * row.length);
    for (ByteBuffer source = ByteBuffer.wrap(row); source.hasRemaining(); ) {
      if (isRun) {
        converted.putLong(source.getLong());
      }
      TokenResult result = TokenResult.decode(source);
      new TokenResult(SlotTag.ABSENT, result.fingerprint(), result.encodedReply())
          .encode(converted);
    }
    return Arrays.copyOf(converted.array(), converted.position());
  }
}
