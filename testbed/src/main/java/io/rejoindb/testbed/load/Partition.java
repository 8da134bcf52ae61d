package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.WriteIds;
import java.util.Arrays;
import java.util.List;

/** The keys of one order or shipment, and the decoding of what is read from them. */
record Partition(KeySpace keys, int keyIndex) {
  /** The header's counter of the transactions that were applied to the partition. */
  static final byte[] REVISION_FIELD = "revision".getBytes(UTF_8);

  /** The header's value, which every transaction replaces. */
  static final byte[] BODY_FIELD = "body".getBytes(UTF_8);

  private static final long[] NO_ROWS = {};

  PartitionSchema getSchema() {
    return PartitionSchema.selectSchema(keyIndex);
  }

  long getKeyId() {
    return keys.getKeyId(keyIndex);
  }

  byte[] createPrefix() {
    return keys.createKey(keyIndex);
  }

  byte[] createHeaderKey() {
    return keys.createKey(keyIndex, getSchema().headerSuffix());
  }

  byte[] createRowKey(int row) {
    return keys.createKey(keyIndex, getSchema().rowSuffixes().get(row));
  }

  static Action.Page createEmptyPage(boolean isReadBack) {
    return new Action.Page(0, 0, WriteIds.ABSENT, NO_ROWS, isReadBack);
  }

  /** Decodes the reply to {@code RJ.GET} of the header. */
  Action.Page decodeHeader(Reply reply) {
    if (reply instanceof Reply.Null) {
      return createEmptyPage(false);
    }
    List<Reply> record = Replies.getElements(reply, 2);
    return decodeHeader(record.get(0), record.get(1), NO_ROWS, false);
  }

  /** Decodes the reply to {@code RJ.RANGE} of the partition with {@code limit}. */
  Action.Page decodePage(Reply reply, int limit, boolean isReadBack) {
    List<Reply> fields = Replies.getElements(reply, 2);
    List<List<Reply>> records =
        Replies.getElements(fields.get(1)).stream()
            .map(record -> Replies.getElements(record, 3))
            .toList();
    if (records.size() > limit) {
      throw new InvalidReplyException("the page has more rows than its limit");
    }
    boolean hasHeader = !records.isEmpty() && hasKey(records.getFirst(), createHeaderKey());
    boolean isLastPage = fields.get(0) instanceof Reply.Null;
    long[] rows = decodeRows(records.subList(hasHeader ? 1 : 0, records.size()), isLastPage);
    return hasHeader
        ? decodeHeader(records.getFirst().get(1), records.getFirst().get(2), rows, isReadBack)
        : new Action.Page(0, 0, WriteIds.ABSENT, rows, isReadBack);
  }

  /** A page covers the rows up to its last one, or all rows if no page follows. */
  private long[] decodeRows(List<List<Reply>> records, boolean isLastPage) {
    long[] writeIds = new long[Action.ROW_COUNT];
    int row = 0;
    for (List<Reply> record : records) {
      while (row < Action.ROW_COUNT && !hasKey(record, createRowKey(row))) {
        row++;
      }
      if (row == Action.ROW_COUNT) {
        throw new InvalidReplyException("the page has an unknown, repeated or unordered key");
      }
      writeIds[row++] = Payloads.verifyValue(record.get(2), getKeyId());
    }
    return isLastPage ? writeIds : Arrays.copyOf(writeIds, row);
  }

  private Action.Page decodeHeader(Reply version, Reply hash, long[] rows, boolean isReadBack) {
    List<Reply> fields = Replies.getElements(hash, 4);
    return new Action.Page(
        Replies.getPositiveInteger(findField(fields, REVISION_FIELD)),
        Replies.getPositiveInteger(version),
        Payloads.verifyValue(findField(fields, BODY_FIELD), getKeyId()),
        rows,
        isReadBack);
  }

  private static Reply findField(List<Reply> namesAndValues, byte[] name) {
    for (int index = 0; index < namesAndValues.size(); index += 2) {
      if (Arrays.equals(Replies.getBulk(namesAndValues.get(index)).toBytes(), name)) {
        return namesAndValues.get(index + 1);
      }
    }
    throw new InvalidReplyException("the header has no field " + new String(name, UTF_8));
  }

  private static boolean hasKey(List<Reply> record, byte[] key) {
    return Arrays.equals(Replies.getBulk(record.getFirst()).toBytes(), key);
  }
}
