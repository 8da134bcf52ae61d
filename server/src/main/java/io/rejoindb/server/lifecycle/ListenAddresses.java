package io.rejoindb.server.lifecycle;

import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.transport.UncachedDns;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;

/**
 * Where a process listens, and the address that it gives to peers and clients.
 *
 * @param host the resolved host of {@code listenAddress}
 */
record ListenAddresses(InetAddress host, Address listenAddress, Address advertisedAddress) {

  /** Applies the defaults that {@link ServerOptions} describes. */
  static ListenAddresses resolve(ServerOptions options, AddressBook addressBook) {
    Optional<Address> configured = addressBook.findAddress(options.name());
    Address listenAddress =
        Optional.ofNullable(options.listenAddress())
            .or(() -> configured)
            .orElseThrow(() -> createMissingAddressError(options, addressBook, "--listen"));
    InetAddress host = resolveLocalHost(listenAddress);
    Address advertisedAddress =
        Optional.ofNullable(options.advertisedAddress())
            .or(() -> host.isAnyLocalAddress() ? configured : Optional.of(listenAddress))
            .orElseThrow(() -> createMissingAddressError(options, addressBook, "--advertise"));
    return new ListenAddresses(host, listenAddress, advertisedAddress);
  }

  InetSocketAddress getSocketAddress(int port) {
    return new InetSocketAddress(host, port);
  }

  /** Returns the first IP address of {@code address} that is assigned to this machine. */
  private static InetAddress resolveLocalHost(Address address) {
    List<InetAddress> hosts;
    try {
      hosts = UncachedDns.lookUpHost(address.host());
    } catch (UnknownHostException e) {
      throw new TemporaryConfigException(
          "cannot listen on " + address + ": the host name does not resolve", e);
    }
    return hosts.stream()
        .filter(ListenAddresses::isAssigned)
        .findFirst()
        .orElseThrow(() ->
            new TemporaryConfigException(
                "cannot listen on %s: this machine has none of the IP addresses %s"
                    .formatted(
                        address,
                        hosts.stream().map(InetAddress::getHostAddress).sorted().toList())));
  }

  /** Binds a socket, because the list of interfaces ignores {@code net.ipv4.ip_nonlocal_bind}. */
  private static boolean isAssigned(InetAddress host) {
    if (host.isAnyLocalAddress() || host.isLoopbackAddress()) {
      return true;
    }
    try (Socket socket = new Socket()) {
      socket.bind(new InetSocketAddress(host, 0));
      return true;
    } catch (IOException notAssigned) {
      return false;
    }
  }

  private static ConfigException createMissingAddressError(
      ServerOptions options, AddressBook addressBook, String option) {
    String message =
        "no address is configured for %s; list it in the address file, or pass %s HOST:PORT"
            .formatted(options.name(), option);
    return addressBook.hasFile()
        ? new TemporaryConfigException(message)
        : new ConfigException(message);
  }
}
