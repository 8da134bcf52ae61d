package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.SmallHashCodec;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryAnnotation;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Changes a hash. {@link #save} completes the change.
 *
 * <p>A hash starts small, as one row, and becomes large for good once it outgrows the bounds below.
 * An update therefore writes one field, or at most {@value #MAX_SMALL_BYTES} bytes.
 */
public final class HashEditor extends HashReader {
  private static final int MAX_SMALL_BYTES = 2048;
  private static final int MAX_SMALL_FIELD_COUNT = 128;

  /** Bounds the log entry that deletes a hash. Further large values stay in their field's row. */
  static final int MAX_CHUNK_COUNT = 1 << 16;

  private final KeyspaceWriter writer;
  private final RowKey rowKey;
  private final @Nullable StoredRecord original;
  private long hashId;
  private int smallBytes;
  private boolean isModified;

  /** All field rows of a hash that this editor has made large. No other needs a lookup. */
  private @Nullable Set<RowKey> createdFieldKeys;

  HashEditor(KeyspaceWriter writer, RowKey rowKey, @Nullable StoredRecord original) {
    super(writer, original);
    this.writer = writer;
    this.rowKey = rowKey;
    this.original = original;
    if (original != null && original.getEncoding() == StoredRecord.LARGE_HASH) {
      hashId = original.getValueId();
    } else if (original != null) {
      smallBytes = original.getLength();
    }
  }

  /** Sets a field, and returns whether it is new. */
  public boolean putField(byte[] name, byte[] value) {
    if (name.length > RecordLimits.MAX_KEY_BYTES) {
      throw new CommandException(
          "ERR field name of %d bytes exceeds the limit of %d bytes"
              .formatted(name.length, RecordLimits.MAX_KEY_BYTES));
    }
    RecordLimits.checkValueLength(value.length);
    isModified = true;
    boolean isLarge = ChunkedValue.isLarge(value.length);
    if (fieldPrefix == null) {
      if (!isLarge) {
        return putSmallField(new HashField(name, value));
      }
      convertToLargeHash();
    }
    RowKey fieldKey = RowKeys.forField(requireNonNull(fieldPrefix), name);
    boolean isNew =
        (createdFieldKeys != null && createdFieldKeys.add(fieldKey))
            || !releaseFieldValue(fieldKey);
    if (isLarge
        && writer.canWriteChunks()
        && chunkCount + ChunkedValue.countChunks(value.length) <= MAX_CHUNK_COUNT) {
      ChunkedValue chunked = writer.getChunks().writeValue(RowKeys.getSlot(rowKey), value);
      chunkCount += chunked.getChunkCount();
      writer.putRow(RowKeys.forChunkedField(fieldKey.bytes()), chunked.encode());
      writer.putRow(fieldKey, new byte[0]);
    } else {
      writer.putRow(fieldKey, value);
    }
    largeFieldCount += isNew ? 1 : 0;
    return isNew;
  }

  /** Removes a field, and returns whether it existed. */
  public boolean removeField(byte[] name) {
    if (fieldPrefix == null) {
      int index = findSmallField(name);
      if (index < 0) {
        return false;
      }
      smallBytes -= SmallHashCodec.getEncodedSize(smallFields.remove(index));
    } else {
      RowKey fieldKey = RowKeys.forField(fieldPrefix, name);
      if (!releaseFieldValue(fieldKey)) {
        return false;
      }
      writer.deleteRow(fieldKey);
      largeFieldCount--;
    }
    isModified = true;
    return true;
  }

  /** Writes the record with a new version, or deletes it if it has no field left. */
  public void save() {
    if (!isModified) {
      return;
    }
    long expiryTime = original == null ? StoredRecord.NO_EXPIRY : original.getExpiryTime();
    if (getFieldCount() == 0) {
      if (original != null) {
        writer.deleteRecordRow(original);
      }
    } else if (fieldPrefix == null) {
      byte[] body = SmallHashCodec.encodeFields(smallFields, smallBytes);
      writer.putRecordRow(rowKey, original, StoredRecord.SMALL_HASH, expiryTime, body);
    } else {
      byte[] body = StoredRecord.encodeLargeHashBody(hashId, largeFieldCount, chunkCount);
      writer.putRecordRow(rowKey, original, StoredRecord.LARGE_HASH, expiryTime, body);
    }
  }

  /** Deletes the chunks of a field, if it has any, and returns whether the field exists. */
  private boolean releaseFieldValue(RowKey fieldKey) {
    byte[] row = writer.getRows().getValue(fieldKey);
    ChunkedValue chunked = row == null ? null : findChunkedValue(fieldKey, row);
    if (chunked != null) {
      writer.getChunks().deleteValue(chunked);
      writer.deleteRow(RowKeys.forChunkedField(fieldKey.bytes()));
      chunkCount -= chunked.getChunkCount();
    }
    return row != null;
  }

  private boolean putSmallField(HashField field) {
    int index = findSmallField(field.name());
    if (index < 0) {
      smallFields.add(field);
    } else {
      smallBytes -= SmallHashCodec.getEncodedSize(smallFields.set(index, field));
    }
    smallBytes += SmallHashCodec.getEncodedSize(field);
    if (smallBytes > MAX_SMALL_BYTES || smallFields.size() > MAX_SMALL_FIELD_COUNT) {
      convertToLargeHash();
    }
    return index < 0;
  }

  private void convertToLargeHash() {
    hashId = writer.allocateVersion();
    writer.overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.CREATED, hashId));
    byte[] prefix = RowKeys.forHash(RowKeys.getSlot(rowKey), hashId);
    createdFieldKeys = new HashSet<>();
    for (HashField field : smallFields) {
      RowKey fieldKey = RowKeys.forField(prefix, field.name());
      createdFieldKeys.add(fieldKey);
      writer.putRow(fieldKey, field.value());
    }
    fieldPrefix = prefix;
    largeFieldCount = smallFields.size();
    smallFields.clear();
  }
}
