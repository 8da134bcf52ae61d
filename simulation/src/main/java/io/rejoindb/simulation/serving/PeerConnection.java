package io.rejoindb.simulation.serving;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;

/** A TCP connection between the frontends of two processes. Some are slow, and some break. */
final class PeerConnection {
  private static final long MAX_LATENCY = 2 * MILLISECOND;
  private static final long MAX_STALL = 3_000 * MILLISECOND;
  private static final long RETRANSMISSION_INTERVAL = 200 * MILLISECOND;
  private static final int SOCKET_BUFFER_BYTES = 64 << 10;

  final End initiator;
  final End acceptor;

  private final Cluster cluster;
  private final SeededRandom random;
  private final double faultProbability;

  /** The socket of one process. */
  final class End implements SimulatedChannel.RemoteEnd {
    final SimulatedChannel channel = new SimulatedChannel(this, SOCKET_BUFFER_BYTES);

    private final ReplicaProcess process;
    private boolean isDeliveryScheduled;

    private End(ReplicaProcess process) {
      this.process = process;
    }

    @Override
    public void onBytesSent() {
      if (!isDeliveryScheduled) {
        isDeliveryScheduled = true;
        transmit(
            random.drawChance(faultProbability) ? drawStall() : random.nextLong(MAX_LATENCY),
            this::deliverBytes);
        if (random.drawChance(faultProbability / 4)) {
          channel.resetConnection();
        }
      }
    }

    /** Also stands for the exit of the process. Bytes in transit may arrive first. */
    @Override
    public void onClosed() {
      transmit(drawStall(), getOtherEnd().channel::resetConnection);
    }

    private long drawStall() {
      return random.nextLong(random.nextBoolean() ? MAX_STALL : MAX_STALL / 10);
    }

    private void deliverBytes() {
      isDeliveryScheduled = false;
      getOtherEnd().channel.addReceivedBytes(channel.takeSentBytes());
    }

    private void transmit(long delay, Runnable arrival) {
      cluster
          .getEnvironment()
          .loop()
          .schedule(
              delay,
              () -> {
                if (cluster
                    .getNetwork()
                    .getLinks()
                    .canSend(process.getAddress(), getOtherEnd().process.getAddress())) {
                  arrival.run();
                } else {
                  transmit(RETRANSMISSION_INTERVAL, arrival);
                }
              });
    }

    private End getOtherEnd() {
      return equals(initiator) ? acceptor : initiator;
    }
  }

  PeerConnection(
      Cluster cluster, ReplicaProcess initiatingProcess, ReplicaProcess acceptingProcess) {
    this.cluster = cluster;
    random = cluster.getEnvironment().random().fork();
    faultProbability = random.nextBoolean() ? 0.4 : 0;
    initiator = new End(initiatingProcess);
    acceptor = new End(acceptingProcess);
  }
}
