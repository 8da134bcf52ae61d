package io.rejoindb.server.balance;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.topology.Topology;
import org.jspecify.annotations.Nullable;

/** The {@link LeaderSpread} of the latest gossiped views. Only the core thread may use it. */
public final class LeaderSpreadCache implements LeaderCounter {
  private final Topology topology;
  private @Nullable LeaderSpread spread;
  private long spreadRevision;

  public LeaderSpreadCache(Topology topology) {
    this.topology = topology;
  }

  @Override
  public int countLeadersAt(Address address) {
    return getSpread().countLeadersAt(address);
  }

  LeaderSpread getSpread() {
    long revision = topology.getRevision();
    if (spread == null || revision != spreadRevision) {
      spread = new LeaderSpread(topology.getLayout(), topology.getViews());
      spreadRevision = revision;
    }
    return spread;
  }
}
