package io.rejoindb.testbed.cluster;

import io.rejoindb.consensus.model.Address;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directed links between processes that are cut. A cut stops peer traffic without closing
 * connections, as a failed switch does. It takes effect only between processes behind proxies.
 */
public final class Links {
  private record Link(Address source, Address destination) {}

  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<Address> isolatedAddresses = ConcurrentHashMap.newKeySet();
  private volatile Duration delay = Duration.ZERO;

  Links() {}

  /** Delays the peer traffic of connections opened from now on, by half in each direction. */
  public void setRoundTrip(Duration roundTrip) {
    delay = roundTrip.dividedBy(2);
  }

  Duration getDelay() {
    return delay;
  }

  /** Cuts or restores the direction from {@code source} to {@code destination}. */
  public void setCut(Address source, Address destination, boolean isCut) {
    if (isCut) {
      cutLinks.add(new Link(source, destination));
    } else {
      cutLinks.remove(new Link(source, destination));
    }
  }

  /** Cuts or restores both directions between {@code address} and every other process. */
  public void setIsolated(Address address, boolean isIsolated) {
    if (isIsolated) {
      isolatedAddresses.add(address);
    } else {
      isolatedAddresses.remove(address);
    }
  }

  boolean isCut(Address source, Address destination) {
    return isolatedAddresses.contains(source)
        || isolatedAddresses.contains(destination)
        || cutLinks.contains(new Link(source, destination));
  }
}
