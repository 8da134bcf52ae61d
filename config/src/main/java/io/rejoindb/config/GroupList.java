package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The groups of a cluster: those with an id below {@code idLimit}, except the removed ones. */
public record GroupList(int idLimit, List<GroupId> removedGroups) {
  public static final GroupList EMPTY = new GroupList(0, List.of());

  public GroupList {
    if (idLimit < 0 || idLimit > ClusterLayout.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "idLimit must be from 0 to %d, but is %d".formatted(ClusterLayout.SLOT_COUNT, idLimit));
    }
    removedGroups =
        removedGroups.stream()
            .filter(group -> group.value() < idLimit)
            .distinct()
            .sorted()
            .toList();
  }

  public static GroupList ofLayout(ClusterLayout layout) {
    return new GroupList(layout.getGroupIdLimit(), List.copyOf(layout.changes().removedGroups()));
  }

  public boolean contains(GroupId group) {
    return group.value() < idLimit && !removedGroups.contains(group);
  }

  public List<GroupId> listGroups() {
    return IntStream.range(0, idLimit).mapToObj(GroupId::new).filter(this::contains).toList();
  }

  /**
   * Returns this list, followed by what {@code other} says about the ids from {@code idLimit} on.
   */
  public GroupList appendGroups(GroupList other) {
    return new GroupList(
        Math.max(idLimit, other.idLimit),
        Stream.concat(
                removedGroups.stream(),
                other.removedGroups.stream().filter(group -> group.value() >= idLimit))
            .toList());
  }

  public GroupList withoutGroups(List<GroupId> groups) {
    return new GroupList(idLimit, Stream.concat(removedGroups.stream(), groups.stream()).toList());
  }
}
