package io.rejoindb.records.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import java.util.List;

/**
 * The payload of a log entry: a format version, a kind, and then changes to rows, of which a digest
 * marker has none.
 *
 * <p>Changes are a little-endian count followed by records in the encoding of RocksDB's write
 * batches (a tag, then length-prefixed strings), which RocksDB keeps stable because it is also its
 * log format. A follower therefore applies an entry without decoding it.
 *
 * <p>An entry has version 2 if it writes a chunk of a large value, and otherwise version 1. A build
 * that knows only version 1 thus follows a newer leader for as long as it can read every record.
 */
public final class EntryPayload {
  static final byte BASE_FORMAT_VERSION = 1;
  static final byte CHUNK_FORMAT_VERSION = 2;
  static final byte KIND_CHANGES = 1;
  static final byte KIND_DIGEST_MARKER = 2;
  static final int CHANGES_OFFSET = 2 + Integer.BYTES;

  static final byte TAG_DELETE = 0x0;
  static final byte TAG_PUT = 0x1;
  static final byte TAG_DELETE_RANGE = 0xf;

  private EntryPayload() {}

  /** Returns a payload that makes every replica keep its state for a digest. */
  public static byte[] encodeDigestMarker() {
    return encode(KIND_DIGEST_MARKER, List.of());
  }

  static byte[] encodeChanges(List<RowChange> changes) {
    return encode(KIND_CHANGES, changes);
  }

  /**
   * Returns the kind of {@code payload}.
   *
   * @throws IOException if its format version or kind is unknown
   */
  static byte readKind(byte[] payload) throws IOException {
    if (payload.length < CHANGES_OFFSET
        || !isKnownVersion(payload[0])
        || (payload[1] != KIND_CHANGES && payload[1] != KIND_DIGEST_MARKER)) {
      throw new IOException(
          "a log entry has the unknown header "
              + HexFormat.of().formatHex(payload, 0, Math.min(2, payload.length))
              + "; this build reads format versions up to "
              + CHUNK_FORMAT_VERSION);
    }
    return payload[1];
  }

  static boolean isKnownVersion(byte version) {
    return version == BASE_FORMAT_VERSION || version == CHUNK_FORMAT_VERSION;
  }

  static byte readFormatVersion(byte[] payload) {
    return payload[0];
  }

  static int readChangeCount(byte[] payload) {
    return ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN).getInt(2);
  }

  private static byte[] encode(byte kind, List<RowChange> changes) {
    int length = CHANGES_OFFSET;
    byte version = BASE_FORMAT_VERSION;
    for (RowChange change : changes) {
      length += change.getEncodedSize();
      if (change.tag() == TAG_PUT && change.key().bytes()[0] == RowFamily.CHUNK.getPrefix()) {
        version = CHUNK_FORMAT_VERSION;
      }
    }
    byte[] payload = new byte[length];
    ByteBuffer target = ByteBuffer.wrap(payload).order(ByteOrder.LITTLE_ENDIAN);
    target.put(version).put(kind).putInt(changes.size());
    for (RowChange change : changes) {
      change.encode(target);
    }
    return payload;
  }
}
