package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.transport.HandshakeException;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import io.rejoindb.transport.Purpose;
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

  private enum Result {
    NO_FAILURE,
    /** The name leads to no process of this member, at least from this host. */
    DIAL_FAILED,
    /** The name does not resolve, while a peer's does. */
    RECORD_MISSING
  }

  private final PeerTransport transport;
  private final Consumer<Channel> onConnected;
  private final Runnable onChecked;
  private boolean isChecking;

  /** Without it a failed dial proves nothing: some networks never lead a process to itself. */
  private boolean hasReachedItself;

  private boolean isInconclusive;
  private int failureCount;
  private boolean hasPassedRecordCheck;

  OwnAddressMonitor(PeerTransport transport, Consumer<Channel> onConnected, Runnable onChecked) {
    this.transport = transport;
    this.onConnected = onConnected;
    this.onChecked = onChecked;
  }

  /** Returns whether the name has no record, or no longer leads to a process of this member. */
  boolean isLost() {
    return failureCount >= LOST_FAILURE_COUNT;
  }

  /** Returns whether the last check failed in a way that only the peers can confirm. */
  boolean isInconclusive() {
    return isInconclusive;
  }

  /**
   * Returns whether no lookup has yet shown that the name has a record, or that DNS is unavailable.
   * Until then, a new process must not appear more reachable than a leader whose name is lost.
   */
  boolean isRecordUnverified() {
    return !hasPassedRecordCheck && hasHostName(transport.getSelf().address());
  }

  /** Looks up an unverified name, without waiting for the next check. */
  void verifyRecord() {
    if (isRecordUnverified()) {
      transport
          .isResolvable(transport.getSelf().address().host())
          .thenAccept(isResolvable -> {
            hasPassedRecordCheck |= isResolvable;
            onChecked.run();
          });
    }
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
        .thenCompose(
            isResolvable -> isResolvable ? dialOwnAddress() : checkPeerRecords(peerAddresses))
        .thenAccept(result -> finishCheck(result, !peerAddresses.isEmpty()));
  }

  private CompletableFuture<Result> dialOwnAddress() {
    ProcessInfo self = transport.getSelf();
    CompletableFuture<Channel> connection = new CompletableFuture<>();
    CompletableFuture<Result> result =
        connection.handle((channel, failure) -> {
          if (failure == null) {
            onConnected.accept(channel);
          }
          hasReachedItself |= PeerTransport.isSameProcess(failure);
          return isUnreachable(failure) ? Result.DIAL_FAILED : Result.NO_FAILURE;
        });
    transport.connect(Purpose.CONSENSUS, self.name(), self.address(), connection);
    return result;
  }

  /** A TLS failure or a handshake timeout does not count, since it may affect every member. */
  private static boolean isUnreachable(@Nullable Throwable failure) {
    return failure instanceof ConnectException
        || failure instanceof NoRouteToHostException
        || (failure instanceof HandshakeException rejected
            && rejected.getRejection().isRecycledAddress());
  }

  /** Tells a removed record from an outage of DNS, in which no other leader would be better. */
  private CompletableFuture<Result> checkPeerRecords(List<Address> addresses) {
    return addresses.stream()
        .filter(OwnAddressMonitor::hasHostName)
        .map(address -> transport.isResolvable(address.host()))
        .reduce(
            CompletableFuture.completedFuture(false),
            (first, second) -> first.thenCombine(second, Boolean::logicalOr))
        .thenApply(resolvesAny -> resolvesAny ? Result.RECORD_MISSING : Result.NO_FAILURE);
  }

  private void finishCheck(Result result, boolean hasPeers) {
    isChecking = false;
    hasPassedRecordCheck |= hasPeers && result != Result.RECORD_MISSING;
    isInconclusive = result == Result.DIAL_FAILED && !hasReachedItself;
    failureCount = result == Result.NO_FAILURE || isInconclusive ? 0 : failureCount + 1;
    onChecked.run();
  }

  private static boolean hasHostName(Address address) {
    return NetUtil.createByteArrayFromIpAddressString(address.host()) == null;
  }
}
