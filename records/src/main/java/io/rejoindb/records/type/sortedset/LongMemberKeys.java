package io.rejoindb.records.type.sortedset;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.list.ListPosition;
import io.rejoindb.records.type.rank.RankTree;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Finds the rank key of a member that is one of the {@link LongNames}.
 *
 * <pre>
 * score(8) prefix(16384) position 0x00 digest(32)
 * </pre>
 *
 * Members with the same score and prefix are <i>ties</i>. Their {@link ListPosition}s put them in
 * the order of their whole content.
 */
final class LongMemberKeys {
  private static final int POSITION_OFFSET = Long.BYTES + LongNames.PREFIX_BYTES;

  private final CollectionReader sortedSet;
  private final RankTree ranks;
  private final byte[] member;
  private final byte[] storedName;
  private final byte[] scoreAndPrefix;
  private final long firstTieRank;
  private final long endTieRank;

  LongMemberKeys(CollectionReader sortedSet, double score, byte[] member) {
    this.sortedSet = sortedSet;
    this.member = member;
    ranks = sortedSet.getRanks();
    storedName = LongNames.toStoredName(member);
    scoreAndPrefix = ScoreOrder.createKey(score, Arrays.copyOf(member, LongNames.PREFIX_BYTES));
    byte[] bound = Arrays.copyOf(scoreAndPrefix, POSITION_OFFSET + 1);
    firstTieRank = ranks.countKeysBelow(bound);
    // A position is ASCII.
    bound[POSITION_OFFSET] = (byte) 0x80;
    endTieRank = ranks.countKeysBelow(bound);
  }

  static boolean isLongKey(byte[] rankKey) {
    return rankKey.length > POSITION_OFFSET;
  }

  static byte[] extractStoredName(byte[] rankKey) {
    return ByteBuffer.allocate(LongNames.PREFIX_BYTES + LongNames.DIGEST_BYTES)
        .put(rankKey, Long.BYTES, LongNames.PREFIX_BYTES)
        .put(rankKey, rankKey.length - LongNames.DIGEST_BYTES, LongNames.DIGEST_BYTES)
        .array();
  }

  /** Returns the rank that the member has or would get. Its own row may be missing. */
  long findRank() {
    long low = firstTieRank;
    for (long high = endTieRank; low < high; ) {
      long middle = (low + high) >>> 1;
      if (isMemberAt(middle)) {
        return middle;
      }
      if (Arrays.compareUnsigned(sortedSet.getNameAt(middle), member) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the key that the member has or would get. */
  byte[] findKey() {
    long rank = findRank();
    if (rank < endTieRank && isMemberAt(rank)) {
      return ranks.getKey(rank);
    }
    byte[] position =
        ListPosition.findBetween(
            rank > firstTieRank ? getPosition(rank - 1) : null,
            rank < endTieRank ? getPosition(rank) : null);
    if (position == null) {
      throw CommandException.ofRequestLimit(
          "ERR too many members with this score and the same first %d bytes were each inserted between the previous two"
              .formatted(LongNames.PREFIX_BYTES));
    }
    return ByteBuffer.allocate(POSITION_OFFSET + position.length + 1 + LongNames.DIGEST_BYTES)
        .put(scoreAndPrefix)
        .put(position)
        .put((byte) 0)
        .put(storedName, LongNames.PREFIX_BYTES, LongNames.DIGEST_BYTES)
        .array();
  }

  private boolean isMemberAt(long rank) {
    return Arrays.equals(extractStoredName(ranks.getKey(rank)), storedName);
  }

  private byte[] getPosition(long rank) {
    byte[] key = ranks.getKey(rank);
    return Arrays.copyOfRange(key, POSITION_OFFSET, key.length - 1 - LongNames.DIGEST_BYTES);
  }
}
