package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups whose members keep one group's watermarks. The choice depends only on the layout: a
 * coordinator on a restored volume must find them again.
 *
 * <p>Observers are whole groups, because the placement rules keep a majority of each group outside
 * any one zone. journal/observer-rounds.md shows that a read quorum intersects the write quorums of
 * earlier and later layouts.
 *
 * @param groups empty in a cluster of one group
 * @param seniorGroups those of {@code groups} that have been observers for longest. The others may
 *     lack what was synced before they were chosen.
 * @param firstDrawIdLimit every layout that has the observed group has the ids below this limit
 */
record Observers(
    List<GroupId> groups, List<GroupId> seniorGroups, int firstDrawIdLimit, int groupSize) {
  static final int MAX_GROUP_COUNT = 3;
  private static final int MAJORITY_GROUP_COUNT = MAX_GROUP_COUNT / 2 + 1;

  /**
   * Draws pseudo-random groups: a random graph has a logarithmic diameter, unlike a ring with fixed
   * offsets. A group draws among those that existed at its creation. Later groups only make up for
   * too few or removed ones, so that it never loses an observer that still exists.
   */
  static Observers choose(ClusterLayout layout, GroupId group) {
    List<Integer> idLimits =
        layout.getBatches().stream()
            .map(batch -> batch.idLimit())
            .filter(idLimit -> idLimit > Math.max(1, group.value()))
            .toList();
    List<GroupId> groups =
        idLimits.stream()
            .flatMap(idLimit -> drawOtherGroups(group, idLimit))
            .filter(layout::hasGroup)
            .distinct()
            .limit(MAX_GROUP_COUNT)
            .toList();
    List<GroupId> initialGroups =
        idLimits.stream()
            .limit(1)
            .flatMap(idLimit -> drawOtherGroups(group, idLimit).limit(MAX_GROUP_COUNT))
            .filter(groups::contains)
            .toList();
    return new Observers(
        groups,
        initialGroups.isEmpty() ? groups.stream().limit(1).toList() : initialGroups,
        idLimits.isEmpty() ? 0 : idLimits.getFirst(),
        layout.groupSize());
  }

  /** Returns a random sequence that is the same in every process. */
  static Random createRandom(GroupId group) {
    // The algorithm of Random is fixed by its specification, so every JDK agrees.
    return new Random(group.value() * 0x9E3779B97F4A7C15L);
  }

  private static Stream<GroupId> drawOtherGroups(GroupId group, int idLimit) {
    Random random = createRandom(group);
    return IntStream.generate(() -> random.nextInt(idLimit - 1))
        .distinct()
        .limit(idLimit - 1)
        .mapToObj(offset -> new GroupId((group.value() + 1 + offset) % idLimit));
  }

  /**
   * Returns the observers that count in quorums. An added group may not have been started yet, so
   * it counts only once {@code isCreated} accepts it, or if it is a senior group.
   */
  Observers retainCreated(Predicate<GroupId> isCreated) {
    return new Observers(
        groups.stream().filter(isCreated.or(seniorGroups::contains)).toList(),
        seniorGroups,
        firstDrawIdLimit,
        groupSize);
  }

  List<Neighbors.Position> listSeats() {
    return groups.stream()
        .flatMap(group ->
            IntStream.range(0, groupSize).mapToObj(index -> new Neighbors.Position(group, index)))
        .toList();
  }

  /** Returns whether {@code countAnswers} covers a majority of all seats. */
  boolean hasSeatMajority(ToIntFunction<GroupId> countAnswers) {
    return groups.isEmpty()
        || 2 * groups.stream().mapToInt(countAnswers).sum() > groups.size() * groupSize;
  }

  /**
   * Returns whether the groups of which a majority has answered include one of each write quorum.
   *
   * @param followsLoggedRemovals whether every leader replaces a removed observer as soon as its
   *     log has the removal, whatever its layout says
   */
  boolean isReadQuorum(ToIntFunction<GroupId> countAnswers, boolean followsLoggedRemovals) {
    List<GroupId> answered = listMajorityGroups(countAnswers);
    if (hasThreeSeniorGroups()) {
      return answered.size() >= MAJORITY_GROUP_COUNT;
    }
    return groups.isEmpty()
        || answered.stream().anyMatch(seniorGroups::contains)
        || (followsLoggedRemovals
            && answered.size() >= MAJORITY_GROUP_COUNT
            && answered.stream().anyMatch(group -> group.value() < firstDrawIdLimit));
  }

  /**
   * Returns whether a majority of each group has answered.
   *
   * @param mayOmitGroup whether two of three senior groups suffice
   */
  boolean isWriteQuorum(ToIntFunction<GroupId> countAnswers, boolean mayOmitGroup) {
    return listMajorityGroups(countAnswers).size()
        >= (mayOmitGroup && hasThreeSeniorGroups() ? MAJORITY_GROUP_COUNT : groups.size());
  }

  private boolean hasThreeSeniorGroups() {
    return seniorGroups.size() == MAX_GROUP_COUNT;
  }

  private List<GroupId> listMajorityGroups(ToIntFunction<GroupId> countAnswers) {
    return groups.stream().filter(group -> 2 * countAnswers.applyAsInt(group) > groupSize).toList();
  }
}
