package io.rejoindb.frontend.diagnostics;

import java.nio.ByteBuffer;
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
public final class HotKeys {
  public static final int MAX_KEY_COUNT = 128;
  public static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A key and the estimated number of its requests. */
  public record HotKey(ByteBuffer key, long requestCount) {
    public byte[] copyKey() {
      byte[] bytes = new byte[key.remaining()];
      key.get(0, bytes);
      return bytes;
    }
  }

  private static final class Counter {

    int index;
    long requestCount;
    int sampleCount;
  }

  private Map<ByteBuffer, Counter> current = new LinkedHashMap<>();
  private Map<ByteBuffer, Counter> previous = Map.of();

  // The counters of the current window, in arrays so that an eviction reads few cache lines. A
  // priority includes that of the counter which this one evicted.
  private final ByteBuffer[] keys = new ByteBuffer[MAX_KEY_COUNT];
  private final long[] priorities = new long[MAX_KEY_COUNT];

  private long windowIndex = Long.MIN_VALUE;

  public synchronized void addSample(byte[] key, int weight, long nowNanos) {
    advanceWindow(nowNanos);
    Counter counter = current.get(ByteBuffer.wrap(key));
    if (counter == null) {
      counter = new Counter();
      if (current.size() == MAX_KEY_COUNT) {
        counter.index = findLowestPriorityIndex();
        current.remove(keys[counter.index]);
      } else {
        counter.index = current.size();
        priorities[counter.index] = 0;
      }
      keys[counter.index] = ByteBuffer.wrap(key);
      current.put(keys[counter.index], counter);
    }
    priorities[counter.index] += weight;
    counter.requestCount += weight;
    counter.sampleCount++;
  }

  /** Returns the keys with several samples in a window, the most requested first. */
  public synchronized List<HotKey> listKeys(long nowNanos) {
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

  private int findLowestPriorityIndex() {
    int lowestIndex = 0;
    for (int index = 1; index < MAX_KEY_COUNT; index++) {
      lowestIndex = priorities[index] < priorities[lowestIndex] ? index : lowestIndex;
    }
    return lowestIndex;
  }
}
