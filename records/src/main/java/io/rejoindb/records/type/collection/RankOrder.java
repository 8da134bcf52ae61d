package io.rejoindb.records.type.collection;

/** Gives each element of a collection a key in its {@link RankTree}, and so a rank. */
public interface RankOrder {
  /** Returns a key that is unique to {@code name}. A value in chunks is passed as an empty one. */
  byte[] createRankKey(byte[] name, byte[] value);

  /** Returns the name from which {@code rankKey} was created. */
  byte[] extractName(byte[] rankKey);
}
