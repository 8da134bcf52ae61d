package io.rejoindb.records.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;

class FingerprintsTest {
  @Test
  void equalsTheStoredFormatForWordsOfAnyLength() {
    Random random = new Random(1);
    for (int round = 0; round < 2_000; round++) {
      byte[][] words = new byte[random.nextInt(8)][];
      CRC32 high = new CRC32();
      CRC32C low = new CRC32C();
      long lengthHash = 0;
      for (int index = 0; index < words.length; index++) {
        words[index] = new byte[random.nextInt(1 << random.nextInt(11))];
        random.nextBytes(words[index]);
        high.update(words[index]);
        low.update(words[index]);
        lengthHash = (lengthHash + words[index].length + 1) * 0x9e37_79b9_7f4a_7c15L;
      }

      assertThat(Fingerprints.compute(words))
          .isEqualTo((high.getValue() << 32 | low.getValue()) ^ lengthHash);
    }
  }
}
