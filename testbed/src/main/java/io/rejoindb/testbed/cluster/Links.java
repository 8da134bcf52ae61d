package io.rejoindb.testbed.cluster;

import io.rejoindb.consensus.model.Address;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directed links between processes that are cut. A cut stops peer traffic without closing
 * connections, as a failed switch does. It takes effect only between processes behind proxies.
 */
public final class Links {
  private record Link(Address source, Address destination) {}

  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();

  Links() {}

  /** Cuts or restores the direction from {@code source} to {@code destination}. */
  public void setCut(Address source, Address destination, boolean isCut) {
    if (isCut) {
      cutLinks.add(new Link(source, destination));
    } else {
      cutLinks.remove(new Link(source, destination));
    }
  }

  /** Cuts or restores both directions between {@code address} and each of {@code others}. */
  public void setIsolated(Address address, Iterable<Address> others, boolean isCut) {
    for (Address other : others) {
      setCut(address, other, isCut);
      setCut(other, address, isCut);
    }
  }

  boolean isCut(Address source, Address destination) {
    return !cutLinks.isEmpty() && cutLinks.contains(new Link(source, destination));
  }
}
