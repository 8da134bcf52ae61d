package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.Arrays;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/** Makes replies of stored values: in memory while the reply is small, and otherwise streamed. */
public final class ValueReplies {
  /** Streaming a shorter value would save little memory, and read its row a second time. */
  private static final int MAX_UNSTREAMED_BYTES = 2 << 10;

  private ValueReplies() {}

  /** Returns the value of {@code string}, which need not be loaded, or nil if that is null. */
  public static Reply readString(KeyspaceReader keyspace, @Nullable StoredRecord string) {
    return string == null ? readNull(keyspace) : readRange(keyspace, string, 0, string.getLength());
  }

  /** Returns {@code length} bytes of the value of {@code string}, from {@code offset} on. */
  public static Reply readRange(
      KeyspaceReader keyspace, StoredRecord string, int offset, int length) {
    return string.isChunked()
        ? readChunks(keyspace, string.getChunkedValue(), offset, length)
        : readRow(
            keyspace, string.rowKey(), string.row(), StoredRecord.HEADER_SIZE + offset, length);
  }

  /** Returns the string at each of {@code keys}, which share a slot, or nil where there is none. */
  public static Reply readStrings(KeyspaceReader keyspace, List<byte[]> keys) {
    ListIterator<byte[]> remainingKeys = keys.listIterator();
    ElementReader reader =
        new ElementReader() {
          @Override
          Reply readElement(KeyspaceReader state) {
            StoredRecord record = state.peekRecord(remainingKeys.next());
            return readString(state, record != null && record.isString() ? record : null);
          }

          @Override
          List<RowRange> listRanges() {
            return viewRanges(
                List.of(RowFamily.CHUNK.getRange()),
                keys.subList(remainingKeys.nextIndex(), keys.size()),
                RowKeys::forRecord);
          }
        };
    Reply reply = reader.readAggregate(keyspace, keys.size(), false);
    if (reply instanceof Reply.StreamedAggregate) {
      keyspace.checkExpiriesAreLogged();
      // A reply cannot be refused once it is being streamed.
      if (keyspace.time.isUncertain()) {
        keys.subList(remainingKeys.nextIndex(), keys.size()).forEach(keyspace::peekRecord);
      }
    }
    return reply;
  }

  static Reply readNull(KeyspaceReader keyspace) {
    keyspace.countReadBytes(0);
    return Reply.NULL;
  }

  /** Returns {@code bytes}, which are short or already in memory, as a bulk string. */
  static Reply holdBytes(KeyspaceReader keyspace, byte[] bytes) {
    keyspace.countReadBytes(bytes.length);
    return Reply.bulk(bytes);
  }

  /** Returns a part of {@code row}, the value at {@code key}. */
  static Reply readRow(KeyspaceReader keyspace, RowKey key, byte[] row, int start, int length) {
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

  static Reply readChunks(KeyspaceReader keyspace, ChunkedValue value, int start, int length) {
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
