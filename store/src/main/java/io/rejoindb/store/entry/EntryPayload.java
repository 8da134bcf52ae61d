package io.rejoindb.store.entry;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a log entry: a format version, a kind, and then changes to rows, of which a digest
 * marker has none.
 *
 * <p>Changes are a little-endian count followed by records in the encoding of RocksDB's write
 * batches (a tag, then length-prefixed strings), which RocksDB keeps stable because it is also its
 * log format. A follower therefore applies an entry without decoding it. From format 4 on, {@link
 * EntryAnnotation}s stand between them as log data, which RocksDB neither counts nor applies.
 *
 * <p>The version is the group's {@link GroupFormat}. Only an entry that writes the group's settings
 * raises it. A digest marker has version 1 in every format.
 */
public final class EntryPayload {
  public static final byte KIND_CHANGES = 1;
  public static final byte KIND_DIGEST_MARKER = 2;

  /** Changes that include the group's settings or its ownership. */
  public static final byte KIND_GROUP_UPDATE = 3;

  public static final int CHANGES_OFFSET = 2 + Integer.BYTES;

  public static final byte TAG_DELETE = 0x0;
  public static final byte TAG_PUT = 0x1;
  static final byte TAG_LOG_DATA = 0x3;
  static final byte TAG_DELETE_RANGE = 0xf;

  private EntryPayload() {}

  /** Returns a payload that makes every replica keep its state for a digest. */
  public static byte[] encodeDigestMarker() {
    return encode(GroupFormat.INITIAL, KIND_DIGEST_MARKER, List.of());
  }

  /**
   * Passes the changes and annotations of a data entry to {@code visitor}.
   *
   * @throws IOException if its format is unknown, or it has changes in a format without annotations
   */
  public static void visitContent(byte[] payload, EntryVisitor visitor) throws IOException {
    if (payload.length == 0 || readKind(payload) == KIND_DIGEST_MARKER) {
      return;
    }
    if (payload[0] < GroupFormat.SLOT_TAGS.number()) {
      throw new IOException(
          "a log entry has format version %d; logical changes need version %s"
              .formatted(payload[0], GroupFormat.SLOT_TAGS));
    }
    visitChanges(new ChangeReader(payload, CHANGES_OFFSET), visitor);
  }

  /** Returns whether the entry has a {@link EntryAnnotation.Kind#MESSAGE}, in constant time. */
  public static boolean hasMessages(byte[] payload) {
    if (payload.length <= CHANGES_OFFSET || payload[CHANGES_OFFSET] != TAG_LOG_DATA) {
      return false;
    }
    // The kind follows the length, a varint whose last byte is not negative.
    int index = CHANGES_OFFSET + 1;
    while (payload[index] < 0) {
      index++;
    }
    return payload[index + 1] == EntryAnnotation.Kind.MESSAGE.getCode();
  }

  public static List<EntryAnnotation> readMessages(byte[] payload) {
    List<EntryAnnotation> messages = new ArrayList<>();
    ChangeReader changes = new ChangeReader(payload, CHANGES_OFFSET);
    while (changes.advanceWithLogData() && EntryAnnotation.isMessage(changes.getHeader())) {
      messages.add(EntryAnnotation.decode(changes.getHeader().key().bytes()));
    }
    return messages;
  }

  public static boolean isGroupUpdate(byte[] payload) {
    return payload.length >= CHANGES_OFFSET && payload[1] == KIND_GROUP_UPDATE;
  }

  /** Returns the value that {@code entry} puts in the row {@code key}, or null if it puts none. */
  public static byte @Nullable [] findValue(LogEntry entry, RowKey key) {
    return findValue(entry, key, null);
  }

  /**
   * As {@link #findValue(LogEntry, RowKey)}, but a deletion of the row puts {@code deletedValue},
   * unless that is null.
   */
  public static byte @Nullable [] findValue(
      LogEntry entry, RowKey key, byte @Nullable [] deletedValue) {
    byte[] value = null;
    if (entry instanceof DataEntry data && data.payload().length >= CHANGES_OFFSET) {
      for (ChangeReader changes = new ChangeReader(data.payload(), CHANGES_OFFSET);
          changes.advance(); ) {
        if (changes.getHeader().tag() == TAG_PUT && changes.getHeader().key().equals(key)) {
          value = changes.copyOperand();
        } else if (deletedValue != null
            && changes.getHeader().tag() == TAG_DELETE
            && changes.getHeader().key().equals(key)) {
          value = deletedValue;
        }
      }
    }
    return value;
  }

  private static void visitChanges(ChangeReader changes, EntryVisitor visitor) {
    while (changes.advanceWithLogData()) {
      RowKey key = changes.getHeader().key();
      switch (changes.getHeader().tag()) {
        case TAG_PUT -> visitor.visitRow(key, changes.copyOperand());
        case TAG_DELETE -> visitor.visitRow(key, null);
        case TAG_DELETE_RANGE ->
            visitor.visitDeletedRange(new RowRange(key, new RowKey(changes.copyOperand())));
        default -> {
          if (key.bytes()[0] == EntryAnnotation.Kind.SUPERSEDED.getCode()) {
            visitChanges(new ChangeReader(key.bytes(), 1), visitor);
          } else {
            visitor.visitAnnotation(EntryAnnotation.decode(key.bytes()));
          }
        }
      }
    }
  }

  public static byte[] encodeChanges(GroupFormat format, List<RowChange> changes) {
    for (RowChange change : changes) {
      byte family = change.key().bytes()[0];
      if (family == RowFamily.GROUP_SETTINGS.getPrefix()
          || family == RowFamily.OWNERSHIP.getPrefix()) {
        return encode(format, KIND_GROUP_UPDATE, changes);
      }
    }
    return encode(format, KIND_CHANGES, changes);
  }

  /**
   * Returns the kind of {@code payload}.
   *
   * @throws IOException if its format version or kind is unknown
   */
  public static byte readKind(byte[] payload) throws IOException {
    if (payload.length < CHANGES_OFFSET
        || !GroupFormat.isSupported(payload[0])
        || payload[1] < KIND_CHANGES
        || payload[1] > KIND_GROUP_UPDATE) {
      throw new IOException(
          "a log entry has the unknown header "
              + HexFormat.of().formatHex(payload, 0, Math.min(2, payload.length))
              + "; this build reads format versions up to "
              + GroupFormat.LATEST);
    }
    return payload[1];
  }

  public static GroupFormat readHighestFormat(List<LogEntry> entries) {
    int number = GroupFormat.INITIAL.number();
    for (LogEntry entry : entries) {
      if (entry instanceof DataEntry data && data.payload().length > 0) {
        number = Math.max(number, data.payload()[0]);
      }
    }
    return new GroupFormat(number);
  }

  public static int readChangeCount(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).getInt(2);
  }

  private static byte[] encode(GroupFormat format, byte kind, List<RowChange> changes) {
    int length = CHANGES_OFFSET;
    int appliedCount = 0;
    for (RowChange change : changes) {
      length += change.getEncodedSize();
      appliedCount += change.isLogData() ? 0 : 1;
    }
    byte[] payload = new byte[length];
    ByteBuffer target = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    target.put((byte) format.number()).put(kind).putInt(appliedCount);
    for (RowChange change : changes) {
      change.encode(target);
    }
    return payload;
  }
}
