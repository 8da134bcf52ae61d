package io.rejoindb.admin;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;

/** Runs blocking calls concurrently on virtual threads. */
public final class Parallel {
  /** Bounds the open sockets, yet overlaps the timeouts of a whole unreachable zone. */
  private static final int MAX_CONCURRENCY = 1_024;

  private Parallel() {}

  /** Returns the result of {@code function} for each input, in order. */
  public static <T, R> List<R> map(Collection<T> inputs, Function<T, R> function) {
    return map(inputs, MAX_CONCURRENCY, function);
  }

  /** Like {@link #map(Collection, Function)}, with at most {@code concurrency} calls at once. */
  public static <T, R> List<R> map(Collection<T> inputs, int concurrency, Function<T, R> function) {
    Semaphore permits = new Semaphore(concurrency);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<CompletableFuture<R>> results = new ArrayList<>();
      for (T input : inputs) {
        permits.acquireUninterruptibly();
        results.add(
            CompletableFuture.supplyAsync(() -> function.apply(input), executor)
                .whenComplete((_, _) -> permits.release()));
      }
      return results.stream().map(CompletableFuture::join).toList();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
