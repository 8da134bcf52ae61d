package io.rejoindb.server.lifecycle;

import io.netty.util.NetUtil;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.transport.UncachedDns;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Where a process listens, and the address that it gives to peers and clients.
 *
 * @param host the resolved host of {@code listenAddress}
 */
record ListenAddresses(InetAddress host, Address listenAddress, Address advertisedAddress) {
  private static final long PEER_LOOKUP_TIMEOUT_SECONDS = 3;

  /** Resolves a host name or an IP address literal. */
  interface HostLookup {
    List<InetAddress> lookUpHost(String host) throws UnknownHostException;
  }

  /** Applies the defaults that {@link ServerOptions} describes. */
  static ListenAddresses resolve(ServerOptions options, AddressBook addressBook) {
    return resolve(options, addressBook, UncachedDns::lookUpHost);
  }

  static ListenAddresses resolve(
      ServerOptions options, AddressBook addressBook, HostLookup lookup) {
    Optional<Address> configured = addressBook.findAddress(options.name());
    Address listenAddress =
        Optional.ofNullable(options.listenAddress())
            .or(() -> configured)
            .orElseThrow(() -> createMissingAddressError(options, addressBook, "--listen"));
    // Installers map a machine's own name to 127.0.1.1, where no other machine can connect.
    List<InetAddress> candidates = lookUpListenHost(listenAddress, lookup);
    boolean isLoopbackReachable =
        candidates.stream().noneMatch(InetAddress::isLoopbackAddress)
            || options.advertisedAddress() != null
            || isExplicitLoopback(listenAddress.host())
            || !hasRemotePeer(options.name(), addressBook, lookup);
    InetAddress host =
        selectLocalHost(
            listenAddress,
            candidates,
            candidate -> isLoopbackReachable || !candidate.isLoopbackAddress());
    Address advertisedAddress =
        Optional.ofNullable(options.advertisedAddress())
            .or(() -> host.isAnyLocalAddress() ? configured : Optional.of(listenAddress))
            .orElseThrow(() -> createMissingAddressError(options, addressBook, "--advertise"));
    return new ListenAddresses(host, listenAddress, advertisedAddress);
  }

  InetSocketAddress getSocketAddress(int port) {
    return new InetSocketAddress(host, port);
  }

  private static boolean isExplicitLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host);
  }

  /**
   * Returns whether another data member of a group of {@code name} resolves beyond loopback. The
   * lookups run concurrently, and one that times out counts like an unknown name.
   */
  private static boolean hasRemotePeer(
      MemberName name, AddressBook addressBook, HostLookup lookup) {
    ClusterLayout layout = addressBook.getLayout();
    Executor executor = PooledExecutor.createUnlimited("peer-lookup");
    return layout.getGroupsOf(name).stream()
        .flatMap(group ->
            Stream.concat(
                layout.getMembers(group).stream(),
                addressBook.listReplacementNames(group).stream()))
        .filter(peer -> !peer.equals(name))
        .flatMap(peer -> addressBook.findAddress(peer).stream())
        .map(Address::host)
        .distinct()
        .map(host ->
            CompletableFuture.supplyAsync(() -> isRemoteHost(host, lookup), executor)
                .completeOnTimeout(false, PEER_LOOKUP_TIMEOUT_SECONDS, TimeUnit.SECONDS))
        .toList()
        .stream()
        .anyMatch(CompletableFuture::join);
  }

  private static boolean isRemoteHost(String host, HostLookup lookup) {
    try {
      return lookup.lookUpHost(host).stream().noneMatch(InetAddress::isLoopbackAddress);
    } catch (UnknownHostException _) {
      return false;
    }
  }

  private static List<InetAddress> lookUpListenHost(Address address, HostLookup lookup) {
    try {
      return lookup.lookUpHost(address.host());
    } catch (UnknownHostException e) {
      throw new TemporaryConfigException(
          "cannot listen on " + address + ": the host name does not resolve", e);
    }
  }

  /** Returns the first reachable one of {@code hosts} that is assigned to this machine. */
  private static InetAddress selectLocalHost(
      Address address, List<InetAddress> hosts, Predicate<InetAddress> isReachable) {
    if (hosts.stream().noneMatch(isReachable)) {
      throw new TemporaryConfigException(
          "cannot listen on %s: the host name resolves to the loopback address %s, which its peers cannot reach; correct /etc/hosts, or pass --listen 0.0.0.0:%d"
              .formatted(address, hosts.getFirst().getHostAddress(), address.port()));
    }
    return hosts.stream()
        .filter(isReachable)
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
