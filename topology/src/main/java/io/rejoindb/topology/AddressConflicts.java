package io.rejoindb.topology;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The addresses that several groups list, because one has reused that of another's stopped member.
 * A library knows a node only by its address, and would omit one of those groups from a scan.
 */
public final class AddressConflicts {
  /** No process listens on it. Some libraries replace port 0 by their default. */
  private static final int UNREACHABLE_PORT = 1;

  private final Topology topology;
  private final Set<Address> sharedAddresses = new HashSet<>();

  /** Finds the conflicts in the current state of {@code topology}. */
  AddressConflicts(Topology topology) {
    this.topology = topology;
    Map<Address, GroupId> groupsByAddress = new HashMap<>();
    for (GroupId group : topology.listGroups()) {
      for (MemberAddress member : topology.getMembers(group)) {
        if (!groupsByAddress.computeIfAbsent(member.address(), _ -> group).equals(group)) {
          sharedAddresses.add(member.address());
        }
      }
    }
  }

  /**
   * Returns {@link Topology#getMembers} without those whose address may be another group's. Such a
   * leader stays, with an unreachable address, so that a command for all groups fails.
   */
  public List<MemberAddress> filterMembers(List<MemberAddress> members) {
    List<MemberAddress> filtered = new ArrayList<>();
    for (MemberAddress member : members) {
      if (!isInDoubt(member) || topology.isVerified(member)) {
        filtered.add(member);
      } else if (filtered.isEmpty()) {
        Address unreachable = new Address(member.address().host(), UNREACHABLE_PORT);
        filtered.add(new MemberAddress(member.name(), unreachable));
      }
    }
    return filtered;
  }

  /** Returns the last known leaders whose address is shared. */
  List<MemberAddress> listLeadersInDoubt() {
    return sharedAddresses.isEmpty()
        ? List.of()
        : topology.listGroups().stream()
            .flatMap(group -> topology.getMembers(group).stream().limit(1))
            .filter(this::isInDoubt)
            .toList();
  }

  private boolean isInDoubt(MemberAddress member) {
    return sharedAddresses.contains(member.address()) && !member.equals(topology.getSelf());
  }
}
