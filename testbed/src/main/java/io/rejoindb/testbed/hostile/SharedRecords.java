package io.rejoindb.testbed.hostile;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The records that every connection reads and none changes. They share one slot. */
final class SharedRecords {
  static final String TAG = "{hostile}";
  static final String HASH_KEY = TAG + "hash";
  static final String ROW_PREFIX = TAG + "row:";
  static final int FIELD_COUNT = 100_000;
  static final int ROW_COUNT = 800;
  static final int ROW_BYTES = 1_000;

  /** On both sides of the sizes at which a value is cached, stored in chunks and streamed. */
  private static final int[] VALUE_SIZES = {
    ROW_BYTES, 32 << 10, 100_000, 256 << 10, 1 << 20, 8 << 20
  };

  private static final int FIELDS_PER_WRITE = 10_000;

  private final Map<Integer, byte[]> valuesBySize = new TreeMap<>();

  SharedRecords(long seed) {
    RandomGenerator random = new SplittableRandom(seed);
    for (int size : VALUE_SIZES) {
      random.nextBytes(valuesBySize.computeIfAbsent(size, byte[]::new));
    }
  }

  /** Returns one of the values, each of which is stored at its {@link #getKey}. */
  byte[] drawValue(RandomGenerator random) {
    return requireNonNull(valuesBySize.get(VALUE_SIZES[random.nextInt(VALUE_SIZES.length)]));
  }

  byte[] getRowValue() {
    return requireNonNull(valuesBySize.get(ROW_BYTES));
  }

  static String getKey(byte[] value) {
    return TAG + value.length;
  }

  static String getRowKey(int index) {
    return ROW_PREFIX + (1_000 + index);
  }

  /** Returns the writes that store the records. The hash maps each index to "v" and that index. */
  List<Step> createWrites() {
    List<Step> writes = new ArrayList<>();
    valuesBySize
        .values()
        .forEach(value -> writes.add(Step.expectLine("+OK", "SET", getKey(value), value)));
    List<Object> rows = new ArrayList<>(List.of("MSET"));
    for (int index = 0; index < ROW_COUNT; index++) {
      Collections.addAll(rows, getRowKey(index), getRowValue());
    }
    writes.add(Step.expectLine("+OK", rows.toArray()));
    for (int start = 0; start < FIELD_COUNT; start += FIELDS_PER_WRITE) {
      List<Object> words = new ArrayList<>(List.of("HMSET", HASH_KEY));
      for (int index = start; index < start + FIELDS_PER_WRITE; index++) {
        Collections.addAll(words, index, "v" + index);
      }
      writes.add(Step.expectLine("+OK", words.toArray()));
    }
    return writes;
  }
}
