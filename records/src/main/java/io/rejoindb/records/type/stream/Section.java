package io.rejoindb.records.type.stream;

import io.rejoindb.records.type.collection.CollectionReader;
import io.rejoindb.records.type.collection.RankRange;
import java.util.ArrayList;
import java.util.List;

/** The elements of a stream whose rank keys start with {@code prefix}. Their ranks are adjacent. */
record Section(CollectionReader elements, String prefix) {
  RankRange findRanks() {
    int lastIndex = prefix.length() - 1;
    return RankRange.between(
        countKeysBelow(prefix),
        countKeysBelow(prefix.substring(0, lastIndex) + (char) (prefix.charAt(lastIndex) + 1)));
  }

  /** Returns the ranks of {@code ids}, in a section whose keys end with sortable ids. */
  RankRange findRanks(IdRange ids) {
    return RankRange.between(
        countKeysBelow(prefix + ids.first().formatSortable()),
        countKeysBelow(prefix + ids.last().formatSortable() + '\0'));
  }

  long countElements() {
    return findRanks().count();
  }

  StreamId getId(long rank) {
    return StreamId.parseSortable(getSuffix(rank));
  }

  /** Returns the ids with {@code ranks}, and counts their memory. */
  List<StreamId> listIds(RankRange ranks) {
    return listSuffixes(ranks).stream().map(StreamId::parseSortable).toList();
  }

  /** Returns what follows the prefix in each key, and counts its memory. */
  List<String> listSuffixes() {
    return listSuffixes(findRanks());
  }

  private List<String> listSuffixes(RankRange ranks) {
    List<String> suffixes = new ArrayList<>();
    for (long index = 0; index < ranks.count(); index++) {
      suffixes.add(getSuffix(ranks.getRank(index)));
      elements.countHeldBytes(suffixes.getLast().length());
    }
    return suffixes;
  }

  private String getSuffix(long rank) {
    return StreamSchema.toText(elements.getRanks().getKey(rank)).substring(prefix.length());
  }

  private long countKeysBelow(String key) {
    return elements.getRanks().countKeysBelow(StreamSchema.toBytes(key));
  }
}
