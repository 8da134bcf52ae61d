package io.rejoindb.frontend.cluster;

import io.rejoindb.config.SlotMap;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies that send one client to another group. */
public final class GroupRedirects {
  private final Topology topology;
  private boolean namesGroups;

  public GroupRedirects(Topology topology) {
    this.topology = topology;
  }

  /** Returns whether the client has sent {@code CLIENT CAPA group-redirects}. */
  public boolean namesGroups() {
    return namesGroups;
  }

  public void enableGroupNames() {
    namesGroups = true;
  }

  /** Like {@link #createRedirect}, with {@code ASK}, which leaves a client's slot map unchanged. */
  public Reply createOneTimeRedirect(int slot, GroupId group) {
    return Redirections.convertToAsk((Reply.SimpleError) createRedirect(slot, group));
  }

  /** Gossip may know a later owner than {@code loggedOwner}, or not yet that the slot has left. */
  public Reply redirectFromLeader(int slot, @Nullable GroupId loggedOwner) {

    GroupId hint = topology.getSlotMap().getOwner(Math.max(0, slot));
    GroupId owner = hint.equals(topology.getOwnGroup()) ? loggedOwner : hint;
    return owner == null
        ? Reply.error("NOTAPPLIED no group is known to own slot " + slot + "; run verify")
        : createRedirect(Math.max(0, slot), owner);
  }

  /**
   * Returns {@code MOVED}, or {@code OTHERGROUP group first-slot last-slot address...} for a client
   * that keeps state per group and so must tell a moved slot from a new leader.
   */
  public Reply createRedirect(int slot, GroupId owner) {

    // A stale hint may name an address that has since been given to this process.
    List<Address> addresses =
        topology.getMembers(owner).stream()
            .map(MemberAddress::address)
            .filter(address -> !address.equals(topology.getSelf().address()))
            .toList();
    if (addresses.isEmpty()) {
      return Reply.error("NOTAPPLIED no address of group " + owner + " is known");
    }
    if (!namesGroups) {
      return Redirections.createMoved(slot, addresses.getFirst());
    }
    SlotMap slotMap = topology.getSlotMap();
    SlotRange range =
        slotMap.getOwner(slot).equals(owner) ? slotMap.getRange(slot) : new SlotRange(slot, slot);
    var text = new StringBuilder("OTHERGROUP " + owner + " " + range.first() + " " + range.last());
    addresses.forEach(address -> text.append(" " + address.host() + ":" + address.port()));
    return Reply.error(text.toString());
  }
}
