package io.rejoindb.frontend;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One event loop with its client connections. Its state is written only on that loop. */
final class ConnectionLoop {
  private final EventLoop eventLoop;
  private final FrontendMetrics metrics = new FrontendMetrics();
  private final Set<ClientConnection> connections = new LinkedHashSet<>();

  private volatile boolean isUsed;
  private volatile long workCount;

  ConnectionLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns the monotonic time. */
  long getNanos() {
    return new NettyTaskLoop(eventLoop).getNanos();
  }

  FrontendMetrics getMetrics() {
    return metrics;
  }

  /** Returns the work done so far, in units of one small request. */
  long getWorkCount() {
    return workCount;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes it.
  void addWork(long amount) {
    workCount += amount;
  }

  /** Moves {@code channel} to this loop, and then runs {@code onMoved} here if it is still open. */
  void adoptChannel(Channel channel, Runnable onMoved) {
    if (eventLoop.inEventLoop()) {
      onMoved.run();
      return;
    }
    channel
        .deregister()
        .addListener(_ ->
            eventLoop
                .register(channel)
                .addListener(registration -> {
                  if (registration.isSuccess()) {
                    onMoved.run();
                  }
                }));
  }

  void addConnection(ClientConnection connection) {
    connections.add(connection);
    isUsed = true;
  }

  void removeConnection(ClientConnection connection) {
    connections.remove(connection);
  }

  /**
   * Runs {@code action} on this loop for each connection. It starts no thread for an unused loop.
   */
  void executeForEach(Consumer<ClientConnection> action) {
    if (isUsed && !eventLoop.isShuttingDown()) {
      new NettyTaskLoop(eventLoop).execute(() -> List.copyOf(connections).forEach(action));
    }
  }

  /** Runs {@code action} on this loop, unless {@code connection} has left it by then. */
  void executeIfPresent(ClientConnection connection, Runnable action) {
    if (!eventLoop.isShuttingDown()) {
      new NettyTaskLoop(eventLoop)
          .execute(() -> {
            if (connections.contains(connection)) {
              action.run();
            }
          });
    }
  }
}
