package io.rejoindb.testbed.load;

import io.rejoindb.testbed.history.Outcome;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fixed number of requests outstanding. Each answer sends the next request from the thread
 * that delivered it, so the driver has no thread or queue of its own.
 */
final class ClosedLoopDriver implements Driver {
  /** A failure can be reported inside the send call, so the next request must not recurse. */
  private static final Executor AFTER_FAILURE =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

  private final RequestExecutor executor;
  private final Supplier<@Nullable Request> requests;
  private final BiConsumer<Request, Outcome> resultListener;
  private final CountDownLatch completion;
  private volatile boolean isStopped;

  private ClosedLoopDriver(
      RequestExecutor executor,
      int concurrency,
      Supplier<@Nullable Request> requests,
      BiConsumer<Request, Outcome> resultListener) {
    this.executor = executor;
    this.requests = requests;
    this.resultListener = resultListener;
    completion = new CountDownLatch(concurrency);
  }

  /**
   * Starts sending.
   *
   * @param requests thread-safe; returns null when there are no more
   * @param resultListener thread-safe; receives each request with its outcome
   */
  static Driver start(
      RequestExecutor executor,
      int concurrency,
      Supplier<@Nullable Request> requests,
      BiConsumer<Request, Outcome> resultListener) {
    var driver = new ClosedLoopDriver(executor, concurrency, requests, resultListener);
    for (int index = 0; index < concurrency; index++) {
      driver.sendNextRequest();
    }
    return driver;
  }

  @Override
  public void requestStop() {
    isStopped = true;
  }

  @Override
  public void awaitCompletion() throws InterruptedException {
    completion.await();
  }

  private void sendNextRequest() {
    Request request = isStopped ? null : requests.get();
    if (request == null) {
      completion.countDown();
    } else {
      executor.execute(request, outcome -> handleResult(request, outcome));
    }
  }

  private void handleResult(Request request, Outcome outcome) {
    resultListener.accept(request, outcome);
    if (outcome.isFailure()) {
      AFTER_FAILURE.execute(this::sendNextRequest);
    } else {
      sendNextRequest();
    }
  }
}
