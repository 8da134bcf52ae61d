package io.rejoindb.server.network;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Seat;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Supplier;

/** Combines the configured addresses, those in memberships and those learned from peers. */
final class AddressSources {
  static final int MAX_LEARNED_ADDRESS_COUNT = 4;

  private final Supplier<ClusterLayout> layoutSupplier;
  private final MemberDirectory configuredAddresses;
  private final Map<MemberName, SequencedSet<Address>> learnedAddresses = new HashMap<>();

  AddressSources(Supplier<ClusterLayout> layoutSupplier, MemberDirectory configuredAddresses) {
    this.layoutSupplier = layoutSupplier;
    this.configuredAddresses = configuredAddresses;
  }

  /** Adds a learned address, in place of the member's oldest one if there are too many. */
  void learnAddress(MemberAddress member) {
    SequencedSet<Address> addresses =
        learnedAddresses.computeIfAbsent(member.name(), _ -> new LinkedHashSet<>());
    addresses.addLast(member.address());
    if (addresses.size() > MAX_LEARNED_ADDRESS_COUNT) {
      addresses.removeFirst();
    }
  }

  /** Removes a learned address, and returns whether it was one. */
  boolean forgetAddress(MemberAddress member) {
    Set<Address> addresses = learnedAddresses.get(member.name());
    return addresses != null && addresses.remove(member.address());
  }

  /**
   * Returns every address of every member of the endpoints' groups. That includes this process's
   * own name, at whose earlier address a predecessor may still run. Without a membership, any name
   * of the group may be a member's.
   */
  Set<MemberAddress> collectAddresses(Collection<CoreEndpoint> endpoints) {
    ClusterLayout layout = layoutSupplier.get();
    Set<MemberName> names = new HashSet<>();
    Set<MemberAddress> result = new HashSet<>();
    for (CoreEndpoint endpoint : endpoints) {
      Membership membership = endpoint.getMembership();
      if (membership == null) {
        GroupId group = endpoint.getCore().group();
        names.addAll(layout.getMembers(group));
        if (group.value() < layout.getGroupIdLimit()) {
          names.addAll(layout.getWitnesses(group));
        }
        names.addAll(configuredAddresses.listReplacementNames(group));
        learnedAddresses.keySet().stream()
            .filter(name -> layout.parseGroup(name).equals(Optional.of(group)))
            .forEach(names::add);
        continue;
      }
      for (Seat seat : membership.seats()) {
        names.add(seat.name());
        if (seat.address() != null) {
          result.add(new MemberAddress(seat.name(), seat.address()));
        }
      }
    }
    learnedAddresses.keySet().retainAll(names);
    for (MemberName name : names) {
      configuredAddresses
          .findAddress(name)
          .ifPresent(found -> result.add(new MemberAddress(name, found)));
    }
    learnedAddresses.forEach((name, addresses) ->
        addresses.forEach(found -> result.add(new MemberAddress(name, found))));
    return result;
  }
}
