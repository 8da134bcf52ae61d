package io.rejoindb.testbed.hostile;

import java.io.EOFException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;

/** Runs bursts of hostile connections against one leader, beside a probe of small requests. */
public final class HostileTraffic {
  /** An abandoned pipeline costs little time, so its burst asks for this many times as much. */
  private static final int ABANDONED_SIZE_FACTOR = 64;

  private static final int PROBE_VALUE_BYTES = 20_000;

  private final InetSocketAddress leader;
  private final HostileOptions options;
  private final SharedRecords records;

  /** Keeps the keys and tokens of this run apart from those that an earlier one left. */
  private final String keyPrefix = SharedRecords.TAG + UUID.randomUUID();

  private final AtomicLong keyCount = new AtomicLong();
  private final Queue<String> violations = new ConcurrentLinkedQueue<>();
  private final LongAdder completedCount = new LongAdder();
  private final LongAdder refusedCount = new LongAdder();
  private final LongAdder evictedCount = new LongAdder();

  private record Burst(RequestPattern pattern, ClientBehavior behavior, long seed) {}

  private HostileTraffic(InetSocketAddress leader, HostileOptions options) {
    this.leader = leader;
    this.options = options;
    records = new SharedRecords(options.seed());
  }

  /**
   * Stores about 12 MB of records, and runs all bursts.
   *
   * @param leader the leader of the slot of {@code {hostile}}, without authentication or TLS
   */
  public static HostileReport run(InetSocketAddress leader, HostileOptions options)
      throws IOException, InterruptedException {
    return new HostileTraffic(leader, options).runBursts();
  }

  private HostileReport runBursts() throws IOException, InterruptedException {
    try (CheckedConnection connection = new CheckedConnection(leader)) {
      for (Step write : records.createWrites()) {
        connection.runStep(write);
      }
    }
    LatencyProbe probe = LatencyProbe.start(leader, keyPrefix + "probe", PROBE_VALUE_BYTES);
    try (probe;
        ExecutorService executor = Executors.newFixedThreadPool(options.concurrentBurstCount())) {
      drawBursts().forEach(burst -> executor.execute(() -> runBurst(burst)));
    }
    violations.addAll(probe.getViolations());
    return new HostileReport(
        List.copyOf(violations),
        completedCount.sum(),
        refusedCount.sum(),
        evictedCount.sum(),
        probe.getRefusals(),
        probe.getLatencyMicros());
  }

  private List<Burst> drawBursts() {
    RandomGenerator random = new SplittableRandom(options.seed());
    List<Burst> bursts = new ArrayList<>();
    for (RequestPattern pattern : options.patterns()) {
      options
          .behaviors()
          .forEach(behavior -> bursts.add(new Burst(pattern, behavior, random.nextLong())));
    }
    Collections.shuffle(bursts, random);
    return bursts;
  }

  private void runBurst(Burst burst) {
    RandomGenerator random = new SplittableRandom(burst.seed);
    byte[] value = records.drawValue(random);
    long burstBytes =
        options.burstBytes() * (burst.behavior.isAbandoning() ? ABANDONED_SIZE_FACTOR : 1);
    int maxCount =
        Math.clamp(
            burstBytes / PipelineGenerator.estimateMinBytes(burst.pattern, value),
            1,
            options.maxConnectionCount());
    int connectionCount =
        random.nextBoolean() ? maxCount : (int) Math.pow(maxCount, random.nextDouble());
    PipelineGenerator generator =
        new PipelineGenerator(records, value, burstBytes / connectionCount);
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < connectionCount; index++) {
        executor.execute(() -> runConnection(burst, generator));
      }
    }
  }

  private void runConnection(Burst burst, PipelineGenerator generator) {
    try (CheckedConnection connection = new CheckedConnection(leader)) {
      List<Step> steps =
          generator.generateSteps(burst.pattern, keyPrefix + keyCount.incrementAndGet());
      connection.runPipeline(steps, burst.behavior, options.pause());
      completedCount.add(burst.behavior.isAbandoning() ? 0 : 1);
    } catch (IOException | InterruptedException | RuntimeException failure) {
      boolean isClosed =
          failure instanceof EOFException
              || (failure instanceof SocketException && !(failure instanceof ConnectException));
      if (failure instanceof UnexpectedReplyException reply && reply.isOverloadRefusal()) {
        refusedCount.increment();
      } else if (isClosed && burst.behavior != ClientBehavior.PROMPT) {
        evictedCount.increment();
      } else {
        violations.add(burst + ": " + failure);
      }
    }
  }
}
