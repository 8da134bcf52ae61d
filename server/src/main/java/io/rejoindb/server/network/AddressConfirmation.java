package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.server.transport.PeerTransport;
import io.rejoindb.server.transport.ProcessInfo;
import io.rejoindb.server.transport.Purpose;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * Has the peers connect to this process's advertised address, until one has succeeded. Consensus
 * needs only outbound connections, so nothing else notices a wrong address or a firewall. Runs on
 * the event loop.
 */
final class AddressConfirmation {
  /** The first round may have been too short for a connection. */
  private static final int UNREACHABLE_ROUND_COUNT = 3;

  private final PeerTransport transport;
  private final Runnable onChanged;
  private final Consumer<String> problemLog;
  private boolean isConfirmed;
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
    if (isConfirmed) {
      return Reachability.REACHABLE;
    }
    return failedRoundCount < UNREACHABLE_ROUND_COUNT
        ? Reachability.UNCONFIRMED
        : Reachability.UNREACHABLE;
  }

  /** A peer on an earlier protocol cannot check, and takes any address for reachable. */
  void requestCheck(Link link) {
    Frame request = new Frame.AddressCheckRequest();
    if (!link.supports(request)) {
      markConfirmed();
    } else if (!isConfirmed) {
      link.write(request);
      link.flush();
    }
  }

  /** Ends a round of requests, and starts the next. */
  void repeatRequests(Collection<Link> links) {
    if (isConfirmed || links.isEmpty()) {
      return;
    }
    links.forEach(this::requestCheck);
    if (++failedRoundCount == UNREACHABLE_ROUND_COUNT) {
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
    if (!isConfirmed) {
      isConfirmed = true;
      onChanged.run();
    }
  }
}
