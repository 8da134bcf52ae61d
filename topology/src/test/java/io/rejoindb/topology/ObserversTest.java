package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObserversTest {
  private static final GroupId GROUP = new GroupId(0);

  @Test
  void aSingleGroupHasNoObserversToWaitFor() {
    Observers observers = Observers.choose(createLayout(1, 5), GROUP);

    assertThat(observers.isReadQuorum(_ -> 0, false)).isTrue();
    assertThat(observers.isWriteQuorum(_ -> 0, false)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 400})
  void aMajorityOfEachGroupIsAQuorumSoThatNoZoneOrProcessBlocks(int groupCount) {
    for (int groupSize : List.of(3, 5, 7)) {
      Observers observers = Observers.choose(createLayout(groupCount, groupSize), GROUP);

      assertThat(observers.isReadQuorum(_ -> groupSize / 2 + 1, false)).isTrue();
      assertThat(observers.isWriteQuorum(_ -> groupSize / 2 + 1, false)).isTrue();
      assertThat(observers.isReadQuorum(_ -> groupSize / 2, true)).isFalse();
    }
  }

  @Test
  void aLostObserverGroupBlocksOnlyASyncThatMayOmitNone() {
    Observers observers = Observers.choose(createLayout(400, 5), GROUP);

    for (GroupId lost : observers.groups()) {
      ToIntFunction<GroupId> countAnswers = group -> group.equals(lost) ? 0 : 5;
      assertThat(observers.isReadQuorum(countAnswers, false)).isTrue();
      assertThat(observers.isWriteQuorum(countAnswers, false)).isFalse();
      assertThat(observers.isWriteQuorum(countAnswers, true)).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 40})
  void keepsEveryRemainingObserverWhenGroupsAreAddedAndRemoved(int groupCount) {
    ClusterLayout initial = createLayout(groupCount, 5);
    List<GroupId> groups = Observers.choose(initial, GROUP).groups();
    ClusterLayout grown = initial.withAddedGroups(7);

    assertThat(Observers.choose(grown, GROUP).groups()).hasSize(3).containsAll(groups);
    assertThat(Observers.choose(grown.withoutGroup(groups.getFirst()), GROUP).groups())
        .hasSize(3)
        .doesNotContain(groups.getFirst(), GROUP)
        .containsAll(groups.subList(1, groups.size()));
  }

  /** A write quorum has a majority of each group, so a shared group with a majority suffices. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 40})
  void everyReadQuorumIntersectsTheWriteQuorumsOfEarlierLayouts(int groupCount) {
    ClusterLayout initial = createLayout(groupCount, 5);
    List<GroupId> written = Observers.choose(initial, GROUP).groups();
    ClusterLayout grown = initial.withAddedGroups(7);
    List<ClusterLayout> layouts = new ArrayList<>(List.of(initial, grown));
    for (GroupId removed : written.subList(1, written.size())) {
      layouts.add(layouts.getLast().withoutGroup(removed));
    }

    for (ClusterLayout layout : layouts) {
      assertThat(
              Observers.choose(layout, GROUP)
                  .isReadQuorum(group -> written.contains(group) ? 2 : 5, false))
          .isFalse();
    }
  }

  /**
   * Covers every sequence of up to three additions and removals. After a removal, the sync of its
   * ballot stands for all earlier ones.
   */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6})
  void readQuorumsIntersectWriteQuorumsAfterAnyChanges(int groupCount) {
    checkQuorums(List.of(createLayout(groupCount, 3)));
  }

  private static void checkQuorums(List<ClusterLayout> layouts) {
    ClusterLayout last = layouts.getLast();
    Observers current = Observers.choose(last, GROUP);
    for (ClusterLayout layout : layouts) {
      Observers other = Observers.choose(layout, GROUP);
      boolean hasRemoval = !last.changes().removedGroups().equals(layout.changes().removedGroups());
      for (Set<GroupId> read : listQuorums(other, answers -> other.isReadQuorum(answers, true))) {
        // A quorum with a group that is removed and stopped does not occur.
        if (read.stream().allMatch(last::hasGroup)) {
          assertThat(listQuorums(current, answers -> current.isWriteQuorum(answers, true)))
              .as("%s read under %s, written under %s", read, layout, last)
              .noneMatch(written -> Collections.disjoint(read, written));
        }
      }
      if (!hasRemoval) {
        for (Set<GroupId> read :
            listQuorums(current, answers -> current.isReadQuorum(answers, true))) {
          assertThat(listQuorums(other, answers -> other.isWriteQuorum(answers, true)))
              .as("%s read under %s, written under %s", read, last, layout)
              .noneMatch(written -> Collections.disjoint(read, written));
        }
      }
    }
    if (layouts.size() <= 3) {
      Stream.concat(
              Stream.of(last.withAddedGroups(1), last.withAddedGroups(3)),
              current.groups().stream().filter(_ -> last.groupCount() > 2).map(last::withoutGroup))
          .forEach(next -> checkQuorums(Stream.concat(layouts.stream(), Stream.of(next)).toList()));
    }
  }

  private static List<Set<GroupId>> listQuorums(
      Observers observers, Predicate<ToIntFunction<GroupId>> isQuorum) {
    List<GroupId> groups = observers.groups();
    return IntStream.range(0, 1 << groups.size())
        .mapToObj(bits ->
            groups.stream()
                .filter(group -> (bits >> groups.indexOf(group)) % 2 == 1)
                .collect(Collectors.toSet()))
        .filter(answered -> isQuorum.test(group -> answered.contains(group) ? 2 : 1))
        .toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 7})
  void linksConnectAllReplicasAndReachEveryObserver(int groupSize) {
    for (int groupCount = 2; groupCount <= 100; groupCount++) {
      ClusterLayout layout = createLayout(groupCount, groupSize);
      Map<Neighbors.Position, Set<Neighbors.Position>> links = new HashMap<>();
      for (int id = 0; id < groupCount; id++) {
        GroupId group = new GroupId(id);
        Set<Neighbors.Position> dialed = new HashSet<>();
        for (int index = 0; index < groupSize; index++) {
          var self = new Neighbors.Position(group, index);
          for (var neighbor :
              Neighbors.chooseForMember(layout, group, layout.getMemberName(group, index))) {
            dialed.add(neighbor);
            links.computeIfAbsent(self, _ -> new HashSet<>()).add(neighbor);
            links.computeIfAbsent(neighbor, _ -> new HashSet<>()).add(self);
          }
        }
        assertThat(dialed).isEqualTo(Set.copyOf(Observers.choose(layout, group).listSeats()));
      }
      assertThat(countReachable(links)).isEqualTo(groupCount * groupSize);
    }
  }

  private static int countReachable(Map<Neighbors.Position, Set<Neighbors.Position>> links) {
    Set<Neighbors.Position> reached = new HashSet<>();
    Deque<Neighbors.Position> queue = new ArrayDeque<>(List.of(new Neighbors.Position(GROUP, 0)));
    while (!queue.isEmpty()) {
      links.get(queue.remove()).stream().filter(reached::add).forEach(queue::add);
    }
    return reached.size();
  }

  private static ClusterLayout createLayout(int groupCount, int groupSize) {
    return new ClusterLayout("orders", groupCount, groupSize, 0);
  }
}
