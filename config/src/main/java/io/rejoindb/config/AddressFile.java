package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Reads and writes {@code NAME HOST:PORT} lines. Names may be missing and two names may share an
 * address, because a scheduler publishes addresses late.
 */
public final class AddressFile {
  private AddressFile() {}

  /** Returns the addresses in file order. */
  public static Map<MemberName, Address> readAddresses(Path file) {
    Map<MemberName, Address> addresses = new LinkedHashMap<>();
    for (TextFiles.Row row : TextFiles.splitRows(TextFiles.readText(file))) {
      try {
        addRow(row, addresses);
      } catch (IllegalArgumentException e) {
        throw ConfigException.atLine(file, row.lineNumber(), String.valueOf(e.getMessage()));
      }
    }
    return Collections.unmodifiableMap(addresses);
  }

  /** Describes two unequal addresses with a common port. An outdated line may cause that. */
  public static Optional<String> findPortOverlap(Map<MemberName, Address> addresses) {
    Map<Address, MemberName> namesByAddress = new HashMap<>();
    for (Map.Entry<MemberName, Address> entry : addresses.entrySet()) {
      Address address = entry.getValue();
      int firstPort = Math.max(1, address.port() - Ports.PORTS_PER_PROCESS + 1);
      int lastPort = Math.min(Ports.MAX_BASE_PORT, address.port() + Ports.PORTS_PER_PROCESS - 1);
      for (int port = firstPort; port <= lastPort; port++) {
        MemberName other = namesByAddress.get(new Address(address.host(), port));
        if (other != null && port != address.port()) {
          return Optional.of(
              "%s at port %d overlaps %s at port %d; each process uses %d consecutive ports"
                  .formatted(entry.getKey(), address.port(), other, port, Ports.PORTS_PER_PROCESS));
        }
      }
      namesByAddress.put(address, entry.getKey());
    }
    return Optional.empty();
  }

  /** Creates or atomically replaces {@code file}. */
  public static void writeAddresses(Path file, Map<MemberName, Address> addresses)
      throws IOException {
    TextFiles.replaceFile(file, formatAddresses(addresses), TextFiles.WORLD_READABLE);
  }

  /** Adds lines to {@code file} atomically, and keeps its comments. */
  public static void appendAddresses(Path file, Map<MemberName, Address> addresses)
      throws IOException {
    String text = TextFiles.readText(file).stripTrailing() + "\n" + formatAddresses(addresses);
    TextFiles.replaceFile(file.toRealPath(), text, TextFiles.WORLD_READABLE);
  }

  public static String formatAddresses(Map<MemberName, Address> addresses) {
    StringBuilder text = new StringBuilder();
    addresses.forEach(
        (name, address) -> text.append(name.value()).append(' ').append(address).append('\n'));
    return text.toString();
  }

  private static void addRow(TextFiles.Row row, Map<MemberName, Address> addresses) {
    if (row.fields().size() != 2) {
      throw new IllegalArgumentException(
          "expected NAME HOST:PORT, but got \"" + String.join(" ", row.fields()) + "\"");
    }
    MemberName name = new MemberName(row.fields().get(0).toLowerCase(Locale.ROOT));
    Address address = Ports.parseAddress(row.fields().get(1));
    Address previousAddress = addresses.put(name, address);
    if (previousAddress != null && !previousAddress.equals(address)) {
      throw new IllegalArgumentException(
          name.value() + " already has the address " + previousAddress);
    }
  }
}
