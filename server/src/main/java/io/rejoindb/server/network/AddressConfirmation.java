package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import io.rejoindb.transport.Purpose;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * Has the peers connect to this process's advertised address, until one has succeeded, and again on
 * request. Consensus needs only outbound connections, so nothing else notices a wrong address or a
 * firewall. Runs on the event loop.
 */
final class AddressConfirmation {
  /** The first round may have been too short for a connection. */
  private static final int UNREACHABLE_ROUND_COUNT = 3;

  /** A busy machine must not lose the leadership over a few slow handshakes. */
  private static final int UNREACHABLE_RENEWAL_ROUND_COUNT = 5;

  private final PeerTransport transport;
  private final Runnable onChanged;
  private final Consumer<String> problemLog;
  private boolean isConfirmed;
  private boolean isPending = true;
  private int failedRoundCount;

  AddressConfirmation(PeerTransport transport, Runnable onChanged, Consumer<String> problemLog) {
    this.transport = transport;
    this.onChanged = onChanged;
    this.problemLog = problemLog;
    transport.accept(
        Purpose.ADDRESS_CHECK,
        channel -> {
          channel.close();
          markConfirmed();
        });
  }

  Reachability getReachability() {
    if (failedRoundCount >= getMaxRoundCount()) {
      return Reachability.UNREACHABLE;
    }
    return isConfirmed ? Reachability.REACHABLE : Reachability.UNCONFIRMED;
  }

  /** Makes the next rounds ask for another connection. The last one counts until they fail. */
  void requestRenewal() {
    isPending = true;
  }

  /** A peer on an earlier protocol cannot check, and takes any address for reachable. */
  void requestCheck(Link link) {
    Frame request = new Frame.AddressCheckRequest();
    if (!link.supports(request)) {
      markConfirmed();
    } else if (isPending) {
      link.write(request);
      link.flush();
    }
  }

  /**
   * Ends a round of requests, and starts the next. A silent peer shows nothing about the address.
   */
  void repeatRequests(Collection<Link> allLinks) {
    List<Link> links =
        isPending ? allLinks.stream().filter(link -> !link.isSilent()).toList() : List.of();
    if (links.isEmpty()) {
      return;
    }
    // Without hairpin routing the renewals never end, so each begins with a single peer.
    int peerCount = isConfirmed && failedRoundCount == 0 ? 1 : links.size();
    failedRoundCount++;
    links.stream().limit(peerCount).forEach(this::requestCheck);
    if (failedRoundCount == getMaxRoundCount()) {
      problemLog.accept(
          "no peer can connect to the advertised address "
              + transport.getSelf().address()
              + ", so this process avoids the leadership; check --advertise and the firewall");
      onChanged.run();
    }
  }

  void checkPeerAddress(ProcessInfo peer) {
    transport
        .connect(Purpose.ADDRESS_CHECK, peer.name(), peer.address())
        .thenAccept(Channel::close);
  }

  private void markConfirmed() {
    isConfirmed = true;
    isPending = false;
    failedRoundCount = 0;
    onChanged.run();
  }

  private int getMaxRoundCount() {
    return isConfirmed ? UNREACHABLE_RENEWAL_ROUND_COUNT : UNREACHABLE_ROUND_COUNT;
  }
}
