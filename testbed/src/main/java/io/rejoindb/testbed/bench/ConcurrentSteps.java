package io.rejoindb.testbed.bench;

import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs one step for each of several members or groups at once. */
final class ConcurrentSteps {
  /** A step that may block. */
  interface Step<T> {
    void run(T item) throws IOException, InterruptedException;
  }

  private ConcurrentSteps() {}

  /** Returns when all steps have ended. The first failure interrupts the others and is thrown. */
  static <T> void runForEach(Collection<T> items, Step<T> step)
      throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      var results = new ExecutorCompletionService<T>(threads);
      for (T item : items) {
        results.submit(() -> {
          step.run(item);
          return item;
        });
      }
      try {
        for (int index = 0; index < items.size(); index++) {
          results.take().get();
        }
      } catch (ExecutionException e) {
        if (e.getCause() instanceof RuntimeException failure) {
          throw failure;
        }
        throw new IOException(e.getCause());
      } finally {
        threads.shutdownNow();
      }
    }
  }
}
