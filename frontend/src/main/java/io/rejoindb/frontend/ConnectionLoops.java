package io.rejoindb.frontend;

import io.netty.channel.EventLoop;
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
 */
final class ConnectionLoops {
  /** The work of opening a connection, which may include a TLS handshake. */
  static final int WORK_PER_CONNECTION = 20;

  static final int BYTES_PER_WORK_UNIT = 4 << 10;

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
  private final AtomicInteger connectionCount = new AtomicInteger();

  private final AtomicLong busyConnectionCount = new AtomicLong();
  private volatile boolean isLoadHeavy;
  private volatile boolean isGroupHot;
  private long windowStartNanos;
  private long windowStartWork;

  ConnectionLoops(EventLoop coreEventLoop, int workerLoopCount) {
    this(coreEventLoop, workerLoopCount, Channels::createEventLoop);
  }

  /** {@code loopFactory} creates a worker loop with the given name. */
  ConnectionLoops(
      EventLoop coreEventLoop, int workerLoopCount, Function<String, EventLoop> loopFactory) {
    coreLoop = new ConnectionLoop(coreEventLoop);
    windowStartNanos = coreLoop.getNanos();
    workerLoops =
        IntStream.range(0, 2 * workerLoopCount)
            .mapToObj(index -> new ConnectionLoop(loopFactory.apply("client-" + index)))
            .toList();
    allLoops = Stream.concat(Stream.of(coreLoop), workerLoops.stream()).toList();
  }

  ConnectionLoop getCoreLoop() {
    return coreLoop;
  }

  /** Returns the loop on which the connection with {@code connectionId} should be now. */
  ConnectionLoop chooseLoop(long connectionId) {
    return isLoadHeavy || isGroupHot
        ? workerLoops.get((int) (2 * connectionId % workerLoops.size()))
        : coreLoop;
  }

  /**
   * Returns the number by which a busy connection chooses its loop instead of its id. Consecutive
   * numbers spread a few busy connections evenly, whatever idle ones have the ids between theirs.
   */
  long takeBusyConnectionNumber() {
    return busyConnectionCount.getAndIncrement();
  }

  /** Returns the loop for a connection whose large requests would delay the others on its loop. */
  ConnectionLoop chooseBulkLoop(long connectionId) {
    return workerLoops.isEmpty()
        ? coreLoop
        : workerLoops.get((int) ((2 * connectionId + 1) % workerLoops.size()));
  }

  /**
   * Returns the loop for a new connection. Under load that is a bulk loop: a connection cannot move
   * during its TLS handshake, nor while its first pipeline runs.
   */
  ConnectionLoop chooseFirstLoop(long connectionId) {
    return chooseLoop(connectionId).equals(coreLoop) ? coreLoop : chooseBulkLoop(connectionId);
  }

  /** Uses the worker loops whatever this process's own load is, and starts them ahead of need. */
  void setGroupHot(boolean isHot) {
    isGroupHot = isHot && !workerLoops.isEmpty();
    if (isHot) {
      workerLoops.forEach(loop -> loop.getEventLoop().execute(() -> loop.addWork(1)));
    }
  }

  /**
   * Counts commands that {@code loop} has decoded, or for a backlog on a cold JVM, their time. On a
   * saturated machine that time is mostly a wait for a CPU.
   */
  void recordCommands(
      ConnectionLoop loop, int commandCount, long startNanos, boolean isMachineSaturated) {
    long timeUnitCount =
        commandCount >= MIN_BACKLOG_COMMAND_COUNT && loop.equals(coreLoop) && !isMachineSaturated
            ? (loop.getNanos() - startNanos) / NANOS_PER_WORK_UNIT
            : 0;
    recordWork(loop, Math.max(commandCount, timeUnitCount), startNanos);
  }

  /** Counts work that {@code loop}, the calling thread, has done. */
  void recordWork(ConnectionLoop loop, long amount, long nowNanos) {
    if (loop.equals(coreLoop) && nowNanos - windowStartNanos > WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowStartWork = loop.getWorkCount();
    }
    loop.addWork(amount);
    if (loop.equals(coreLoop)
        && !isLoadHeavy
        && !workerLoops.isEmpty()
        && loop.getWorkCount() - windowStartWork > HEAVY_WORK_PER_WINDOW) {
      isLoadHeavy = true;
      scheduleCoolingCheck();
    }
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  void addToConnectionCount(int amount) {
    connectionCount.addAndGet(amount);
  }

  /** Runs {@code action} for every connection, on its loop. Any thread may call it. */
  void executeForEach(Consumer<ClientConnection> action) {
    allLoops.forEach(loop -> loop.executeForEach(action));
  }

  List<CommandStatistics> listCommandStatistics() {
    return allLoops.stream()
        .map(loop -> loop.getMetrics().getRecorder().getCommandStatistics())
        .toList();
  }

  FrontendMetrics sumMetrics() {
    FrontendMetrics total = new FrontendMetrics();
    allLoops.forEach(loop -> total.addAll(loop.getMetrics()));
    return total;
  }

  void stopWorkerLoops() {
    workerLoops.stream()
        .filter(loop -> loop.getWorkCount() > 0)
        .forEach(loop -> loop.getEventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS));
  }

  private void scheduleCoolingCheck() {
    long startWork = sumWork();
    Runnable check =
        () -> {
          if (sumWork() - startWork < LIGHT_WORK_PER_SECOND * COOLING_INTERVAL_SECONDS) {
            isLoadHeavy = false;
            executeForEach(ClientConnection::updateLoopAssignment);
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
