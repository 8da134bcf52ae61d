package io.rejoindb.records.type.collection;

import io.rejoindb.records.type.rank.RankTree;

/** Gives each element of a collection a key in its {@link RankTree}, and so a rank. */
public interface RankOrder {
  /** Returns a key that is unique to {@code name}. A value in chunks is passed as an empty one. */
  byte[] createRankKey(byte[] name, byte[] value);

  /** Returns whether the key of an element depends only on its name. */
  default boolean ignoresValues() {
    return false;
  }

  /** Returns the name from which {@code rankKey} was created. */
  byte[] extractName(byte[] rankKey);
}
