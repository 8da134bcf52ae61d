package io.rejoindb.testbed.load;

import io.rejoindb.testbed.history.Outcome;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Sends one request for each key of a list, and repeats those that fail. */
final class KeySweep {
  private final int[] keys;
  private final BitSet unsentKeys = new BitSet();
  private final BitSet failedKeys = new BitSet();
  private final IntFunction<Request> requestFactory;
  private final long timeoutNanos;
  private int nextIndex;

  /** The first failure since the last answer. The timeout runs from then. */
  private long firstFailureNanos = Long.MAX_VALUE;

  private KeySweep(int[] keys, IntFunction<Request> requestFactory, Duration timeout) {
    this.keys = keys;
    Arrays.stream(keys).forEach(unsentKeys::set);
    this.requestFactory = requestFactory;
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Sweeps {@code keys}, and returns those without an answer.
   *
   * @param retryTimeout for how long every request must fail before the sweep gives up
   */
  static BitSet run(
      RequestExecutor executor,
      int concurrency,
      int[] keys,
      IntFunction<Request> requestFactory,
      Duration retryTimeout)
      throws InterruptedException {
    var sweep = new KeySweep(keys, requestFactory, retryTimeout);
    do {
      ClosedLoopDriver.start(executor, concurrency, sweep::createNextRequest, sweep::recordResult)
          .awaitCompletion();
    } while (sweep.prepareNextPass());
    return sweep.unsentKeys;
  }

  private @Nullable Request createNextRequest() {
    int keyIndex = takeNextKey();
    return keyIndex < 0 ? null : requestFactory.apply(keyIndex);
  }

  private synchronized int takeNextKey() {
    while (nextIndex < keys.length && !isTimedOut()) {
      int keyIndex = keys[nextIndex++];
      if (unsentKeys.get(keyIndex)) {
        unsentKeys.clear(keyIndex);
        return keyIndex;
      }
    }
    return -1;
  }

  private synchronized void recordResult(Request request, Outcome outcome) {
    if (outcome.isFailure()) {
      failedKeys.set(request.keyIndex());
      firstFailureNanos = Math.min(firstFailureNanos, HistoryClock.getNanos());
    } else {
      firstFailureNanos = Long.MAX_VALUE;
    }
  }

  /** Returns whether there are failed keys, and time to repeat them. */
  private synchronized boolean prepareNextPass() {
    unsentKeys.or(failedKeys);
    failedKeys.clear();
    nextIndex = 0;
    return !unsentKeys.isEmpty() && !isTimedOut();
  }

  private boolean isTimedOut() {
    return HistoryClock.getNanos() - firstFailureNanos > timeoutNanos;
  }
}
