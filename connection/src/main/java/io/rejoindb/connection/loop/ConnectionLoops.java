package io.rejoindb.connection.loop;

import io.netty.channel.EventLoop;
import io.rejoindb.connection.metrics.CommandStatistics;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.transport.Channels;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides on which event loop a connection runs. Under light load that is the core's loop, where a
 * read wakes no other thread. Under heavy load connections move to worker loops, whose threads
 * start then, so that they run in parallel and cannot delay heartbeats.
 *
 * <p>A process that runs no consensus uses {@link #createFixed} instead.
 */
public final class ConnectionLoops {
  /** The work of opening a connection, which may include a TLS handshake. */
  public static final int WORK_PER_CONNECTION = 20;

  public static final int BYTES_PER_WORK_UNIT = 4 << 10;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long HEAVY_WORK_PER_WINDOW = 1_000;

  /** So the load is also heavy once decoding backlogs has taken 25 ms of a window. */
  private static final long NANOS_PER_WORK_UNIT = TimeUnit.MICROSECONDS.toNanos(25);

  private static final int MIN_BACKLOG_COMMAND_COUNT = 16;
  private static final long COOLING_INTERVAL_SECONDS = 2;
  private static final long LIGHT_WORK_PER_SECOND = 2_500;

  private final ConnectionLoop coreLoop;

  /** Those at odd indexes are for bulk connections. */
  private final List<ConnectionLoop> workerLoops;

  private final List<ConnectionLoop> allLoops;
  private final boolean isFixed;
  private final AtomicInteger connectionCount = new AtomicInteger();

  private final AtomicLong busyConnectionCount = new AtomicLong();
  private volatile boolean isLoadHeavy;
  private volatile boolean isGroupHot;
  private long windowStartNanos;
  private long windowStartWork;

  public ConnectionLoops(EventLoop coreEventLoop, int workerLoopCount) {
    this(coreEventLoop, workerLoopCount, Channels::createEventLoop);
  }

  /** {@code loopFactory} creates a worker loop with the given name. */
  public ConnectionLoops(
      EventLoop coreEventLoop, int workerLoopCount, Function<String, EventLoop> loopFactory) {
    this(
        coreEventLoop,
        IntStream.range(0, 2 * workerLoopCount)
            .mapToObj(index -> loopFactory.apply("client-" + index))
            .toList(),
        false);
  }

  private ConnectionLoops(
      EventLoop coreEventLoop, List<EventLoop> workerEventLoops, boolean isFixed) {
    this.isFixed = isFixed;
    coreLoop = new ConnectionLoop(coreEventLoop);
    windowStartNanos = coreLoop.getNanos();
    workerLoops = workerEventLoops.stream().map(ConnectionLoop::new).toList();
    allLoops = Stream.concat(Stream.of(coreLoop), workerLoops.stream()).toList();
  }

  /**
   * Assigns new connections to {@code eventLoops} in turn, and never moves one. The caller stops
   * the event loops.
   *
   * @param acceptingLoop takes the part of the core's loop; it may be one of {@code eventLoops}
   */
  public static ConnectionLoops createFixed(EventLoop acceptingLoop, List<EventLoop> eventLoops) {
    return new ConnectionLoops(acceptingLoop, eventLoops, true);
  }

  public boolean isFixed() {
    return isFixed;
  }

  public ConnectionLoop getCoreLoop() {
    return coreLoop;
  }

  /** Returns the loop on which the connection with {@code connectionId} should be now. */
  public ConnectionLoop chooseLoop(long connectionId) {
    return isLoadHeavy || isGroupHot
        ? workerLoops.get((int) (2 * connectionId % workerLoops.size()))
        : coreLoop;
  }

  /**
   * Returns the number by which a busy connection chooses its loop instead of its id. Consecutive
   * numbers spread a few busy connections evenly, whatever idle ones have the ids between theirs.
   */
  public long takeBusyConnectionNumber() {
    return busyConnectionCount.getAndIncrement();
  }

  /** Returns the loop for a connection whose large requests would delay the others on its loop. */
  public ConnectionLoop chooseBulkLoop(long connectionId) {
    if (isFixed) {
      return workerLoops.get((int) (connectionId % workerLoops.size()));
    }
    return workerLoops.isEmpty()
        ? coreLoop
        : workerLoops.get((int) ((2 * connectionId + 1) % workerLoops.size()));
  }

  /**
   * Returns the loop for a new connection. Under load that is a bulk loop: a connection cannot move
   * during its TLS handshake, nor while its first pipeline runs.
   */
  public ConnectionLoop chooseFirstLoop(long connectionId) {
    return !isFixed && chooseLoop(connectionId).equals(coreLoop)
        ? coreLoop
        : chooseBulkLoop(connectionId);
  }

  /** Uses the worker loops whatever this process's own load is. */
  public void setGroupHot(boolean isHot) {
    isGroupHot = isHot && !workerLoops.isEmpty();
  }

  /**
   * Counts commands that {@code loop} has decoded, or for a backlog on a cold JVM, their time. On a
   * saturated machine that time is mostly a wait for a CPU.
   */
  public void recordCommands(
      ConnectionLoop loop, int commandCount, long startNanos, boolean isMachineSaturated) {
    long timeUnitCount =
        commandCount >= MIN_BACKLOG_COMMAND_COUNT && loop.equals(coreLoop) && !isMachineSaturated
            ? (loop.getNanos() - startNanos) / NANOS_PER_WORK_UNIT
            : 0;
    recordWork(loop, Math.max(commandCount, timeUnitCount), startNanos);
  }

  /** Counts work that {@code loop}, the calling thread, has done. */
  public void recordWork(ConnectionLoop loop, long amount, long nowNanos) {
    if (loop.equals(coreLoop) && nowNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowStartWork = loop.getWorkCount();
    }
    loop.addWork(amount);
    if (loop.equals(coreLoop)
        && !isLoadHeavy
        && !isFixed
        && !workerLoops.isEmpty()
        && loop.getWorkCount() - windowStartWork > HEAVY_WORK_PER_WINDOW) {
      isLoadHeavy = true;
      scheduleCoolingCheck();
    }
  }

  public int getConnectionCount() {
    return connectionCount.get();
  }

  public void addToConnectionCount(int amount) {
    connectionCount.addAndGet(amount);
  }

  /** Runs {@code action} for every connection, on its loop. Any thread may call it. */
  public void executeForEach(Consumer<ManagedConnection> action) {
    allLoops.forEach(loop -> loop.executeForEach(action));
  }

  List<ConnectionLoop> getAllLoops() {
    return allLoops;
  }

  public List<CommandStatistics> listCommandStatistics() {
    return allLoops.stream().map(ConnectionLoop::getCommandStatistics).toList();
  }

  public ConnectionMetrics sumMetrics() {
    ConnectionMetrics total = new ConnectionMetrics();
    allLoops.forEach(loop -> total.addAll(loop.getMetrics()));
    return total;
  }

  public void stopWorkerLoops() {
    workerLoops.stream()
        .filter(loop -> !isFixed && (loop.getWorkCount() > 0 || loop.mayHaveConnections()))
        .forEach(loop -> loop.getEventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS));
  }

  private void scheduleCoolingCheck() {
    long startWork = sumWork();
    Runnable check =
        () -> {
          if (sumWork() - startWork < LIGHT_WORK_PER_SECOND * COOLING_INTERVAL_SECONDS) {
            isLoadHeavy = false;
            executeForEach(ManagedConnection::updateLoopAssignment);
          } else {
            scheduleCoolingCheck();
          }
        };
    coreLoop.getEventLoop().schedule(check, COOLING_INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  private long sumWork() {
    return allLoops.stream().mapToLong(ConnectionLoop::getWorkCount).sum();
  }
}
