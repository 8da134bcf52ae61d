package io.rejoindb.simulation.network;

import io.rejoindb.consensus.model.Address;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Which address can send to which. Each address stands for one machine. */
public final class Links {
  /** All addresses of a run. The port of an address is its index plus one. */
  public static final List<Address> ADDRESSES =
      IntStream.rangeClosed(1, Long.SIZE).mapToObj(port -> new Address("host", port)).toList();

  private final long[] cutMasks = new long[Long.SIZE];

  Links() {}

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
