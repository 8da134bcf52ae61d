package io.rejoindb.simulation.network;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The network of one group, with the address file that all its processes read. */
public final class SimulatedNetwork {
  private static final long PARTIAL_READ_INTERVAL = 20 * MILLISECOND;

  private final Environment environment;
  private final SeededRandom random;
  private final Links links = new Links();
  private final List<Endpoint> endpoints = new ArrayList<>();
  private final List<MessageFilter> dropFilters = new ArrayList<>();
  private final Map<MemberName, Address> publishedAddresses = new LinkedHashMap<>();

  /** Machines without power, which neither accept nor refuse connections. */
  private final Set<Address> silentAddresses = new HashSet<>();

  private LinkQuality quality = LinkQuality.RELIABLE;

  public SimulatedNetwork(Environment environment) {
    this.environment = environment;
    this.random = environment.random().fork();
  }

  /** Adds an endpoint, which starts to dial. */
  public Endpoint openEndpoint(Peer peer, Address address, Receiver receiver) {
    Endpoint endpoint = new Endpoint(this, environment, peer, address, receiver);
    endpoints.add(endpoint);
    silentAddresses.remove(address);
    endpoint.restartDialing();
    return endpoint;
  }

  public void publishAddress(MemberName name, Address address) {
    if (!address.equals(publishedAddresses.put(name, address))) {
      endpoints.forEach(Endpoint::restartDialing);
    }
  }

  public Links getLinks() {
    return links;
  }

  public void setQuality(LinkQuality quality) {
    this.quality = quality;
  }

  public void addDropFilter(MessageFilter filter) {
    dropFilters.add(filter);
  }

  public void removeDropFilter(MessageFilter filter) {
    dropFilters.remove(filter);
  }

  public void clearDropFilters() {
    dropFilters.clear();
  }

  /** Drops what {@code sources} send to {@code destinations}. Their connections time out. */
  public void cutLinks(Collection<Address> sources, Collection<Address> destinations) {
    sources.forEach(source -> destinations.forEach(destination -> links.cut(source, destination)));
    for (Endpoint endpoint : endpoints) {
      for (Endpoint other : endpoint.listConnections()) {
        if (!links.canSend(endpoint.getAddress(), other.getAddress())) {
          environment.loop().schedule(drawIdleTimeout(), () -> disconnectIfCut(endpoint, other));
        }
      }
    }
  }

  /** Cuts the links between {@code side} and all other addresses, in both directions. */
  public void partition(Collection<Address> side) {
    List<Address> others = listOtherAddresses(side);
    cutLinks(side, others);
    cutLinks(others, side);
  }

  public static List<Address> listOtherAddresses(Collection<Address> side) {
    return Links.ADDRESSES.stream().filter(address -> !side.contains(address)).toList();
  }

  public void healLinks() {
    links.heal();
  }

  /** Resets every connection of the process at {@code address}. */
  public void resetConnections(Address address) {
    for (Endpoint endpoint : List.copyOf(endpoints)) {
      if (endpoint.getAddress().equals(address)) {
        endpoint.listConnections().forEach(other -> disconnectBoth(endpoint, other));
      }
    }
  }

  public Map<MemberName, Address> getPublishedAddresses() {
    return publishedAddresses;
  }

  @Nullable Endpoint findListener(Address address, MemberName name) {
    for (Endpoint endpoint : endpoints) {
      if (endpoint.getAddress().equals(address) && endpoint.getPeer().name().equals(name)) {
        return endpoint;
      }
    }
    return null;
  }

  boolean isSilent(Address address) {
    return silentAddresses.contains(address);
  }

  void remove(Endpoint closed, boolean resetConnections) {
    endpoints.remove(closed);
    if (!resetConnections) {
      silentAddresses.add(closed.getAddress());
    }
    for (Endpoint other : endpoints) {
      boolean notified = resetConnections && links.canSend(closed.getAddress(), other.getAddress());
      long delay = notified ? quality.maxDelay() + quality.drawDelay(random) : drawIdleTimeout();
      environment.loop().schedule(delay, () -> other.disconnect(closed));
    }
  }

  void transmit(Endpoint source, Endpoint destination, Envelope envelope) {
    boolean dropped =
        destination.isClosed()
            || !links.canSend(source.getAddress(), destination.getAddress())
            || random.drawChance(quality.lossProbability())
            || isFiltered(source, destination, envelope);
    if (!dropped) {
      Runnable arrival = () -> destination.receive(source, envelope);
      long delay = quality.drawDelay(random) + links.drawSendDelay(source.getAddress(), random);
      long transferTime = links.getTransferTime(destination.getAddress(), envelope);
      if (!quality.reorders()) {
        delay = destination.keepOrder(source, delay, transferTime);
        for (long time = PARTIAL_READ_INTERVAL;
            time < transferTime;
            time += PARTIAL_READ_INTERVAL) {
          environment.loop().schedule(delay - time, () -> destination.receivePart(source));
        }
      }
      environment.loop().schedule(delay, arrival);
      if (random.drawChance(quality.duplicationProbability())) {
        environment.loop().schedule(quality.drawDelay(random), arrival);
      }
    }
  }

  private boolean isFiltered(Endpoint source, Endpoint destination, Envelope envelope) {
    for (MessageFilter filter : dropFilters) {
      if (filter.matches(source.getPeer(), destination.getPeer(), envelope.message())) {
        return true;
      }
    }
    return false;
  }

  private void disconnectIfCut(Endpoint first, Endpoint second) {
    if (!links.canConnect(first.getAddress(), second.getAddress())) {
      disconnectBoth(first, second);
    }
  }

  private static void disconnectBoth(Endpoint first, Endpoint second) {
    first.disconnect(second);
    second.disconnect(first);
  }

  private long drawIdleTimeout() {
    return random.nextLong(300 * MILLISECOND, 3 * SECOND);
  }
}
