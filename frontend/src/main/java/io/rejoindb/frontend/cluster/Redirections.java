package io.rejoindb.frontend.cluster;

import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The errors that send a cluster client to another process. */
public final class Redirections {
  private Redirections() {}

  /** Clients split at the last colon, so an IPv6 host has no brackets. */
  public static Reply createMoved(int slot, Address address) {
    return Reply.error("MOVED " + slot + " " + address.host() + ":" + address.port());
  }

  /** Returns the {@code ASK} that corresponds to {@code MOVED}, and any other error unchanged. */
  public static Reply convertToAsk(Reply.SimpleError error) {
    return Reply.error(error.message().replaceFirst("^MOVED", "ASK"));
  }

  /** Returns, by the slot of a request, its redirection to a member of the own group. */
  public static IntFunction<Reply> createRedirection(Topology topology, Address address) {
    return slot -> createMoved(slot == Request.NO_SLOT ? getFirstOwnSlot(topology) : slot, address);
  }

  private static int getFirstOwnSlot(Topology topology) {
    List<SlotRange> ranges = topology.getSlotMap().getRanges(topology.getOwnGroup());
    return ranges.isEmpty() ? 0 : ranges.getFirst().first();
  }

  /** Returns whether both replies are {@code MOVED}, to the same address. */
  public static boolean haveSameTarget(Reply first, Reply second) {
    String target = findMovedTarget(first);
    return target != null && target.equals(findMovedTarget(second));
  }

  private static @Nullable String findMovedTarget(Reply reply) {
    return reply instanceof Reply.SimpleError error && error.code().equals("MOVED")
        ? error.message().substring(error.message().lastIndexOf(' '))
        : null;
  }
}
