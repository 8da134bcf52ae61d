package io.rejoindb.records.type.stream;

import static io.rejoindb.records.type.stream.StreamSchema.UNKNOWN;

import io.rejoindb.records.type.stream.StreamSchema.Cursor;
import io.rejoindb.records.type.stream.StreamSchema.Metadata;
import io.rejoindb.resp.Reply;

/**
 * Computes the {@code entries-read} and {@code lag} of groups. As in Valkey, they are {@link
 * StreamSchema#UNKNOWN} where deletions make them ambiguous.
 */
record ReadCounter(Metadata metadata, long length, StreamId firstId) {
  ReadCounter(StoredStream stream) {
    this(stream.getMetadata(), stream.getLength(), stream.getFirstId());
  }

  /** Returns the cursor after the delivery of {@code id}, the first entry behind {@code cursor}. */
  Cursor advanceCursor(Cursor cursor, StreamId id) {
    boolean isConsecutive = isCountValid(cursor) && !cursor.lastId().isBefore(firstId);
    return new Cursor(id, isConsecutive ? cursor.readCount() + 1 : countAddedUpTo(id));
  }

  /** Returns the number of entries added behind {@code cursor}, or nil. */
  Reply computeLag(Cursor cursor) {
    long readCount =
        isCountValid(cursor) && metadata.addedCount() > 0
            ? cursor.readCount()
            : countAddedUpTo(cursor.lastId());
    return readCount == UNKNOWN ? Reply.NULL : Reply.integer(metadata.addedCount() - readCount);
  }

  private boolean isCountValid(Cursor cursor) {
    StreamId deletedId = metadata.maxDeletedId();
    return cursor.readCount() != UNKNOWN
        && (length == 0 || deletedId.equals(StreamId.MIN) || deletedId.isBefore(cursor.lastId()));
  }

  /** Returns the number of entries that were ever added with an id of at most {@code id}. */
  long countAddedUpTo(StreamId id) {
    long addedCount = metadata.addedCount();
    int orderToLast = id.compareTo(metadata.lastId());
    if (addedCount == 0 || (length == 0 && orderToLast <= 0)) {
      return addedCount;
    }
    if (orderToLast > 0 || (!id.equals(StreamId.MIN) && id.isBefore(metadata.maxDeletedId()))) {
      return UNKNOWN;
    }
    if (orderToLast == 0) {
      return addedCount;
    }
    return metadata.maxDeletedId().isBefore(firstId) && !firstId.isBefore(id)
        ? addedCount - length + (id.equals(firstId) ? 1 : 0)
        : UNKNOWN;
  }
}
