package io.rejoindb.server.warmup;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.local.LocalIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.server.frontend.LocalFrontend;
import io.rejoindb.server.gossip.Topology;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends requests through a {@link MemoryGroup}, and moves its leader. The JVM then has initialized,
 * linked and compiled the code that a follower would otherwise first run while its group's clients
 * wait for it to take over. See journal/leader-warm-up.md.
 */
public final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);

  /** Leaves the compiler to the rejoin of the real replica first. */
  private static final Duration START_DELAY = Duration.ofMillis(300);

  /** Long, so that the replicas of a machine do not all warm up when the shortage ends. */
  private static final Duration MAX_RETRY_DELAY = Duration.ofMinutes(2);

  /** The interpreter reports every 128th invocation, and C1 compiles a method after 200. */
  private static final int ROUND_COUNT = 280;

  private static final int ROUNDS_PER_CONNECTION = 40;
  private static final int PARTITION_COUNT = 64;
  private static final String VALUE = "v".repeat(300);
  private static final ClusterId CLUSTER_ID = new ClusterId(new UUID(0, 0));

  /** Static, because compiled code belongs to the JVM. */
  private static final AtomicBoolean HAS_STARTED = new AtomicBoolean();

  private LeaderWarmUp() {}

  /**
   * Runs the warm-up on a new thread, once per JVM, unless {@code isNeeded} is false by then. It
   * waits while {@code isShortOfCpu}: with its compilations, it is half the cost of a start.
   */
  public static void startOnce(BooleanSupplier isNeeded, BooleanSupplier isShortOfCpu) {
    if (HAS_STARTED.compareAndSet(false, true)) {
      Thread.ofPlatform().name("warm-up").daemon().start(() -> runIfNeeded(isNeeded, isShortOfCpu));
    }
  }

  private static void runIfNeeded(BooleanSupplier isNeeded, BooleanSupplier isShortOfCpu) {
    try {
      Thread.sleep(START_DELAY);
      while (isShortOfCpu.getAsBoolean()) {
        Thread.sleep(ThreadLocalRandom.current().nextLong(MAX_RETRY_DELAY.toMillis()));
      }
      if (isNeeded.getAsBoolean()) {
        run();
      }
    } catch (IOException | InterruptedException | RuntimeException failure) {
      reportFailure(failure);
    }
  }

  private static void reportFailure(Throwable failure) {
    LOG.warn("The warm-up failed; this replica will be slower when it first leads", failure);
  }

  /** Runs the warm-up, and returns the session in which the group served last. */
  public static Optional<ServingSession> run() throws IOException, InterruptedException {
    EventLoop eventLoop =
        new SingleThreadIoEventLoop(
            null, new DefaultThreadFactory("warm-up", true), LocalIoHandler.newFactory());
    try {
      MemoryGroup group = new MemoryGroup(eventLoop, LeaderWarmUp::reportFailure);
      try {
        sendRequests(group, startFrontend(group, eventLoop));
        return Optional.ofNullable(group.findSession());
      } finally {
        group.close();
      }
    } finally {
      eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }
  }

  private static LocalFrontend startFrontend(MemoryGroup group, EventLoop eventLoop) {
    Topology topology =
        new Topology(
            MemoryGroup.LAYOUT,
            MemoryGroup.LAYOUT.getAllProcesses().getFirst(),
            MemoryGroup.ADDRESS,
            _ -> Optional.empty());
    LocalFrontend frontend =
        new LocalFrontend(CLUSTER_ID, topology, group.records, group, eventLoop);
    group.start();
    return frontend;
  }

  private static void sendRequests(MemoryGroup group, LocalFrontend frontend)
      throws IOException, InterruptedException {
    for (int round = 0; round < ROUND_COUNT; ) {
      try (WarmUpClient client = new WarmUpClient(frontend)) {
        client.executePipeline(List.of(createHandshake(group), "EXISTS key", "RJ.WATERMARK"));
        do {
          client.executePipeline(createWrites(round));
          client.executePipeline(createReads(round));
        } while (++round % ROUNDS_PER_CONNECTION != 0);
      }
      // Late, so that it runs the compiled code, whose call sites are linked separately.
      if (round == ROUND_COUNT - ROUNDS_PER_CONNECTION) {
        group.shutDownLeader();
      }
    }
  }

  private static String createHandshake(MemoryGroup group) {
    ServingSession session = group.findSession();
    String watermark = session == null ? "" : " " + session.history().id().value() + " 0 1";
    return "RJ.SESSION " + CLUSTER_ID + " 0" + watermark;
  }

  private static List<String> createWrites(int round) {
    String key = createKey(round);
    String row = key + ":" + round;
    // A sequenced token: a marker byte, a 16-byte stream id and an increasing 8-byte number.
    String token = "\1warm-up-stream-0" + (10_000_000 + round);
    String condition =
        switch (round < PARTITION_COUNT ? 0 : 1 + round % 2) {
          case 0 -> "MISSING";
          case 1 -> "FIELD count GE 1";
          default -> "VERSION 0";
        };
    return List.of(
        String.join(
            " ",
            "RJ.ONCE " + key + " " + token + " RJ.TXN " + key,
            "IF " + key + " " + condition,
            "DO 4 HINCRBY " + key + " count 1",
            "DO 4 HSET " + key + " body " + VALUE,
            "DO 3 SET " + row + " " + VALUE,
            "DO 2 RJ.VERSION " + key),
        "RJ.TXN " + key + " DO 4 HINCRBY " + key + " count 1 DO 4 HSET " + key + " body " + VALUE,
        "SET " + row + " " + VALUE,
        "DEL " + key + ":" + (round - 2 * PARTITION_COUNT));
  }

  private static List<String> createReads(int round) {
    String key = createKey(round);
    return List.of(
        "RJ.GET " + key,
        "GET " + key + ":" + round,
        "RJ.RANGE " + key + " LIMIT 3" + (round % 2 == 0 ? "" : " REVERSE"));
  }

  private static String createKey(int round) {
    return "{" + round % PARTITION_COUNT + "}";
  }
}
