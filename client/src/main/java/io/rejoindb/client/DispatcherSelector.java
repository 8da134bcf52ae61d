package io.rejoindb.client;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Selects the I/O thread of a call. Each thread has its own connections, so a group's calls use one
 * thread until they have a backlog there, and then all of them for a while. Thread-safe.
 */
final class DispatcherSelector {
  private static final int MIN_BACKLOG_COUNT = 16;
  private static final long SPREAD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long CONNECT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final List<Dispatcher> dispatchers;
  private final AtomicInteger countBeforeTopology = new AtomicInteger();
  private final Map<Integer, GroupLoad> loadsByGroup = new ConcurrentHashMap<>();

  DispatcherSelector(List<Dispatcher> dispatchers) {
    this.dispatchers = dispatchers;
  }

  Dispatcher selectDispatcher(Call<?> call) {
    Dispatcher first = dispatchers.get(0);
    if (dispatchers.size() == 1) {
      return first;
    }
    GroupRouter hint = first.findRouter(call.slot);
    if (hint == null) {
      boolean isBurst = countBeforeTopology.incrementAndGet() > MIN_BACKLOG_COUNT;
      return isBurst ? selectByNumber(call.slot) : first;
    }
    Dispatcher home = selectByNumber(hint.getGroupId());
    GroupRouter homeRouter = home.findRouter(call.slot);
    if (homeRouter == null) {
      return home;
    }
    Dispatcher spread = selectByNumber(call.slot);
    if (!getLoad(call, homeRouter).isSpread(call, homeRouter) || spread.equals(home)) {
      return home;
    }
    return findOrPrepareConnectedRouter(spread, call, homeRouter) == null ? home : spread;
  }

  /**
   * For a call from a callback. It stays on {@code current}, which saves a wake-up, unless that has
   * a backlog of over twice the other thread's. Otherwise a closed loop would never spread.
   */
  Dispatcher selectDispatcher(Call<?> call, Dispatcher current) {
    Dispatcher spread = selectByNumber(call.slot);
    GroupRouter currentRouter = current.findRouter(call.slot);
    if (currentRouter == null || spread.equals(current)) {
      return current;
    }
    int pendingCount = getPendingCount(call, currentRouter);
    if (pendingCount < MIN_BACKLOG_COUNT) {
      return current;
    }
    GroupRouter router = findOrPrepareConnectedRouter(spread, call, currentRouter);
    return router != null && 2 * getPendingCount(call, router) < pendingCount ? spread : current;
  }

  /** Returns null, and starts to connect, if {@code target} has no connection for {@code call}. */
  private @Nullable GroupRouter findOrPrepareConnectedRouter(
      Dispatcher target, Call<?> call, GroupRouter busyRouter) {
    GroupRouter router = target.findRouter(call.slot);
    if (router != null && router.hasEstablishedConnection()) {
      return router;
    }
    // A leader at its connection limit refuses that thread, whose calls would then time out.
    if (getLoad(call, busyRouter).tryStartConnect(call.startNanos)) {
      dispatchers.forEach(each -> each.prepareConnection(call.slot, busyRouter));
    }
    return null;
  }

  private GroupLoad getLoad(Call<?> call, GroupRouter router) {
    return loadsByGroup.computeIfAbsent(router.getGroupId(), id -> new GroupLoad(call.startNanos));
  }

  private static int getPendingCount(Call<?> call, GroupRouter router) {
    return router.shedder.getBacklog(call.getTrafficClass()).getPendingCount();
  }

  /** Concurrent updates may be lost, which only repeats one. */
  private static final class GroupLoad {
    private volatile long spreadEndNanos;
    private volatile long nextConnectNanos;

    GroupLoad(long nowNanos) {
      spreadEndNanos = nowNanos;
      nextConnectNanos = nowNanos;
    }

    boolean isSpread(Call<?> call, GroupRouter homeRouter) {
      if (spreadEndNanos - call.startNanos < SPREAD_NANOS / 2
          && getPendingCount(call, homeRouter) >= MIN_BACKLOG_COUNT) {
        spreadEndNanos = call.startNanos + SPREAD_NANOS;
      }
      return spreadEndNanos - call.startNanos > 0;
    }

    boolean tryStartConnect(long nowNanos) {
      boolean isDue = nowNanos - nextConnectNanos >= 0;
      if (isDue) {
        nextConnectNanos = nowNanos + CONNECT_INTERVAL_NANOS;
      }
      return isDue;
    }
  }

  private Dispatcher selectByNumber(int number) {
    return dispatchers.get(number % dispatchers.size());
  }
}
