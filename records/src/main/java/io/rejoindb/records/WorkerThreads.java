package io.rejoindb.records;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.records.execution.session.Workers;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.Executor;

/** The threads of the request path's workers. They are pooled with the rest of the process. */
final class WorkerThreads implements Workers {
  private static final int THREAD_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors(), 4, 8);

  private final Map<Pool, Executor> executors =
      new EnumMap<>(
          Map.of(
              Pool.SHORT_READS, new PooledExecutor("read-worker", 2 * THREAD_COUNT),
              Pool.LONG_READS, new PooledExecutor("long-read", THREAD_COUNT / 2),
              Pool.LONG_WRITES, new PooledExecutor("long-write", THREAD_COUNT),
              Pool.CHANGE_FEED, new PooledExecutor("change-feed", 2),
              Pool.REPLY_SLICES, new PooledExecutor("reply-worker", THREAD_COUNT)));

  @Override
  public void executeTask(Pool pool, Runnable task) {
    requireNonNull(executors.get(pool)).execute(task);
  }
}
