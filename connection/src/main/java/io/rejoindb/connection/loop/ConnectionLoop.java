package io.rejoindb.connection.loop;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.connection.metrics.CommandStatistics;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One event loop with its client connections. Its state is written only on that loop. */
public final class ConnectionLoop {
  private final EventLoop eventLoop;
  private final ConnectionMetrics metrics = new ConnectionMetrics();
  private final CommandStatistics commandStatistics = new CommandStatistics();
  private final Set<ManagedConnection> connections = new LinkedHashSet<>();

  private volatile boolean isUsed;
  private volatile long workCount;

  public ConnectionLoop(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  /** Returns the monotonic time. */
  public long getNanos() {
    return new NettyTaskLoop(eventLoop).getNanos();
  }

  public ConnectionMetrics getMetrics() {
    return metrics;
  }

  public CommandStatistics getCommandStatistics() {
    return commandStatistics;
  }

  /** Returns the work done so far, in units of one small request. */
  public long getWorkCount() {
    return workCount;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only this loop writes it.
  public void addWork(long amount) {
    workCount += amount;
  }

  /** Moves {@code channel} to this loop, and then runs {@code onMoved} here if it is still open. */
  public void adoptChannel(Channel channel, Runnable onMoved) {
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

  public void addConnection(ManagedConnection connection) {
    connections.add(connection);
    isUsed = true;
  }

  public void removeConnection(ManagedConnection connection) {
    connections.remove(connection);
  }

  /** Runs {@code action} on this loop, unless {@code connection} has left it by then. */
  public void executeIfPresent(ManagedConnection connection, Runnable action) {
    execute(() -> runIfPresent(connection, _ -> action.run()));
  }

  /** Runs {@code action} on this loop for each connection. */
  public void executeForEach(Consumer<ManagedConnection> action) {
    if (mayHaveConnections()) {
      execute(() -> listConnections().forEach(action));
    }
  }

  /** Returns false if a task would only start the thread of an unused loop. */
  boolean mayHaveConnections() {
    return isUsed;
  }

  List<ManagedConnection> listConnections() {
    return List.copyOf(connections);
  }

  void runIfPresent(ManagedConnection connection, Consumer<ManagedConnection> action) {
    if (connections.contains(connection)) {
      action.accept(connection);
    }
  }

  void execute(Runnable task) {
    if (!eventLoop.isShuttingDown()) {
      new NettyTaskLoop(eventLoop).execute(task);
    }
  }
}
