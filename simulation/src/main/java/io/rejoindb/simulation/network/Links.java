package io.rejoindb.simulation.network;

import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.simulation.kernel.EventLoop;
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

  Links() {}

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
