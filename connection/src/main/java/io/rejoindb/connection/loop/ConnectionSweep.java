package io.rejoindb.connection.loop;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Visits all connections in slices, so that thousands of them delay no request or heartbeat.
 * Thread-safe.
 */
public final class ConnectionSweep {
  private static final int MAX_SLICE_COUNT = 250;

  private final ConnectionLoops loops;
  private final int connectionsPerSlice;
  private final long intervalNanos;
  private final Set<ConnectionLoop> busyLoops = ConcurrentHashMap.newKeySet();

  /**
   * Visits {@code connectionsPerSlice} connections of all loops together in each {@code interval},
   * or more if the sweep would otherwise take over {@link #MAX_SLICE_COUNT} intervals.
   */
  public ConnectionSweep(ConnectionLoops loops, int connectionsPerSlice, Duration interval) {
    this.loops = loops;
    this.connectionsPerSlice = connectionsPerSlice;
    intervalNanos = interval.toNanos();
  }

  /**
   * Starts to run {@code action} for the connections of each loop that has finished its last sweep.
   */
  public void startSweep(Consumer<ManagedConnection> action) {
    int sliceCount =
        Math.clamp(
            Math.ceilDiv(loops.getConnectionCount(), connectionsPerSlice), 1, MAX_SLICE_COUNT);
    for (ConnectionLoop loop : loops.getAllLoops()) {
      if (loop.mayHaveConnections() && busyLoops.add(loop)) {
        loop.execute(() -> {
          List<ManagedConnection> connections = loop.listConnections();
          visitSlice(
              loop, connections.iterator(), Math.ceilDiv(connections.size(), sliceCount), action);
        });
      }
    }
  }

  private void visitSlice(
      ConnectionLoop loop,
      Iterator<ManagedConnection> connections,
      int sliceSize,
      Consumer<ManagedConnection> action) {
    try {
      for (int count = 0; count < sliceSize && connections.hasNext(); count++) {
        loop.runIfPresent(connections.next(), action);
      }
    } finally {
      if (connections.hasNext()) {
        loop.getEventLoop()
            .schedule(
                () -> visitSlice(loop, connections, sliceSize, action),
                intervalNanos,
                TimeUnit.NANOSECONDS);
      } else {
        busyLoops.remove(loop);
      }
    }
  }
}
