package io.rejoindb.testbed.cluster;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The address at which each name starts next, and the address file, which may lag behind it.
 *
 * <p>If the ports of a {@link GroupBatch} span {@code n} numbers, each name's spare address is
 * {@code n} ports above its own, and a process behind a proxy listens {@code 2n} ports above the
 * proxy. Machines that apply the same changes therefore agree on all addresses without
 * communicating. Thread-safe.
 */
public final class Addresses {
  private final Path file;
  private final Map<MemberName, Address> original = new LinkedHashMap<>();
  private final Map<MemberName, Address> assigned = new HashMap<>();
  private final Map<MemberName, Address> published = new LinkedHashMap<>();
  private final Map<MemberName, Address> spare = new HashMap<>();
  private final Map<MemberName, Integer> portSpans = new HashMap<>();
  private final int initialPortSpan;

  Addresses(Path file, ClusterLayout layout) {
    this.file = file;
    addNames(layout);
    Set<MemberName> initialNames = new HashSet<>(original.keySet());
    initialNames.removeAll(portSpans.keySet());
    initialPortSpan = computeSpan(summarizePorts(initialNames, original));
  }

  /** Takes the addresses of the added groups of {@code layout} from the file. */
  synchronized void addNames(ClusterLayout layout) {
    readNewNames();
    layout.getBatches().stream()
        .skip(1)
        .map(batch -> layout.getProcesses(batch.getGroups()))
        .forEach(names -> {
          int span = computeSpan(summarizePorts(names, original));
          names.forEach(name -> portSpans.put(name, span));
        });
  }

  private void readNewNames() {
    AddressFile.readAddresses(file)
        .forEach((name, address) -> {
          original.putIfAbsent(name, address);
          assigned.putIfAbsent(name, address);
          published.putIfAbsent(name, address);
        });
  }

  /** Returns the first port above all that the processes in {@code addresses} can come to use. */
  public static int computeNextBasePort(ClusterLayout layout, Map<MemberName, Address> addresses) {
    return layout.getBatches().stream()
        .map(batch -> summarizePorts(layout.getProcesses(batch.getGroups()), addresses))
        .filter(ports -> ports.getCount() > 0)
        .mapToInt(ports ->
            ports.getMin()
                + computePortCount(Math.ceilDiv(computeSpan(ports), Ports.PORTS_PER_PROCESS), true))
        .max()
        .orElse(Ports.DEFAULT_BASE_PORT);
  }

  private static IntSummaryStatistics summarizePorts(
      Collection<MemberName> names, Map<MemberName, Address> addresses) {
    return names.stream()
        .map(addresses::get)
        .filter(Objects::nonNull)
        .mapToInt(Address::port)
        .summaryStatistics();
  }

  private static int computeSpan(IntSummaryStatistics ports) {
    return ports.getMax() - ports.getMin() + Ports.PORTS_PER_PROCESS;
  }

  private synchronized int getPortSpan(MemberName name) {
    return portSpans.getOrDefault(name, initialPortSpan);
  }

  /** Returns how many consecutive ports {@code processCount} processes can come to use. */
  static int computePortCount(int processCount, boolean hasProxies) {
    return processCount * Ports.PORTS_PER_PROCESS * (hasProxies ? 4 : 2);
  }

  public synchronized Address getAddress(MemberName name) {
    return requireNonNull(assigned.get(name), () -> file + " has no address for " + name);
  }

  /** Returns an address on the same host that no name is assigned. */
  public synchronized Address getSpareAddress(MemberName name) {
    return spare.computeIfAbsent(
        name, _ -> offsetPort(requireNonNull(original.get(name)), getPortSpan(name)));
  }

  /** Assigns {@code name} its spare address, and keeps the present one as the spare. */
  public synchronized void moveToSpareAddress(MemberName name) {
    Address previousAddress = getAddress(name);
    assigned.put(name, getSpareAddress(name));
    spare.put(name, previousAddress);
  }

  public synchronized void assignAddress(MemberName name, Address address) {
    assigned.put(name, address);
  }

  /** Assigns each of two names the other's address. */
  public synchronized void exchangeAddresses(MemberName first, MemberName second) {
    Address firstAddress = getAddress(first);
    assigned.put(first, getAddress(second));
    assigned.put(second, firstAddress);
  }

  /** Writes the assigned addresses of {@code names} to the address file. */
  public synchronized void publishAddresses(Iterable<MemberName> names) throws IOException {
    keepNewNames();
    names.forEach(name -> published.put(name, getAddress(name)));
    AddressFile.writeAddresses(file, published);
  }

  public synchronized List<MemberName> listPublishedNames() {
    return List.copyOf(published.keySet());
  }

  /** Publishes {@code address}, or removes the name if that is null. It outlasts the cluster. */
  public synchronized void replaceAddress(MemberName name, @Nullable Address address)
      throws IOException {
    keepNewNames();
    for (Map<MemberName, Address> addresses : List.of(original, assigned, published)) {
      addresses.compute(name, (_, _) -> address);
    }
    AddressFile.writeAddresses(file, published);
  }

  Address getAddressBehindProxy(MemberName name, Address proxyAddress) {
    return offsetPort(proxyAddress, 2 * getPortSpan(name));
  }

  synchronized void restoreFile() throws IOException {
    if (!published.equals(original)) {
      keepNewNames();
      AddressFile.writeAddresses(file, original);
    }
  }

  /** Keeps the lines that {@code add-groups} has appended. */
  private void keepNewNames() {
    try {
      readNewNames();
    } catch (ConfigException invalid) {
      // The caller replaces the file.
    }
  }

  private static Address offsetPort(Address address, int offset) {
    return new Address(address.host(), address.port() + offset);
  }
}
