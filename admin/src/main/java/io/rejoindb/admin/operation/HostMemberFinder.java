package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Finds the members that have an address on one machine. */
public final class HostMemberFinder {
  private HostMemberFinder() {}

  /**
   * Returns the members with an address that {@code isOnHost} accepts, from a status round in which
   * every group has a leader elsewhere. Other members and the address file can have outdated names
   * and addresses.
   *
   * @param leaderMover gets the possible host members of a round in which one of them may lead
   */
  public static Set<MemberName> findHostMembers(
      AdminClient client,
      Predicate<Address> isOnHost,
      Poller poller,
      Consumer<Set<MemberName>> leaderMover) {
    for (int roundIndex = 0; ; roundIndex++) {
      Set<MemberName> names = new HashSet<>();
      List<GroupId> leaderlessGroups = new ArrayList<>();
      boolean mayHostMemberLead = false;
      for (GroupView view : client.observeGroups(client.getConfig().getLayout().getGroups())) {
        List<MemberName> hostMembers = listHostMembers(view, isOnHost);
        names.addAll(hostMembers);
        var leader = view.findLeader();
        if (leader.isEmpty()) {
          leaderlessGroups.add(view.group());
        }
        mayHostMemberLead |=
            leader.isEmpty() ? !hostMembers.isEmpty() : hostMembers.contains(leader.get().name());
      }
      if (mayHostMemberLead) {
        leaderMover.accept(names);
      } else if (leaderlessGroups.isEmpty()) {
        return names;
      }
      if (roundIndex > 0) {
        poller.waitFor(
            leaderlessGroups.isEmpty()
                ? "the leaders to leave the machine"
                : "a leader of group " + leaderlessGroups.getFirst() + " to name its members");
      }
    }
  }

  private static List<MemberName> listHostMembers(GroupView view, Predicate<Address> isOnHost) {
    return GroupAnalysis.analyze(view).members().stream()
        .filter(member -> member.listAddresses().stream().anyMatch(isOnHost))
        .map(MemberStatus::name)
        .toList();
  }
}
