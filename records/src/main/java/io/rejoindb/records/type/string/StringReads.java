package io.rejoindb.records.type.string;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ElementReader;
import io.rejoindb.records.reply.ValueReplies;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import java.util.Arrays;
import java.util.List;
import java.util.ListIterator;
import org.jspecify.annotations.Nullable;

/** Reads strings, as bytes that count against the request's limits, or as replies. */
public final class StringReads {
  private StringReads() {}

  /** Returns the string at {@code key} or null, and throws if the key holds another type. */
  static @Nullable StoredRecord findString(KeyspaceReader keyspace, byte[] key) {
    return StringType.INSTANCE.findRecord(keyspace, key);
  }

  public static byte[] readValue(KeyspaceReader keyspace, StoredRecord string) {
    return readRange(keyspace, string, 0, string.getLength());
  }

  /** Returns a range within the value of {@code string}, which is empty only if that is. */
  static byte[] readRange(KeyspaceReader keyspace, StoredRecord string, int offset, int length) {
    keyspace.countReadBytes(length);
    int rowOffset = StoredRecord.HEADER_SIZE + offset;
    return string.isChunked()
        ? string.getChunkedValue().readRange(keyspace.getRows(), offset, length)
        : Arrays.copyOfRange(string.row(), rowOffset, rowOffset + length);
  }

  /** Returns whether the value of {@code string} is {@code expected}. */
  static boolean hasValue(KeyspaceReader keyspace, StoredRecord string, byte[] expected) {
    return string.getLength() == expected.length
        && Arrays.equals(readValue(keyspace, string), expected);
  }

  /** Returns the value of {@code string}, or nil if that is null. */
  static Reply readReply(KeyspaceReader keyspace, @Nullable StoredRecord string) {
    return string == null
        ? ValueReplies.readNull(keyspace)
        : readRangeReply(keyspace, string, 0, string.getLength());
  }

  /** Returns {@code length} bytes of the value of {@code string}, from {@code offset} on. */
  static Reply readRangeReply(
      KeyspaceReader keyspace, StoredRecord string, int offset, int length) {
    return string.isChunked()
        ? ValueReplies.readChunks(keyspace, string.getChunkedValue(), offset, length)
        : ValueReplies.readRow(
            keyspace, string.rowKey(), string.row(), StoredRecord.HEADER_SIZE + offset, length);
  }

  /** Returns the string at each of {@code keys}, which share a slot, or nil where there is none. */
  static Reply readReplies(KeyspaceReader keyspace, List<byte[]> keys) {
    ListIterator<byte[]> remainingKeys = keys.listIterator();
    ElementReader reader =
        new ElementReader() {
          @Override
          protected Reply readElement(KeyspaceReader state) {
            StoredRecord record = state.findRecord(remainingKeys.next());
            return readReply(state, StringType.INSTANCE.isTypeOf(record) ? record : null);
          }

          @Override
          protected List<RowRange> listRanges() {
            return viewRanges(
                List.of(RowFamily.CHUNK.getRange()),
                keys.subList(remainingKeys.nextIndex(), keys.size()),
                RowKeys::forRecord);
          }
        };
    Reply reply = reader.readAggregate(keyspace, keys.size(), Reply.AggregateKind.ARRAY);
    if (reply instanceof Reply.StreamedAggregate) {
      keyspace.checkStreamedKeys(keys.subList(remainingKeys.nextIndex(), keys.size()));
    }
    return reply;
  }
}
