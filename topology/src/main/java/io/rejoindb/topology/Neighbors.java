package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import java.util.stream.IntStream;

/** Decides which replicas a member dials. Its links also carry its group's watermarks. */
final class Neighbors {
  static final int LINKS_PER_MEMBER = Observers.MAX_GROUP_COUNT;

  /** A data seat of a group, whichever member holds it. */
  record Position(GroupId group, int seatIndex) {}

  private Neighbors() {}

  /**
   * Returns a seat in each of the {@link Observers}, or seats of {@code group} if it has none. The
   * members of a group dial different seats, so any majority of them reaches a write quorum. Random
   * offsets connect the seats of different indexes.
   */
  static List<Position> chooseForMember(ClusterLayout layout, GroupId group, MemberName member) {
    List<GroupId> observerGroups = Observers.choose(layout, group).groups();
    List<GroupId> groups = observerGroups.isEmpty() ? List.of(group) : observerGroups;
    int ownIndex = layout.getMembers(group).indexOf(member);
    int baseIndex =
        ownIndex >= 0 ? ownIndex : Math.floorMod(member.value().hashCode(), layout.groupSize());
    int[] offsets =
        Observers.createRandom(group).ints(groups.size(), 0, layout.groupSize()).toArray();
    return IntStream.range(0, LINKS_PER_MEMBER)
        .mapToObj(linkIndex -> {
          int groupIndex = linkIndex % groups.size();
          int seatIndex = baseIndex + offsets[groupIndex] + linkIndex / groups.size();
          return new Position(groups.get(groupIndex), seatIndex % layout.groupSize());
        })
        .toList();
  }
}
