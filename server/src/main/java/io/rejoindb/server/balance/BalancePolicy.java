package io.rejoindb.server.balance;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.gossip.MemberAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether one leader moves. A machine is the host of an advertised address. */
final class BalancePolicy {
  private BalancePolicy() {}

  /**
   * Returns the candidate on the machine with the fewest leaders, if that machine has at least two
   * fewer than {@code self}'s. Each such move lowers the sum of the squared counts, so moves end.
   *
   * @param leaders the leader of each group, including {@code self}
   */
  static Optional<MemberName> chooseTarget(
      MemberAddress self, List<MemberAddress> candidates, List<MemberAddress> leaders) {
    Map<String, Integer> leaderCounts = new HashMap<>();
    leaders.forEach(leader -> leaderCounts.merge(leader.address().host(), 1, Integer::sum));
    int ownCount = countLeaders(leaderCounts, self);
    return candidates.stream()
        .min(Comparator.comparingInt(candidate -> countLeaders(leaderCounts, candidate)))
        .filter(candidate -> ownCount - countLeaders(leaderCounts, candidate) >= 2)
        .map(MemberAddress::name);
  }

  private static int countLeaders(Map<String, Integer> leaderCounts, MemberAddress member) {
    return leaderCounts.getOrDefault(member.address().host(), 0);
  }
}
