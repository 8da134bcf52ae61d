package io.rejoindb.benchmarks.operations;

import io.rejoindb.client.Callback;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** A closed loop of {@code SET} on uniformly drawn keys, which ends when its client is closed. */
final class WriteLoop implements Callback<Boolean> {
  private static final int KEY_COUNT = 100_000;

  private final RejoinClient client;
  private final byte[] value;
  private final LongAdder writeCount = new LongAdder();
  private volatile boolean usesTokens;
  private volatile @Nullable RejoinException failure;

  WriteLoop(RejoinClient client, byte[] value) {
    this.client = client;
    this.value = value;
  }

  void start(int concurrency) {
    for (int count = 0; count < concurrency; count++) {
      submitWrite();
    }
  }

  /** Returns the writes per second over {@code duration}, and throws if any write has failed. */
  double measureRate(boolean withTokens, Duration duration) throws InterruptedException {
    usesTokens = withTokens;
    // The writes of the previous phase are still in flight.
    Thread.sleep(duration.dividedBy(4));
    long startCount = writeCount.sum();
    long startNanos = System.nanoTime();
    Thread.sleep(duration);
    RejoinException firstFailure = failure;
    if (firstFailure != null) {
      throw firstFailure;
    }
    return (writeCount.sum() - startCount) * 1e9 / (System.nanoTime() - startNanos);
  }

  @Override
  public void onSuccess(Boolean isSet) {
    writeCount.increment();
    submitWrite();
  }

  @Override
  public void onFailure(RejoinException cause) {
    failure = cause;
  }

  private void submitWrite() {
    Command<Boolean> set =
        Commands.set("key:" + ThreadLocalRandom.current().nextInt(KEY_COUNT), value);
    client.submit(usesTokens ? set : set.withoutToken(), this);
  }
}
