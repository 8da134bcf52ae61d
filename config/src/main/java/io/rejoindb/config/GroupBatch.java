package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Groups that were created together, by {@code init} or one {@code add-groups}. Each batch has its
 * own witness processes, so that an addition changes nothing for a running process.
 *
 * @param idLimit one above the id of the last group
 */
public record GroupBatch(int firstId, int idLimit, int firstWitnessIndex) {
  public boolean contains(GroupId group) {
    return firstId <= group.value() && group.value() < idLimit;
  }

  public int getGroupCount() {
    return idLimit - firstId;
  }

  /** Returns the groups, including those that were removed later. */
  public List<GroupId> getGroups() {
    return IntStream.range(firstId, idLimit).mapToObj(GroupId::new).toList();
  }

  int getWitnessIndex(GroupId group, int seatIndex) {
    int shardCount = getWitnessShardCount();
    int shardIndex = (group.value() - firstId) * shardCount / getGroupCount();
    return firstWitnessIndex + seatIndex * shardCount + shardIndex;
  }

  GroupBatch createNext(int groupCount, int witnessesPerGroup) {
    return new GroupBatch(
        idLimit,
        idLimit + groupCount,
        firstWitnessIndex + witnessesPerGroup * getWitnessShardCount());
  }

  private int getWitnessShardCount() {
    return Math.ceilDiv(getGroupCount(), ClusterLayout.MAX_GROUPS_PER_WITNESS);
  }

  @Override
  public String toString() {
    return firstId + "-" + (idLimit - 1);
  }
}
