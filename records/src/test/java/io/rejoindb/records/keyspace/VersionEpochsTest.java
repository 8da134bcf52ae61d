package io.rejoindb.records.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VersionEpochsTest {
  @Test
  void rangesAreAdjacentAnd576AreExactAsDoubles() {
    for (int epoch = 1; epoch < 1_000; epoch++) {
      long firstVersion = VersionEpochs.getFirstVersion(epoch);
      assertThat(VersionEpochs.getEpoch(firstVersion)).isEqualTo(epoch);
      assertThat(VersionEpochs.getEpoch(firstVersion - 1)).isEqualTo(epoch - 1);
    }
    assertThat(VersionEpochs.getFirstVersion(576)).isEqualTo(1L << 53);
  }
}
