package io.rejoindb.commands.syntax;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NumbersTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 7, -7, 10, Long.MAX_VALUE, Long.MIN_VALUE, Long.MIN_VALUE + 1})
  void parsesACanonicalInteger(long value) {
    assertThat(Numbers.parseLong(Numbers.formatLong(value))).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "-",
        "-0",
        "01",
        "+1",
        "1 ",
        "1x",
        "--1",
        "9223372036854775808",
        "-9223372036854775809",
        "18446744073709551617"
      })
  void rejectsAnyOtherText(String text) {
    assertThat(Numbers.parseLong(text.getBytes(UTF_8))).isNull();
  }
}
