package io.rejoindb.topology;

import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.topology.GossipMessage.SeatRequest;
import io.rejoindb.topology.GossipMessage.Seats;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the other members of this replica's group if none runs at a known address. Each of them
 * dials the group's observers, which return the addresses from which the others have done so.
 */
final class Rendezvous {
  private static final int TICKS_PER_ATTEMPT = 3;
  private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(2);

  private final Topology topology;
  private final GossipHost host;
  private final Set<MemberAddress> pendingTargets = new HashSet<>();
  private long isolatedTickCount;

  Rendezvous(Topology topology, GossipHost host) {
    this.topology = topology;
    this.host = host;
  }

  void runTick() {
    isolatedTickCount = host.isIsolated() ? isolatedTickCount + 1 : 0;
    if (isolatedTickCount > 0 && isolatedTickCount % TICKS_PER_ATTEMPT == 0) {
      Observers.choose(topology.getObserverLayout(), topology.getOwnGroup()).listSeats().stream()
          .flatMap(seat -> topology.listSeatCandidates(seat).stream())
          .distinct()
          .toList()
          .forEach(this::dialObserver);
    }
  }

  private void dialObserver(MemberAddress target) {
    if (pendingTargets.add(target)) {
      host.connect(
          target.name(),
          target.address(),
          link -> {
            pendingTargets.remove(target);
            requestAddresses(link);
          });
    }
  }

  private void requestAddresses(@Nullable GossipLink link) {
    if (link != null) {
      host.schedule(ANSWER_TIMEOUT, link::close);
      requestSeats(link, topology.getOwnGroup(), seats -> host.dialPeers(seats.peers()));
    }
  }

  /** Closes {@code link} after the answer, or at once if its protocol has no such request. */
  static void requestSeats(GossipLink link, GroupId group, Consumer<Seats> onAnswered) {
    if (!link.getProtocol().isAtLeast(PeerProtocol.V5)) {
      link.close();
      return;
    }
    link.setReceiver((_, message) -> {
      if (message instanceof Seats seats) {
        onAnswered.accept(seats);
      }
      link.close();
    });
    link.send(new SeatRequest(group));
  }
}
