package io.rejoindb.testbed.cluster;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.AddressFile;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The address at which each name starts next, and the address file, which may lag behind it.
 *
 * <p>If the file's ports span {@code n} numbers, each name's spare address is {@code n} ports above
 * its own, and a process behind a proxy listens {@code 2n} ports above the proxy. Machines that
 * apply the same changes therefore agree on all addresses without communicating. Thread-safe.
 */
public final class Addresses {
  private final Path file;
  private final int portSpan;
  private final Map<MemberName, Address> original;
  private final Map<MemberName, Address> assigned;
  private final Map<MemberName, Address> published;
  private final Map<MemberName, Address> spare = new HashMap<>();

  Addresses(Path file) {
    this.file = file;
    original = AddressFile.readAddresses(file);
    assigned = new LinkedHashMap<>(original);
    published = new LinkedHashMap<>(original);
    IntSummaryStatistics ports =
        original.values().stream().mapToInt(Address::port).summaryStatistics();
    portSpan = ports.getMax() - ports.getMin() + Ports.PORTS_PER_PROCESS;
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
        name, _ -> offsetPort(requireNonNull(original.get(name)), portSpan));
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
    names.forEach(name -> published.put(name, getAddress(name)));
    AddressFile.writeAddresses(file, published);
  }

  Address getAddressBehindProxy(Address proxyAddress) {
    return offsetPort(proxyAddress, 2 * portSpan);
  }

  synchronized void restoreFile() throws IOException {
    if (!published.equals(original)) {
      AddressFile.writeAddresses(file, original);
    }
  }

  private static Address offsetPort(Address address, int offset) {
    return new Address(address.host(), address.port() + offset);
  }
}
