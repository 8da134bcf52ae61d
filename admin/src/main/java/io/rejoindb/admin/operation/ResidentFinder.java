package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Finds the members that have an address on one machine. */
public final class ResidentFinder {
  private ResidentFinder() {}

  /**
   * Returns the members with an address that {@code isOnHost} accepts. The seats of a group without
   * a leader may predate a {@code replace-member}, so all its names in the address file count. If
   * that file lacks one of the seats, this waits for a leader or a first resident. The caller must
   * repeat the call once the residents' groups have leaders.
   */
  public static Set<MemberName> findResidents(
      AdminClient client, Predicate<Address> isOnHost, Poller poller) {
    Set<MemberName> names = new HashSet<>();
    List<GroupId> pendingGroups = new ArrayList<>(client.getConfig().getLayout().getGroups());
    while (true) {
      for (GroupView view : client.observeGroups(pendingGroups)) {
        Set<MemberName> residents = listResidents(view, isOnHost);
        names.addAll(residents);
        if (!residents.isEmpty() || view.findLeader().isPresent() || areSeatsListed(client, view)) {
          pendingGroups.remove(view.group());
        }
      }
      if (pendingGroups.isEmpty()) {
        return names;
      }
      poller.waitFor("a leader of group " + pendingGroups.getFirst() + " to name its members");
    }
  }

  private static boolean areSeatsListed(AdminClient client, GroupView view) {
    return view.getSeats().stream().allMatch(seat -> client.getGateway().isListed(seat.name()));
  }

  private static Set<MemberName> listResidents(GroupView view, Predicate<Address> isOnHost) {
    Set<MemberName> names = new HashSet<>();
    GroupAnalysis.analyze(view).members().stream()
        .filter(member -> member.listAddresses().stream().anyMatch(isOnHost))
        .forEach(member -> names.add(member.name()));
    if (view.findLeader().isEmpty()) {
      view.observations().stream()
          .filter(process -> process.address() != null && isOnHost.test(process.address()))
          .forEach(process -> names.add(process.name()));
    }
    return names;
  }
}
