package io.rejoindb.records.reply;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.Arrays;
import java.util.List;

/** Makes replies of stored values: in memory while the reply is small, and otherwise streamed. */
public final class ValueReplies {
  /** Streaming a shorter value would save little memory, and read its row a second time. */
  public static final int MAX_UNSTREAMED_BYTES = 2 << 10;

  private ValueReplies() {}

  public static Reply readNull(KeyspaceReader keyspace) {
    keyspace.countReadBytes(0);
    return Reply.NULL;
  }

  /** Returns {@code bytes}, which are short or already in memory, as a bulk string. */
  public static Reply holdBytes(KeyspaceReader keyspace, byte[] bytes) {
    keyspace.countReadBytes(bytes.length);
    return Reply.bulk(bytes);
  }

  /** Returns a part of {@code row}, the value at {@code key}. */
  public static Reply readRow(
      KeyspaceReader keyspace, RowKey key, byte[] row, int start, int length) {
    if (length > MAX_UNSTREAMED_BYTES
        && !keyspace.canInline(length)
        && !keyspace.tryCountCopy(key, length)) {
      RowReader rows = keyspace.pinRows(List.of(RowRange.ofRow(key)), length);
      return new Reply.StreamedBulk(
          length,
          (out, offset, count) ->
              out.writeBytes(requireNonNull(rows.getValue(key)), start + offset, count));
    }
    keyspace.countReadBytes(length);
    return row.length - length <= StoredRecord.HEADER_SIZE
        ? Reply.bulk(row, start, length)
        : Reply.bulk(Arrays.copyOfRange(row, start, start + length));
  }

  public static Reply readChunks(
      KeyspaceReader keyspace, ChunkedValue value, int start, int length) {
    if (keyspace.canInline(length)
        || keyspace.tryCountCopy(value.getChunkKey(start / ChunkedValue.CHUNK_BYTES), length)) {
      keyspace.countReadBytes(length);
      return Reply.bulk(value.readRange(keyspace.getRows(), start, length));
    }
    RowReader rows = keyspace.pinRows(value.listChunkRanges(start, length), length);
    return new Reply.StreamedBulk(
        length, (out, offset, count) -> value.writeRange(rows, out, start + offset, count));
  }
}
