package io.rejoindb.frontend;

import io.rejoindb.config.SlotMap;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replies that send a client to another group. */
final class GroupRedirects {
  private GroupRedirects() {}

  /** Like {@link #createRedirect}, with {@code ASK}, which leaves a client's slot map unchanged. */
  static Reply createOneTimeRedirect(ClientState client, int slot, GroupId group) {
    return Redirections.convertToAsk((Reply.SimpleError) createRedirect(client, slot, group));
  }

  /** Gossip may know a later owner than {@code loggedOwner}, or not yet that the slot has left. */
  static Reply redirectFromLeader(ClientState client, int slot, @Nullable GroupId loggedOwner) {
    Topology topology = client.context.topology();
    GroupId hint = topology.getSlotMap().getOwner(Math.max(0, slot));
    GroupId owner = hint.equals(topology.getOwnGroup()) ? loggedOwner : hint;
    return owner == null
        ? Reply.error("NOTAPPLIED no group is known to own slot " + slot + "; run verify")
        : createRedirect(client, Math.max(0, slot), owner);
  }

  /**
   * Returns {@code MOVED}, or {@code OTHERGROUP group first-slot last-slot address...} for a client
   * that keeps state per group and so must tell a moved slot from a new leader.
   */
  static Reply createRedirect(ClientState client, int slot, GroupId owner) {
    Topology topology = client.context.topology();
    // A stale hint may name an address that has since been given to this process.
    List<Address> addresses =
        topology.getMembers(owner).stream()
            .map(MemberAddress::address)
            .filter(address -> !address.equals(topology.getSelf().address()))
            .toList();
    if (addresses.isEmpty()) {
      return Reply.error("NOTAPPLIED no address of group " + owner + " is known");
    }
    if (!client.acceptsGroupRedirects) {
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
