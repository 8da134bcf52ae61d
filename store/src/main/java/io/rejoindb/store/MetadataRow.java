package io.rejoindb.store;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;

/**
 * All rows of {@link RowFamily#METADATA}. A key is the family's prefix, a tag, and a suffix of a
 * fixed length. The tags are part of the disk format: when a row is no longer written, its constant
 * stays, because stored data may have the row. docs/records.md says what each holds.
 */
public enum MetadataRow {
  KEYSPACE("", 0),
  INDEX_BUILD_POSITION("b", Long.BYTES),
  DISPUTES("d", 0),
  REPORTED_DISPUTES("e", 0),
  GROUP_ID_LIMIT("g", 0),
  VERSION_HISTORY("h", 0),
  INDEX_CATALOG("i", 0),
  /** Only the length of its key distinguishes it from {@link #IMPORT_KEY_COUNT}. */
  TOKEN_WINDOW("k", 0),
  IMPORT_KEY_COUNT("k", 2 * Long.BYTES),
  LOOKUP_BUILDS("lb", 0),
  LOOKUP_SWEEP("ls", 0),
  NON_OWNERS("n", 0),
  RETAINED_TOKEN_GENERATIONS("o", 0),
  IMPORT_POSITION("p", 2 * Long.BYTES),
  RETIREMENT("r", 0),
  LAST_FLUSH("f", 0),
  LAST_DELETION("s", Short.BYTES),
  VERSION_TERM("t", 0),
  MIGRATION_POSITION("u", 0),
  ANNOUNCED_VERSION("v", 0),
  TIMELINE("w", 0),
  TIMELINE_PAGE("wp", Integer.BYTES),
  ROLLBACK_PROOF("wr", 0);

  private final String tag;
  private final int suffixLength;

  MetadataRow(String tag, int suffixLength) {
    this.tag = tag;
    this.suffixLength = suffixLength;
  }

  /** Returns the key of a row that has no suffix. */
  public RowKey createKey() {
    checkInvariant(suffixLength == 0, "the key has no suffix", this);
    return RowKey.of(allocateKey());
  }

  /** Returns a buffer that holds the key up to its suffix, and has room for exactly that. */
  public ByteBuffer allocateKey() {
    return RowFamily.METADATA.allocateKey(tag.length() + suffixLength).put(tag.getBytes(US_ASCII));
  }

  String getTag() {
    return tag;
  }
}
