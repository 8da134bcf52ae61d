package io.rejoindb.server.gossip;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/**
 * Decides which replicas a group dials. They also keep its watermarks, so the choice depends only
 * on the layout: a coordinator on a restored volume must find them again.
 */
final class Neighbors {
  static final int LINKS_PER_MEMBER = 3;

  /** A data seat of a group, whichever member holds it. */
  record Position(GroupId group, int seatIndex) {}

  private Neighbors() {}

  /**
   * Returns distinct pseudo-random seats of other groups; of the group itself if it is the only
   * one. A random graph has a logarithmic diameter, unlike a ring with fixed offsets.
   */
  static List<Position> chooseForGroup(ClusterLayout layout, GroupId group) {
    int groupSize = layout.groupSize();
    int candidateCount = Math.max(1, layout.groupCount() - 1) * groupSize;
    // The algorithm of Random is fixed by its specification, so every JDK agrees.
    Random random = new Random(group.value() * 0x9E3779B97F4A7C15L);
    return IntStream.generate(() -> random.nextInt(candidateCount))
        .distinct()
        .limit(Math.min(candidateCount, LINKS_PER_MEMBER * groupSize))
        .mapToObj(index ->
            new Position(
                new GroupId((group.value() + 1 + index / groupSize) % layout.groupCount()),
                index % groupSize))
        .toList();
  }

  /** Returns the share of {@link #chooseForGroup} that {@code member} dials. */
  static List<Position> chooseForMember(ClusterLayout layout, GroupId group, MemberName member) {
    List<Position> positions = chooseForGroup(layout, group);
    int seatIndex = layout.getMembers(group).indexOf(member);
    int shareIndex =
        seatIndex >= 0 ? seatIndex : Math.floorMod(member.value().hashCode(), layout.groupSize());
    List<Position> share = new ArrayList<>();
    for (int i = 0; i < LINKS_PER_MEMBER; i++) {
      share.add(positions.get((shareIndex * LINKS_PER_MEMBER + i) % positions.size()));
    }
    return share;
  }
}
