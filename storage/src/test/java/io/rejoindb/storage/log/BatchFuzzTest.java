package io.rejoindb.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

class BatchFuzzTest {
  /** Checksums stop a fuzzer at the header, so this starts at the payload behind them. */
  @EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
  @FuzzTest(maxDuration = "60s")
  void fuzzDecoding(byte[] payload) {
    Batch batch;
    try {
      batch = Decoder.decode(ByteBuffer.wrap(payload), Batch::read);
    } catch (MalformedDataException rejected) {
      return;
    }
    assertThat(Decoder.decode(ByteBuffer.wrap(Encoder.encode(batch, Batch::write)), Batch::read))
        .isEqualTo(batch);
  }
}
