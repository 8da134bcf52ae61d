package io.rejoindb.storage.identity;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.storage.Fixtures;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

class IdentityCopyTest {
  private static final IdentityCopy COPY =
      new IdentityCopy(
          3,
          GroupFormat.LATEST,
          new Identity(
              Fixtures.createOwner(4, 2),
              1,
              true,
              DurableState.EMPTY.withHistory(Fixtures.HISTORY)));

  @Test
  void everySingleBitFlipIsDetectedAsDamage() throws IOException {
    ByteBuffer file = COPY.encode(1);
    assertThat(IdentityCopy.decode(file)).isEqualTo(COPY);
    for (int bit = 0; bit < file.limit() * 8; bit++) {
      ByteBuffer damaged = COPY.encode(1);
      damaged.put(bit / 8, (byte) (damaged.get(bit / 8) ^ (1 << (bit % 8))));
      assertThat(IdentityCopy.decode(damaged)).as("bit %d", bit).isNull();
    }
  }

  @Test
  void everyTruncationIsDetectedAsDamage() throws IOException {
    ByteBuffer file = COPY.encode(1);
    for (int length = 0; length < file.limit(); length++) {
      assertThat(IdentityCopy.decode(file.slice(0, length))).isNull();
    }
  }

  /** Frames the input with a valid checksum, so that it reaches the body's parser. */
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "60s")
  void fuzzDecoding(byte[] body) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(20 + body.length).put(COPY.encode(1).limit(20)).put(body);
    file.putInt(12, 4 + body.length).putInt(8, Checksums.compute(file.slice(16, 4 + body.length)));
    IdentityCopy decoded = IdentityCopy.decode(file.clear());
    if (decoded != null) {
      assertThat(IdentityCopy.decode(decoded.encode(1))).isEqualTo(decoded);
    }
  }
}
