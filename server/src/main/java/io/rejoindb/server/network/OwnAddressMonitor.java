package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.server.transport.HandshakeException;
import io.rejoindb.server.transport.PeerTransport;
import io.rejoindb.server.transport.ProcessInfo;
import io.rejoindb.server.transport.Purpose;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks that this process's DNS name still leads to it, which the handshake shows by rejecting a
 * connection to itself. A process that has taken over the name advertises the same address, so
 * neither has another reason to dial the other. Runs on the event loop.
 */
final class OwnAddressMonitor {
  static final long CHECK_INTERVAL_MILLIS = 2000;
  private static final int LOST_FAILURE_COUNT = 2;

  private final PeerTransport transport;
  private final Consumer<Channel> onConnected;
  private final Runnable onChecked;
  private boolean isChecking;

  /** Without it a failure shows nothing: some networks never lead a process to itself. */
  private boolean hasReachedItself;

  private int failureCount;

  OwnAddressMonitor(PeerTransport transport, Consumer<Channel> onConnected, Runnable onChecked) {
    this.transport = transport;
    this.onConnected = onConnected;
    this.onChecked = onChecked;
  }

  /** Returns whether the name, which once led to this process, leads to none of this member. */
  boolean isLost() {
    return failureCount >= LOST_FAILURE_COUNT;
  }

  /**
   * Starts a check, unless the advertised host is an IP address or one is in progress.
   *
   * @param peerAddresses those of the connected peers
   */
  void checkOwnAddress(List<Address> peerAddresses) {
    Address own = transport.getSelf().address();
    if (isChecking || !hasHostName(own)) {
      return;
    }
    isChecking = true;
    transport
        .isResolvable(own.host())
        .thenCompose(isResolvable -> isResolvable ? dialOwnAddress() : resolvesAny(peerAddresses))
        .thenAccept(this::finishCheck);
  }

  /** Returns whether the name leads to no process of this member. */
  private CompletableFuture<Boolean> dialOwnAddress() {
    ProcessInfo self = transport.getSelf();
    CompletableFuture<Channel> connection = new CompletableFuture<>();
    CompletableFuture<Boolean> isUnreachable =
        connection.handle((channel, failure) -> {
          if (failure == null) {
            onConnected.accept(channel);
          }
          hasReachedItself |= PeerTransport.isSameProcess(failure);
          return isUnreachable(failure);
        });
    transport.connect(Purpose.CONSENSUS, self.name(), self.address(), connection);
    return isUnreachable;
  }

  /** A TLS failure or a handshake timeout does not count, since it may affect every member. */
  private static boolean isUnreachable(@Nullable Throwable failure) {
    return failure instanceof ConnectException
        || failure instanceof NoRouteToHostException
        || (failure instanceof HandshakeException rejected
            && rejected.getRejection().isRecycledAddress());
  }

  /** Tells a removed record from an outage of DNS, in which no other leader would be better. */
  private CompletableFuture<Boolean> resolvesAny(List<Address> addresses) {
    return addresses.stream()
        .filter(OwnAddressMonitor::hasHostName)
        .map(address -> transport.isResolvable(address.host()))
        .reduce(
            CompletableFuture.completedFuture(false),
            (first, second) -> first.thenCombine(second, Boolean::logicalOr));
  }

  private void finishCheck(boolean hasFailed) {
    isChecking = false;
    failureCount = hasFailed && hasReachedItself ? failureCount + 1 : 0;
    onChecked.run();
  }

  private static boolean hasHostName(Address address) {
    return NetUtil.createByteArrayFromIpAddressString(address.host()) == null;
  }
}
