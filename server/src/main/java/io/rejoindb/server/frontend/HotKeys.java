package io.rejoindb.server.frontend;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the most requested keys of the last two windows with the Space-Saving algorithm.
 * Thread-safe.
 */
final class HotKeys {
  static final int MAX_KEY_COUNT = 128;
  static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A key and the estimated number of its requests. */
  record HotKey(ByteBuffer key, long requestCount) {
    byte[] copyKey() {
      byte[] bytes = new byte[key.remaining()];
      key.get(0, bytes);
      return bytes;
    }
  }

  private static final class Counter {
    /** Includes the priority of the counter that this one evicted. */
    long priority;

    long requestCount;
    int sampleCount;
  }

  private Map<ByteBuffer, Counter> current = new LinkedHashMap<>();
  private Map<ByteBuffer, Counter> previous = Map.of();
  private long windowIndex = Long.MIN_VALUE;

  synchronized void addSample(byte[] key, int weight, long nowNanos) {
    advanceWindow(nowNanos);
    Counter counter = current.get(ByteBuffer.wrap(key));
    if (counter == null) {
      counter = new Counter();
      if (current.size() == MAX_KEY_COUNT) {
        var evicted =
            Collections.min(
                current.entrySet(), Comparator.comparingLong(entry -> entry.getValue().priority));
        counter.priority = evicted.getValue().priority;
        current.remove(evicted.getKey());
      }
      current.put(ByteBuffer.wrap(key), counter);
    }
    counter.priority += weight;
    counter.requestCount += weight;
    counter.sampleCount++;
  }

  /** Returns the keys with several samples in a window, the most requested first. */
  synchronized List<HotKey> listKeys(long nowNanos) {
    advanceWindow(nowNanos);
    Map<ByteBuffer, Long> counts = new LinkedHashMap<>();
    Stream.concat(previous.entrySet().stream(), current.entrySet().stream())
        .filter(entry -> entry.getValue().sampleCount > 1)
        .forEach(entry -> counts.merge(entry.getKey(), entry.getValue().requestCount, Long::sum));
    return counts.entrySet().stream()
        .map(entry -> new HotKey(entry.getKey(), entry.getValue()))
        .sorted(Comparator.comparingLong(HotKey::requestCount).reversed())
        .toList();
  }

  private void advanceWindow(long nowNanos) {
    long index = Math.floorDiv(nowNanos, WINDOW_NANOS);
    if (index > windowIndex) {
      previous = index == windowIndex + 1 ? current : Map.of();
      current = new LinkedHashMap<>();
      windowIndex = index;
    }
  }
}
