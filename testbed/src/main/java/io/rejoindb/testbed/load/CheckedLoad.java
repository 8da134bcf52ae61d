package io.rejoindb.testbed.load;

import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.check.HistoryChecker;
import io.rejoindb.testbed.history.HistoryWriter;
import io.rejoindb.testbed.history.Operation;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.history.WriteIds;
import io.rejoindb.testbed.report.LoadRecorder;
import io.rejoindb.testbed.report.LoadReport;
import io.rejoindb.testbed.report.Progress;
import io.rejoindb.testbed.report.Statistics;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Load whose every request is recorded, measured and checked.
 *
 * {@snippet :
 * try (CheckedLoad load = CheckedLoad.start(client, layout, options, historyFile)) {
 *   // Inject faults.
 *   load.stop();
 *   // Kill and restart every replica.
 *   load.readBack(Duration.ofMinutes(1));
 *   LoadReport report = load.check();
 * }
 * }
 *
 * <p>One thread controls a load. {@link #getProgress} and {@link #markEvent} are thread-safe.
 */
public final class CheckedLoad implements AutoCloseable {
  private static final String FIRST_PHASE = "load";
  private static final String DEFAULT_KEY_VALUE_SPACE = "bench";
  private static final Duration PRELOAD_RETRY_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_SWEEP_CONCURRENCY = 1024;
  private static final int MAX_SWEEP_BYTES = 16 << 20;

  private final LoadOptions options;
  private final Path historyFile;
  private final KeySpace keys;
  private final RequestFactory requests;
  private final LoadRecorder recorder;
  private final HistoryWriter history;
  private final RequestExecutor executor;
  private final List<Driver> drivers = new ArrayList<>();
  private @Nullable Statistics statistics;

  private CheckedLoad(
      CommandSender sender, ClusterLayout layout, LoadOptions options, Path historyFile)
      throws IOException {
    this.options = options;
    this.historyFile = historyFile;
    int sourceId = WriteIds.drawSourceId(new SecureRandom());
    keys = createKeySpace(options, layout, sourceId);
    Workload workload =
        switch (options.workload()) {
          case ORDERS -> new OrderWorkload(keys, options.valueSizes());
          case KEY_VALUE -> new KeyValueWorkload(keys, options.valueSizes());
        };
    KeySampler sampler = KeySampler.create(options.distribution(), options.zipfExponent(), keys);
    requests = new RequestFactory(workload, sampler, keys.keyCount(), sourceId);
    recorder =
        new LoadRecorder(
            layout.initialGroupCount(), options.seriesInterval(), options.keepsTimelines());
    history = new HistoryWriter(historyFile, sourceId);
    executor = new RequestExecutor(sender, keys, requests, history, recorder);
  }

  /** Starts load with exactly-once writes through {@code client}, which stays open. */
  public static CheckedLoad start(
      RejoinClient client, ClusterLayout layout, LoadOptions options, Path historyFile)
      throws IOException, InterruptedException {
    return start(new ClientSender(client, true), layout, options, historyFile);
  }

  /**
   * Preloads and warms up if {@code options} say so, and returns with the measurement running.
   *
   * @param historyFile is created and must not exist
   */
  public static CheckedLoad start(
      CommandSender sender, ClusterLayout layout, LoadOptions options, Path historyFile)
      throws IOException, InterruptedException {
    var load = new CheckedLoad(sender, layout, options, historyFile);
    try {
      if (options.preload()) {
        load.preloadKeys();
      }
      Duration warmUp = options.computeWarmUp();
      if (warmUp.isPositive()) {
        load.recorder.startWarmUp(HistoryClock.getNanos());
        load.changePacing(options.pacing());
        Thread.sleep(warmUp);
        load.startPhase(FIRST_PHASE);
      } else {
        load.startPhase(FIRST_PHASE);
        load.changePacing(options.pacing());
      }
      return load;
    } catch (IOException | InterruptedException | RuntimeException e) {
      load.close();
      throw e;
    }
  }

  /** Starts a part of the run that the report summarizes by itself, as well as in the total. */
  public void startPhase(String name) {
    recorder.startPhase(name, HistoryClock.getNanos());
  }

  /** Replaces the pacing, without waiting for outstanding requests. */
  public void changePacing(Pacing pacing) {
    drivers.forEach(Driver::requestStop);
    double readShare = pacing.readShare();
    drivers.add(
        switch (pacing) {
          case Pacing.OpenLoop openLoop ->
              OpenLoopDriver.start(
                  executor, openLoop.totalRate(), () -> requests.drawRequest(readShare));
          case Pacing.ClosedLoop closedLoop ->
              ClosedLoopDriver.start(
                  executor,
                  closedLoop.concurrency(),
                  () -> requests.drawRequest(readShare),
                  (_, _) -> {});
        });
  }

  /** Marks the present moment in the latency plot. */
  public void markEvent(String label) {
    recorder.markEvent(label, HistoryClock.getNanos());
  }

  public Progress getProgress() {
    return recorder.getProgress();
  }

  /** Stops sending, waits for every outstanding request, and returns the measurements. */
  public Statistics stop() throws InterruptedException {
    if (statistics == null) {
      drivers.forEach(Driver::requestStop);
      recorder.endPhase(HistoryClock.getNanos());
      for (Driver driver : drivers) {
        driver.awaitCompletion();
      }
      statistics = recorder.computeStatistics(HistoryClock.getNanos());
    }
    return statistics;
  }

  /**
   * Stops the load and reads every key that it wrote. A key that stays unreadable is a violation.
   *
   * @param retryTimeout for how long every read must fail before the read-back gives up
   */
  public void readBack(Duration retryTimeout) throws InterruptedException {
    stop();
    IntStream indexes =
        options.readsAllKeys()
            ? IntStream.range(0, keys.keyCount())
            : requests.getWrittenKeys().stream();
    BitSet unreadKeys =
        sweepKeys(sampleKeys(indexes.toArray()), requests::createReadBack, retryTimeout);
    long nowNanos = HistoryClock.getNanos();
    unreadKeys.stream()
        .forEach(index ->
            history.append(
                new Operation(
                    keys.getKeyId(index),
                    nowNanos,
                    nowNanos,
                    Outcome.NOT_APPLIED,
                    requests.createReadBack(index).action())));
  }

  /** Stops the load, completes the history and checks it. */
  public LoadReport check() throws IOException, InterruptedException {
    return new LoadReport(
        finishWithoutCheck().statistics(), HistoryChecker.check(historyFile), null);
  }

  /** Stops the load and completes the history, to be checked together with other histories. */
  public LoadReport finishWithoutCheck() throws IOException, InterruptedException {
    var report = new LoadReport(stop(), null, null);
    history.close();
    return report;
  }

  /** Stops the load. If the calling thread is interrupted, the history stays incomplete. */
  @Override
  public void close() throws IOException {
    try {
      finishWithoutCheck();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private int[] sampleKeys(int[] indexes) {
    int count = Math.min(indexes.length, options.maxReadBackCount());
    return IntStream.range(0, count)
        .map(rank -> indexes[(int) ((long) rank * indexes.length / count)])
        .toArray();
  }

  private void preloadKeys() throws IOException, InterruptedException {
    BitSet failedKeys =
        sweepKeys(keys.listInPreloadOrder(), requests::createWrite, PRELOAD_RETRY_TIMEOUT);
    if (!failedKeys.isEmpty()) {
      throw new IOException(
          "the preload could not write %d of %d keys"
              .formatted(failedKeys.cardinality(), keys.keyCount()));
    }
  }

  private BitSet sweepKeys(int[] indexes, IntFunction<Request> factory, Duration retryTimeout)
      throws InterruptedException {
    int concurrency =
        options.valueSizes() instanceof ValueSizes.Fixed(long byteCount)
            ? Math.clamp(MAX_SWEEP_BYTES / byteCount, 1, MAX_SWEEP_CONCURRENCY)
            : MAX_SWEEP_CONCURRENCY;
    return KeySweep.run(executor, concurrency, indexes, factory, retryTimeout);
  }

  private static KeySpace createKeySpace(LoadOptions options, ClusterLayout layout, int sourceId) {
    String defaultName =
        options.workload() == LoadOptions.WorkloadKind.ORDERS
            ? "orders-" + Integer.toHexString(sourceId)
            : DEFAULT_KEY_VALUE_SPACE;
    return new KeySpace(
        Objects.requireNonNullElse(options.keySpace(), defaultName),
        options.computeKeyCount(layout.initialGroupCount()),
        layout,
        options.onlyGroup());
  }
}
