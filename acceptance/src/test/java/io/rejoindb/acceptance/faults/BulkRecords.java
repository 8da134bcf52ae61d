package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Incompressible records that the load never touches, so that they fill a disk and stay uncached.
 */
record BulkRecords(int recordCount, int valueBytes) {
  /** Starts to write every record, and returns the future of the last acknowledgement. */
  CompletableFuture<Void> submitWrites(RejoinClient client) {
    return CompletableFuture.allOf(
        IntStream.range(0, recordCount)
            .mapToObj(index -> client.submit(Commands.set(getKey(index), createValue(index))))
            .toArray(CompletableFuture<?>[]::new));
  }

  void writeAll(RejoinClient client) {
    submitWrites(client).join();
  }

  void assertIntact(RejoinClient client) {
    for (int index = 0; index < recordCount; index++) {
      byte[] value = client.execute(Commands.get(getKey(index))).orElseThrow();
      assertThat(Arrays.mismatch(value, createValue(index)))
          .as("first wrong byte of %s", getKey(index))
          .isEqualTo(-1);
    }
  }

  private String getKey(int index) {
    return "{" + KEY + "}:bulk:" + valueBytes + ":" + index;
  }

  byte[] createValue(int index) {
    byte[] value = new byte[valueBytes];
    new SplittableRandom((long) valueBytes << 32 | index).nextBytes(value);
    return value;
  }
}
