package io.rejoindb.records.type.collection;

import io.rejoindb.records.type.rank.RankTree;

/** Gives each element of a collection a key in its {@link RankTree}, and so a rank. */
public interface RankOrder {
  /** Returns a key that is unique to {@code name}. A value in chunks is passed as an empty one. */
  byte[] createRankKey(byte[] name, byte[] value);

  /**
   * Returns the key that an element has or would get in {@code collection}. Unlike {@link
   * #createRankKey}, it takes any name that the type does.
   */
  default byte[] findRankKey(CollectionReader collection, byte[] name, byte[] value) {
    return createRankKey(name, value);
  }

  /** Returns whether the key of an element depends only on its name. */
  default boolean ignoresValues() {
    return false;
  }

  /** Returns the stored name of the element with {@code rankKey}. */
  byte[] extractName(byte[] rankKey);
}
