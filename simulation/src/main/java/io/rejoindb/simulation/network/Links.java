package io.rejoindb.simulation.network;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Which address can send to which. Each address stands for one machine. */
public final class Links {
  /** All addresses of a run. The port of an address is its index plus one. */
  public static final List<Address> ADDRESSES =
      IntStream.rangeClosed(1, Long.SIZE).mapToObj(port -> new Address("host", port)).toList();

  private final long[] cutMasks = new long[Long.SIZE];

  /** By the index of the destination. Zero stands for no limit. */
  private final long[] bytesPerSecond = new long[Long.SIZE];

  private static final long MIN_RETRANSMISSION_DELAY = 5 * MILLISECOND;
  private static final long MAX_RETRANSMISSION_DELAY = 200 * MILLISECOND;

  private final long[] sendDelays = new long[Long.SIZE];
  private final double[] lossRates = new double[Long.SIZE];

  Links() {}

  public void setSendDelay(Address source, long delay) {
    sendDelays[source.port() - 1] = delay;
  }

  /** Loses a share of the packets from {@code source}. As with TCP, that only delays messages. */
  public void setLossRate(Address source, double lossRate) {
    lossRates[source.port() - 1] = lossRate;
  }

  public double getLossRate(Address source) {
    return lossRates[source.port() - 1];
  }

  /** Later packets reveal a loss. Only repeated losses wait for the retransmission timeout. */
  long drawSendDelay(Address source, SeededRandom random) {
    long delay = sendDelays[source.port() - 1];
    double lossRate = getLossRate(source);
    if (lossRate > 0 && random.drawChance(lossRate)) {
      delay +=
          random.drawChance(lossRate * lossRate)
              ? MAX_RETRANSMISSION_DELAY
              : MIN_RETRANSMISSION_DELAY;
    }
    return delay;
  }

  /** Limits each link to {@code destination}. It applies while messages are not reordered. */
  public void setBandwidth(Address destination, long byteCountPerSecond) {
    bytesPerSecond[destination.port() - 1] = byteCountPerSecond;
  }

  long getTransferTime(Address destination, Envelope envelope) {
    long rate = bytesPerSecond[destination.port() - 1];
    return rate == 0
        ? 0
        : MessageCodec.getEncodedSize(envelope, PeerProtocol.LATEST) * EventLoop.SECOND / rate;
  }

  public boolean canSend(Address source, Address destination) {
    return (cutMasks[source.port() - 1] & getMask(destination)) == 0;
  }

  public boolean canConnect(Address first, Address second) {
    return canSend(first, second) && canSend(second, first);
  }

  void cut(Address source, Address destination) {
    if (!source.equals(destination)) {
      cutMasks[source.port() - 1] |= getMask(destination);
    }
  }

  void heal() {
    Arrays.fill(cutMasks, 0);
  }

  private static long getMask(Address address) {
    return 1L << (address.port() - 1);
  }
}
