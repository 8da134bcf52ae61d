package io.rejoindb.simulation.network;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.simulation.kernel.Environment;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The transport of one core. Like the server's, it keeps dialing the published address of every
 * member and the addresses in the core's membership, and either side's dial connects both.
 */
public final class Endpoint {
  private static final long MIN_DIAL_INTERVAL = 10 * MILLISECOND;
  private static final long MAX_DIAL_INTERVAL = 400 * MILLISECOND;

  private final SimulatedNetwork network;
  private final Environment environment;
  private final Peer peer;
  private final Address address;
  private final Receiver receiver;

  /** This side's view. The other side may have gone without notice. */
  private final List<Endpoint> connections = new ArrayList<>();

  private final long[] lastArrivalTimes = new long[Links.ADDRESSES.size()];
  private Map<MemberName, Address> seatAddresses = Map.of();
  private long dialInterval;
  private long dialRound;
  private boolean closed;

  Endpoint(
      SimulatedNetwork network,
      Environment environment,
      Peer peer,
      Address address,
      Receiver receiver) {
    this.network = network;
    this.environment = environment;
    this.peer = peer;
    this.address = address;
    this.receiver = receiver;
  }

  public void send(Peer recipient, Envelope envelope) {
    Endpoint destination = findConnection(recipient);
    if (destination != null) {
      network.transmit(this, destination, envelope);
    }
  }

  public void setMembership(Membership membership) {
    Map<MemberName, Address> addresses = new LinkedHashMap<>();
    for (Seat seat : membership.seats()) {
      if (seat.address() != null) {
        addresses.put(seat.name(), seat.address());
      }
    }
    if (!addresses.equals(seatAddresses)) {
      seatAddresses = addresses;
      restartDialing();
    }
  }

  /** Stops the endpoint. Peers learn of it promptly only if {@code resetConnections}. */
  public void close(boolean resetConnections) {
    closed = true;
    network.remove(this, resetConnections);
  }

  Peer getPeer() {
    return peer;
  }

  Address getAddress() {
    return address;
  }

  boolean isClosed() {
    return closed;
  }

  List<Endpoint> listConnections() {
    return List.copyOf(connections);
  }

  /** Lengthens {@code delay} so that the message does not overtake an earlier one, as with TCP. */
  long keepOrder(Endpoint source, long delay, long transferTime) {
    int index = source.address.port() - 1;
    long time = environment.loop().getTime();
    lastArrivalTimes[index] = Math.max(lastArrivalTimes[index], time + delay) + transferTime;
    return lastArrivalTimes[index] - time;
  }

  void receive(Endpoint source, Envelope envelope) {
    if (!closed && connections.contains(source)) {
      receiver.deliverMessage(source.peer, envelope);
    }
  }

  void receivePart(Endpoint source) {
    if (!closed && connections.contains(source)) {
      receiver.deliver(replica -> replica.onPartialMessage(source.peer));
    }
  }

  void disconnect(Endpoint other) {
    if (!closed && connections.remove(other)) {
      restartDialing();
      receiver.deliver(replica -> replica.onPeerDisconnected(other.peer));
    }
  }

  void restartDialing() {
    dialInterval = MIN_DIAL_INTERVAL;
    scheduleDial(++dialRound);
  }

  private void scheduleDial(long round) {
    long delay = environment.random().nextLong(dialInterval / 8, dialInterval);
    dialInterval = Math.min(MAX_DIAL_INTERVAL, 4 * dialInterval);
    environment
        .loop()
        .schedule(
            delay,
            () -> {
              if (round == dialRound && !closed && (receiver.isPaused() || !dialAll())) {
                scheduleDial(round);
              }
            });
  }

  /** Returns whether every known address is connected. */
  private boolean dialAll() {
    Map<MemberName, Address> published = network.getPublishedAddresses();
    boolean complete = true;
    for (var entry : published.entrySet()) {
      complete &= dial(entry.getKey(), entry.getValue());
    }
    for (var entry : seatAddresses.entrySet()) {
      if (!entry.getValue().equals(published.get(entry.getKey()))) {
        complete &= dial(entry.getKey(), entry.getValue());
      }
    }
    return complete;
  }

  private boolean dial(MemberName name, Address target) {
    if (closed || (target.equals(address) && name.equals(peer.name()))) {
      return true;
    }
    Endpoint listener = network.findListener(target, name);
    if (listener != null && connections.contains(listener)) {
      return true;
    }
    if (!network.getLinks().canConnect(address, target)) {
      return false;
    }
    if (listener == null) {
      if (!network.isSilent(target)) {
        receiver.deliver(replica -> replica.onConnectionRefused(target));
      }
      return false;
    }
    if (listener.receiver.isPaused()) {
      return false;
    }
    connect(listener);
    listener.connect(this);
    return true;
  }

  private void connect(Endpoint other) {
    if (closed || other.closed) {
      return;
    }
    if (!connections.contains(other)) {
      connections.add(other);
    }
    receiver.deliver(replica -> replica.onPeerConnected(other.peer));
  }

  private @Nullable Endpoint findConnection(Peer recipient) {
    for (Endpoint connection : connections) {
      if (connection.peer.process().equals(recipient.process())) {
        return connection;
      }
    }
    return null;
  }
}
