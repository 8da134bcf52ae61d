package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/**
 * Every payload in the simulator ends with a row whose value is the id of its {@link
 * ClientRequest}. No command reads these rows.
 */
public final class WritePayloads {
  private static final int HEADER_BYTES = EntryPayload.encodeDigestMarker().length;
  private static final byte ROW_FAMILY = 'z';
  private static final RowKey EXECUTOR_ROW = new RowKey(new byte[] {ROW_FAMILY, 'e'});
  private static final RowKey DIRECT_ROW = new RowKey(new byte[] {ROW_FAMILY, 'd'});
  private static final RowReader NO_ROWS =
      new MemoryRowStore(Map.of(), LogIndex.ZERO, () -> false).getLatestRows();

  private WritePayloads() {}

  /**
   * Returns the id of the last applied entry of a write executor, or {@link ClientRequest#NO_ID}.
   */
  public static long readLastExecutorWriteId(MemoryRowStore rows) {
    byte[] value = rows.getRows().get(EXECUTOR_ROW);
    return value == null ? ClientRequest.NO_ID : readId(value);
  }

  /** Returns the payload of a write that goes to the core directly, past the request path. */
  static byte[] createDirectPayload(GroupFormat format, long id, int paddingByteCount) {
    return encodeId(format, DIRECT_ROW, id, paddingByteCount);
  }

  /** The header's count of changes is left as it is: only RocksDB reads it. */
  static byte[] appendExecutorId(byte[] payload, long id) {
    byte[] idPayload = encodeId(GroupFormat.INITIAL, EXECUTOR_ROW, id, 0);
    byte[] result = Arrays.copyOf(payload, payload.length + idPayload.length - HEADER_BYTES);
    System.arraycopy(
        idPayload, HEADER_BYTES, result, payload.length, idPayload.length - HEADER_BYTES);
    return result;
  }

  static long readId(byte[] payload) {
    return ByteBuffer.wrap(payload).getLong(payload.length - Long.BYTES);
  }

  private static byte[] encodeId(GroupFormat format, RowKey row, long id, int paddingByteCount) {
    RowOverlay changes = new RowOverlay(NO_ROWS);
    if (paddingByteCount > 0) {
      changes.deleteRow(RowKey.of(ByteBuffer.allocate(paddingByteCount).put(ROW_FAMILY)));
    }
    changes.putRow(row, ByteBuffer.allocate(Long.BYTES).putLong(id).array());
    return changes.sealEntry(format);
  }
}
