package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HashSlotsTest {
  /** The expected slots are valkey-server's replies to CLUSTER KEYSLOT. */
  @ParameterizedTest
  @CsvSource({
    "'', 0",
    "'123456789', 12739",
    "'b', 3300",
    "'{b}:x', 3300",
    "'x{b}{c}', 3300",
    "'x{}{b}', 10463",
    "'x{{b}}', 6215",
    "'x}b{', 16219",
    "'größe', 9425",
  })
  void matchesValkey(String key, int expectedSlot) {
    assertThat(HashSlots.computeSlot(key.getBytes(UTF_8))).isEqualTo(expectedSlot);
  }
}
