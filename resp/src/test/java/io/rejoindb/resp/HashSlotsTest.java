package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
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

  @Test
  void comparesTheSlotsOfAllPairsOfKeys() {
    List<String> keys =
        List.of("", "b", "{b}", "{b}1", "{b}2", "{b1}", "x{b}", "{}b", "{}c", "{b", "{bc", "{c}1");
    for (String first : keys) {
      for (String second : keys) {
        byte[] firstKey = first.getBytes(UTF_8);
        byte[] secondKey = second.getBytes(UTF_8);
        assertThat(HashSlots.haveSameSlot(firstKey, secondKey))
            .as("%s and %s", first, second)
            .isEqualTo(HashSlots.computeSlot(firstKey) == HashSlots.computeSlot(secondKey));
      }
    }
  }
}
