package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.testbed.history.Action;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The key suffixes of one kind of partition. A scan in its direction meets the header first and
 * then the rows in index order, so every page shows the revision that it belongs to.
 */
record PartitionSchema(byte[] headerSuffix, List<byte[]> rowSuffixes, boolean isScannedInReverse) {
  /** A header and its lines, read in ascending order. */
  static final PartitionSchema ORDER =
      create(":header", row -> ":line:" + Integer.toHexString(row), false);

  /** A summary and its events, read in descending order. */
  static final PartitionSchema SHIPMENT =
      create(":summary", row -> ":event:" + Integer.toHexString(Action.ROW_COUNT - 1 - row), true);

  static PartitionSchema selectSchema(int keyIndex) {
    return keyIndex % 2 == 0 ? ORDER : SHIPMENT;
  }

  private static PartitionSchema create(
      String headerSuffix, IntFunction<String> rowSuffix, boolean isScannedInReverse) {
    return new PartitionSchema(
        headerSuffix.getBytes(UTF_8),
        IntStream.range(0, Action.ROW_COUNT)
            .mapToObj(row -> rowSuffix.apply(row).getBytes(UTF_8))
            .toList(),
        isScannedInReverse);
  }
}
