package io.rejoindb.records.type;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A kind of value that a key can hold. A type has a package of its own, and is listed in {@code
 * ValueTypes}. It stores its values in the {@link Layout}s, so versions, expiry, renaming,
 * deletion, snapshots, backups and slot moves need nothing from it.
 */
public interface ValueType {
  /**
   * A part of a value for the copy of existing records.
   *
   * @param nextPosition where the next part starts, or null after the last
   */
  record Part(Change.Write write, byte @Nullable [] nextPosition) {}

  /** The rows besides its record that a transaction in the log has written. */
  interface WrittenRows {
    /**
     * Returns the written chunks of {@code value}, which must be all of them if {@code isWhole}.
     */
    List<Change.Segment> takeSegments(ChunkedValue value, boolean isWhole);

    /** Passes the name and the value of each written element; the value is null after a removal. */
    void visitElements(ElementKeys keys, BiConsumer<byte[], byte @Nullable []> visitor);
  }

  /** Returns the id in the {@link Encoding} of its records, which is part of the disk format. */
  int getId();

  /** Returns the name that {@code TYPE} replies. */
  String getName();

  void addHandlers(CommandHandlers handlers);

  /** Returns the whole value, as {@code RJ.GET} replies it. */
  Reply readValue(KeyspaceReader keyspace, StoredRecord record);

  /** Returns the size of {@link #readValue}, or some size from {@code maxBytes} on. */
  long measureReplyBytes(KeyspaceReader keyspace, StoredRecord record, long maxBytes);

  /** Returns the uncompressed size of the value, which may be an estimate from a sample. */
  long estimateValueBytes(KeyspaceReader keyspace, StoredRecord record);

  /** Copies {@code source}, with its expiry time, to {@code key}, which has no record. */
  void copyRecord(KeyspaceWriter keyspace, StoredRecord source, byte[] key);

  /**
   * Returns about {@code maxBytes} of the value from {@code position} on, which is empty at first.
   */
  Part readPart(KeyspaceReader keyspace, StoredRecord record, byte[] position, long maxBytes);

  /** Returns the change that writes {@code record}. See {@link Change.Write#baseKey}. */
  Change.Write decodeWrite(StoredRecord record, byte @Nullable [] baseKey, WrittenRows rows);

  default boolean isTypeOf(@Nullable StoredRecord record) {
    return record != null && record.getTypeId() == getId();
  }

  /** Returns the record of {@code key} or null, and throws if it has another type. */
  default @Nullable StoredRecord findRecord(KeyspaceReader keyspace, byte[] key) {
    StoredRecord record = keyspace.findRecord(key);
    if (record != null && !isTypeOf(record)) {
      throw new CommandException(
          "WRONGTYPE Operation against a key holding the wrong kind of value");
    }
    return record;
  }
}
