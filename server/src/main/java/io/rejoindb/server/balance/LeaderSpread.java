package io.rejoindb.server.balance;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.topology.GroupView;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The leaders per machine in a set of views. A machine is the host of an advertised address. */
final class LeaderSpread {
  /** Moves leaders from machines above {@code sourceLimit} to ones below {@code targetLimit}. */
  private record Pass(int sourceLimit, int targetLimit) {}

  private final ClusterLayout layout;
  private final List<GroupView> views;
  private final Map<String, Integer> leaderCounts = new HashMap<>();

  LeaderSpread(ClusterLayout layout, List<GroupView> views) {
    this.layout = layout;
    this.views = views.stream().filter(view -> !layout.isRemoved(view.group())).toList();
    this.views.forEach(view -> leaderCounts.merge(getHost(view.leader()), 1, Integer::sum));
  }

  /** Returns the number of leaders on the machine of {@code address}. */
  int countLeadersAt(Address address) {
    return leaderCounts.getOrDefault(address.host(), 0);
  }

  int getGroupCount() {
    return Math.max(layout.groupCount(), views.size());
  }

  /**
   * Counts the groups whose leader in {@code later} is on a machine that balancing would not
   * choose.
   */
  int countForcedChanges(LeaderSpread later) {
    Map<GroupId, MemberAddress> leaders = new HashMap<>();
    views.forEach(view -> leaders.put(view.group(), view.leader()));
    int changeCount = 0;
    for (GroupView view : later.views) {
      MemberAddress former = leaders.get(view.group());
      if (former != null && !former.equals(view.leader()) && !isImprovedBy(former, view.leader())) {
        changeCount++;
      }
    }
    return changeCount;
  }

  /** Returns whether moving a leader from {@code source} to {@code target} evens the counts. */
  boolean isImprovedBy(MemberAddress source, MemberAddress target) {
    return countLeadersAt(source.address()) - countLeadersAt(target.address()) >= 2;
  }

  /**
   * Returns the move of {@code ownGroup} in a plan that brings machines to the mean, rounded up or
   * down, and moves no group twice.
   *
   * <p>The plan is first-fit in a fixed order, so carrying out some of its moves hardly changes the
   * others. Leaders therefore agree on it even if gossip is late.
   *
   * @param candidates the members of {@code ownGroup} that can lead. In other groups all are
   *     assumed to.
   */
  Optional<MemberAddress> findPlannedTarget(GroupId ownGroup, List<MemberAddress> candidates) {
    Map<String, Integer> plannedCounts = new HashMap<>(leaderCounts);
    for (GroupView view : views) {
      view.members().forEach(member -> plannedCounts.putIfAbsent(getHost(member), 0));
    }
    int floor = getGroupCount() / plannedCounts.size();
    int ceiling = Math.ceilDiv(getGroupCount(), plannedCounts.size());
    Set<GroupId> movedGroups = new HashSet<>();
    for (Pass pass :
        List.of(new Pass(ceiling, floor), new Pass(ceiling, ceiling), new Pass(floor, floor))) {
      // Lowest rank first: that member also tends to win the next election or recovery.
      for (int rank = 0; rank < layout.groupSize(); rank++) {
        for (GroupView view : views) {
          String source = getHost(view.leader());
          if (plannedCounts.getOrDefault(source, 0) <= pass.sourceLimit()
              || rank >= view.members().size()
              || movedGroups.contains(view.group())) {
            continue;
          }
          MemberAddress target =
              view.members().get(view.group().getSeatIndex(rank, view.members().size()));
          if (plannedCounts.getOrDefault(getHost(target), 0) >= pass.targetLimit()) {
            continue;
          }
          if (!view.group().equals(ownGroup)) {
            movedGroups.add(view.group());
            plannedCounts.merge(source, -1, Integer::sum);
            plannedCounts.merge(getHost(target), 1, Integer::sum);
          } else if (candidates.contains(target)) {
            return Optional.of(target);
          }
        }
      }
    }
    return Optional.empty();
  }

  private static String getHost(MemberAddress member) {
    return member.address().host();
  }
}
