package io.rejoindb.topology;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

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
   *
   * <p>A group draws among those that existed at its creation. Later groups only make up for too
   * few or removed ones, so that it never loses a neighbor that still exists.
   */
  static List<Position> chooseForGroup(ClusterLayout layout, GroupId group) {
    return layout.getBatches().stream()
        .filter(batch -> batch.idLimit() > group.value())
        .flatMap(batch -> drawPositions(group, batch.idLimit(), layout.groupSize()))
        .filter(position ->
            position.group().equals(group)
                ? layout.groupCount() == 1
                : layout.hasGroup(position.group()))
        .distinct()
        .limit((long) LINKS_PER_MEMBER * layout.groupSize())
        .toList();
  }

  private static Stream<Position> drawPositions(GroupId group, int groupCount, int groupSize) {
    int candidateCount = Math.max(1, groupCount - 1) * groupSize;
    // The algorithm of Random is fixed by its specification, so every JDK agrees.
    Random random = new Random(group.value() * 0x9E3779B97F4A7C15L);
    return IntStream.generate(() -> random.nextInt(candidateCount))
        .distinct()
        .limit(candidateCount)
        .mapToObj(index ->
            new Position(
                new GroupId((group.value() + 1 + index / groupSize) % groupCount),
                index % groupSize));
  }

  /** Returns the share of {@link #chooseForGroup} that {@code member} dials. */
  static List<Position> chooseForMember(ClusterLayout layout, GroupId group, MemberName member) {
    List<Position> positions = chooseForGroup(layout, group);
    int seatIndex = layout.getMembers(group).indexOf(member);
    int shareIndex =
        seatIndex >= 0 ? seatIndex : Math.floorMod(member.value().hashCode(), layout.groupSize());
    List<Position> share = new ArrayList<>();
    for (int i = 0; i < LINKS_PER_MEMBER && !positions.isEmpty(); i++) {
      share.add(positions.get((shareIndex * LINKS_PER_MEMBER + i) % positions.size()));
    }
    return share;
  }
}
