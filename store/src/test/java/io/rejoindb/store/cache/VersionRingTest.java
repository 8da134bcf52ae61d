package io.rejoindb.store.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionRingTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 7, 8, 9, 16, 23})
  void comparesEveryByteOfAKey(int keyLength) {
    int capacityBytes = 1 << 20;
    VersionRing ring = new VersionRing(capacityBytes);
    byte[] key = new byte[keyLength];
    new Random(keyLength).nextBytes(key);
    long position = ring.appendVersion(1, 0, key, null, capacityBytes);

    assertThat(ring.hasKey(position, key)).isTrue();
    for (int index = 0; index < keyLength; index++) {
      byte[] otherKey = key.clone();
      otherKey[index]++;
      assertThat(ring.hasKey(position, otherKey)).as("byte %d differs", index).isFalse();
    }
  }
}
