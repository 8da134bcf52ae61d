package io.rejoindb.records.type.sortedset;

import io.rejoindb.records.row.BigEndian;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankOrder;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Orders by score, and then by member. A key is 8 bytes that sort as the score, and the member; but
 * see {@link LongMemberKeys}.
 */
final class ScoreOrder implements RankOrder {
  static final ScoreOrder INSTANCE = new ScoreOrder();

  private ScoreOrder() {}

  @Override
  public byte[] createRankKey(byte[] name, byte[] value) {
    return createKey(Scores.decodeScore(value), name);
  }

  @Override
  public byte[] extractName(byte[] rankKey) {
    return LongMemberKeys.isLongKey(rankKey)
        ? LongMemberKeys.extractStoredName(rankKey)
        : Arrays.copyOfRange(rankKey, Long.BYTES, rankKey.length);
  }

  @Override
  public byte[] findRankKey(CollectionReader sortedSet, byte[] name, byte[] value) {
    return LongNames.isLong(name)
        ? new LongMemberKeys(sortedSet, Scores.decodeScore(value), name).findKey()
        : createRankKey(name, value);
  }

  /** Returns the rank that {@code member} has or would get with {@code score}. */
  static long countMembersBelow(CollectionReader sortedSet, double score, byte[] member) {
    return LongNames.isLong(member)
        ? new LongMemberKeys(sortedSet, score, member).findRank()
        : sortedSet.getRanks().countKeysBelow(createKey(score, member));
  }

  static byte[] createKey(double score, byte[] member) {
    return ByteBuffer.allocate(Long.BYTES + member.length)
        .putLong(toSortable(score))
        .put(member)
        .array();
  }

  /** Returns a key between the members with up to {@code score}, and those with a higher one. */
  static byte[] createKeyAbove(double score) {
    return ByteBuffer.allocate(Long.BYTES).putLong(toSortable(score) + 1).array();
  }

  static double extractScore(byte[] rankKey) {
    long sortable = BigEndian.getLong(rankKey, 0);
    return Double.longBitsToDouble(sortable < 0 ? sortable ^ Long.MIN_VALUE : ~sortable);
  }

  private static long toSortable(double score) {
    long bits = Double.doubleToLongBits(score);
    return bits < 0 ? ~bits : bits ^ Long.MIN_VALUE;
  }
}
