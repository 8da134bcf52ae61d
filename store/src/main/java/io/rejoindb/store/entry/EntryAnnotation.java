package io.rejoindb.store.entry;

import io.rejoindb.store.Varints;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * What an entry's logical changes need beyond its rows. It precedes the changes that it describes,
 * and is never stored. The encoding is the kind's ordinal, the number as a varint, and the key.
 */
public record EntryAnnotation(Kind kind, long number, byte[] key) {
  private static final List<Kind> KINDS = List.of(Kind.values());
  private static final byte[] NO_KEY = {};

  /** The order is part of the log format. */
  public enum Kind {
    /** Has no number or key, but a change that a later one of the same entry replaces. */
    SUPERSEDED,
    /** The next {@code number} changes of records are one transaction. By default each is one. */
    TRANSACTION,
    /** A command deletes the next record, which has the version {@code number}. */
    DELETED,
    /** The next deleted record has expired, with the version {@code number}. */
    EXPIRED,
    /** The transaction creates the large hash or chunked value with the id {@code number}. */
    CREATED,
    /** The large hash or chunked value with the id {@code number} leaves {@code key}. */
    RENAMED,
    /** The next record enters or leaves the group with its slot, which is no logical change. */
    TRANSFERRED,
    /** A published message, from format 6 on. Messages precede all other content of an entry. */
    MESSAGE,
    /**
     * The transaction removes an element whose row lacks its name {@code key}; from format 7 on.
     */
    REMOVED_NAME;

    @SuppressWarnings("EnumOrdinal")
    byte getCode() {
      return (byte) ordinal();
    }
  }

  public EntryAnnotation(Kind kind, long number) {
    this(kind, number, NO_KEY);
  }

  /** Returns whether {@code change} is a {@link Kind#MESSAGE}. */
  public static boolean isMessage(RowChange change) {
    return change.isLogData() && change.key().bytes()[0] == Kind.MESSAGE.getCode();
  }

  public RowChange toChange() {
    ByteBuffer content = ByteBuffer.allocate(1 + Varints.getSize(number) + key.length);
    return RowChange.createLogData(Varints.writeLong(content.put(kind.getCode()), number).put(key));
  }

  /** Returns {@code change} in a form that the store does not apply. */
  public static RowChange wrapSuperseded(RowChange change) {
    ByteBuffer content = ByteBuffer.allocate(1 + change.getEncodedSize());
    change.encode(content.put(Kind.SUPERSEDED.getCode()));
    return RowChange.createLogData(content);
  }

  static EntryAnnotation decode(byte[] content) {
    ByteBuffer source = ByteBuffer.wrap(content);
    Kind kind = KINDS.get(source.get());
    long number = Varints.readLong(source);
    byte[] key = new byte[source.remaining()];
    source.get(key);
    return new EntryAnnotation(kind, number, key);
  }
}
