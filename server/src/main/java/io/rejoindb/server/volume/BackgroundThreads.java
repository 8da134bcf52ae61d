package io.rejoindb.server.volume;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Executors for occasional work. An idle replica keeps none of their threads. */
final class BackgroundThreads {
  private static final long KEEP_ALIVE_SECONDS = 30;

  private BackgroundThreads() {}

  /** Creates an executor with up to {@code threadCount} threads. Callers bound what they queue. */
  static ExecutorService createExecutor(String threadName, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            KEEP_ALIVE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(threadName).daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }
}
