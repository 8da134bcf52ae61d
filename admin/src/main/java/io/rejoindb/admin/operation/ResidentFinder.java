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
public final class ResidentFinder {
  private ResidentFinder() {}

  /**
   * Returns the members with an address that {@code isOnHost} accepts. It waits for every group's
   * leader, since other members and the address file can have outdated names and addresses.
   *
   * @param onChange gets the possible residents found so far, before any wait
   */
  public static Set<MemberName> findResidents(
      AdminClient client,
      Predicate<Address> isOnHost,
      Poller poller,
      Consumer<Set<MemberName>> onChange) {
    Set<MemberName> names = new HashSet<>();
    Set<MemberName> candidates = new HashSet<>();
    List<GroupId> pendingGroups = new ArrayList<>(client.getConfig().getLayout().getGroups());
    while (true) {
      boolean hasChanged = false;
      for (GroupView view : client.observeGroups(pendingGroups)) {
        List<MemberName> residents = listResidents(view, isOnHost);
        hasChanged |= candidates.addAll(residents);
        if (view.findLeader().isPresent()) {
          pendingGroups.remove(view.group());
          names.addAll(residents);
        }
      }
      if (hasChanged) {
        onChange.accept(Set.copyOf(candidates));
      } else if (!pendingGroups.isEmpty()) {
        poller.waitFor("a leader of group " + pendingGroups.getFirst() + " to name its members");
      }
      if (pendingGroups.isEmpty()) {
        return names;
      }
    }
  }

  private static List<MemberName> listResidents(GroupView view, Predicate<Address> isOnHost) {
    return GroupAnalysis.analyze(view).members().stream()
        .filter(member -> member.listAddresses().stream().anyMatch(isOnHost))
        .map(MemberStatus::name)
        .toList();
  }
}
