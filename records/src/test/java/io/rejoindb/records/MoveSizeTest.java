package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MoveSizeTest {
  @Test
  void estimateIncludesTheTokensOfASlotWithoutRecords(@TempDir Path directory) throws IOException {
    try (TestReplica replica = new TestReplica(directory).startServing()) {
      String[] commands =
          IntStream.range(0, 5000)
              .mapToObj(index -> "RJ.ONCE {t} token-" + index + " DEL {t}")
              .toArray(String[]::new);
      assertThat(TestConnection.formatAll(replica.connect().send(commands))).containsOnly("0");

      assertThat(replica.service.estimateBytes(SteppedCluster.getSlotOfTag("t")))
          .isGreaterThan(10_000);
    }
  }
}
