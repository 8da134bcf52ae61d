package io.rejoindb.frontend;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;

/** The errors that send a cluster client to another process. */
final class Redirections {
  private Redirections() {}

  /** Clients split at the last colon, so an IPv6 host has no brackets. */
  static Reply createMoved(int slot, Address address) {
    return Reply.error("MOVED " + slot + " " + address.host() + ":" + address.port());
  }

  /** Returns the {@code ASK} that corresponds to {@code MOVED}, and any other error unchanged. */
  static Reply convertToAsk(Reply.SimpleError error) {
    return Reply.error(error.message().replaceFirst("^MOVED", "ASK"));
  }
}
