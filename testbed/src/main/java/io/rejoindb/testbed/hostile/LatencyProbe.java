package io.rejoindb.testbed.hostile;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * Repeats a {@code SET}, a {@code GET} and an {@code RJ.RANGE} of one key on its own connection and
 * thread, one request at a time, and checks the replies. Its results are valid after {@link
 * #close}.
 */
public final class LatencyProbe implements AutoCloseable {
  /** The pause after each request. */
  public static final Duration INTERVAL = Duration.ofMillis(2);

  private final CheckedConnection connection;
  private final String key;
  private final byte[] value;
  private final Thread thread = Thread.ofPlatform().name("probe").unstarted(this::sendRequests);
  private final Histogram latencyMicros = new Histogram(3);
  private final List<String> refusals = new ArrayList<>();
  private final List<String> violations = new ArrayList<>();
  private volatile boolean isClosed;

  private LatencyProbe(CheckedConnection connection, String key, int valueBytes) {
    this.connection = connection;
    this.key = key;
    value = new byte[valueBytes];
  }

  /** Starts a probe. {@code key} must have a tag, and must not be the prefix of another key. */
  public static LatencyProbe start(InetSocketAddress leader, String key, int valueBytes)
      throws IOException {
    LatencyProbe probe = new LatencyProbe(new CheckedConnection(leader), key, valueBytes);
    probe.thread.start();
    return probe;
  }

  public Histogram getLatencyMicros() {
    return latencyMicros;
  }

  /** Returns the refusals for overload. */
  public List<String> getRefusals() {
    return refusals;
  }

  /** Returns the wrong reply or the connection failure that ended the probe early, if any. */
  public List<String> getViolations() {
    return violations;
  }

  @Override
  public void close() throws IOException {
    isClosed = true;
    try (connection) {
      thread.join();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void sendRequests() {
    RandomGenerator random = new SplittableRandom(0);
    try {
      // The probe waits for each reply, and goes on writing after a refusal.
      connection.runStep(Step.expectLine("+OK", "CLIENT", "CAPA", "independent-writes"));
      while (!isClosed) {
        random.nextBytes(value);
        if (measureStep(Step.expectLine("+OK", "SET", key, value))) {
          var _ = measureStep(Step.expectBulk(value, "GET", key));
          var _ = measureStep(Step.expectPage(List.of(key), value, "RJ.RANGE", key, "LIMIT", 1));
        }
      }
    } catch (IOException | InterruptedException failure) {
      violations.add("probe: " + failure);
    }
  }

  /** Returns false if {@code step} was refused for overload. */
  private boolean measureStep(Step step) throws IOException, InterruptedException {
    Thread.sleep(INTERVAL);
    long startNanos = System.nanoTime();
    try {
      connection.runStep(step);
      return true;
    } catch (UnexpectedReplyException failure) {
      if (!failure.isOverloadRefusal()) {
        throw failure;
      }
      refusals.add(String.valueOf(failure.getMessage()));
      return false;
    } finally {
      latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - startNanos));
    }
  }
}
