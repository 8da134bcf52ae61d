package io.rejoindb.testbed.cluster;

import io.rejoindb.consensus.model.Address;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The conditions of the directed links between processes. A cut stops peer traffic without closing
 * connections, as a failed switch does. They take effect only between processes behind proxies.
 */
public final class Links {
  record Link(Address source, Address destination) {}

  private final Set<Link> cutLinks = ConcurrentHashMap.newKeySet();
  private final Set<Address> isolatedAddresses = ConcurrentHashMap.newKeySet();
  private final Map<Address, Bandwidth> inboundBandwidths = new ConcurrentHashMap<>();
  private volatile Duration delay = Duration.ZERO;
  private final AtomicInteger stallCount = new AtomicInteger();

  Links() {}

  /** Delays the peer traffic of connections opened from now on, by half in each direction. */
  public void setRoundTrip(Duration roundTrip) {
    delay = roundTrip.dividedBy(2);
  }

  Duration getDelay() {
    return delay;
  }

  /** Limits the peer traffic that {@code destination} receives, over all its connections. */
  public void setBandwidth(Address destination, long bytesPerSecond) {
    inboundBandwidths.put(destination, new Bandwidth(bytesPerSecond));
  }

  void awaitTransfer(Address destination, int byteCount) throws InterruptedException {
    Bandwidth bandwidth = inboundBandwidths.get(destination);
    if (bandwidth != null) {
      bandwidth.awaitTransfer(byteCount);
    }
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

  /** Makes the existing peer connections discard their bytes permanently. Later ones work. */
  public void stallOpenConnections() {
    stallCount.incrementAndGet();
  }

  int getStallCount() {
    return stallCount.get();
  }

  boolean isCut(Link link) {
    return isolatedAddresses.contains(link.source())
        || isolatedAddresses.contains(link.destination())
        || cutLinks.contains(link);
  }
}
