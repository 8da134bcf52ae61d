package io.rejoindb.server.lifecycle;

import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.server.ServerOptions;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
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
            .orElseThrow(() -> createMissingAddressError(options, "--listen"));
    InetAddress host;
    try {
      host = InetAddress.getByName(listenAddress.host());
    } catch (UnknownHostException e) {
      throw new ConfigException("cannot listen on " + listenAddress + ": unknown host");
    }
    Address advertisedAddress =
        Optional.ofNullable(options.advertisedAddress())
            .or(() -> host.isAnyLocalAddress() ? configured : Optional.of(listenAddress))
            .orElseThrow(() -> createMissingAddressError(options, "--advertise"));
    return new ListenAddresses(host, listenAddress, advertisedAddress);
  }

  InetSocketAddress getSocketAddress(int port) {
    return new InetSocketAddress(host, port);
  }

  private static ConfigException createMissingAddressError(ServerOptions options, String option) {
    return new ConfigException(
        "no address is configured for " + options.name() + "; pass " + option + " HOST:PORT");
  }
}
