package io.rejoindb.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import net.jqwik.api.Assume;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DoublesTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "0",
        "-0",
        "1.5",
        "inf",
        "-inf",
        "1799412000123",
        "0.0001",
        "1e-7",
        "1e+21",
        "-1.7976931348623157e+308"
      })
  void formatsAsValkeyDoes(String text) {
    assertThat(Doubles.formatDouble(Doubles.parseDouble(text))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " 1", "1 ", "1d", "nan", "1e999", "1e-999", "."})
  void rejectsOtherText(String text) {
    assertThat(Doubles.parseDouble(text)).isNaN();
  }

  @Property
  void everyDoubleSurvivesEncodingAndDecoding(@ForAll long bits) {
    double value = Double.longBitsToDouble(bits);
    Assume.that(!Double.isNaN(value));
    byte[] encoded = RespEncoder.encodeToBytes(Reply.float64(value), RespVersion.RESP3);
    assertThat(new ReplyDecoder().decode(Unpooled.wrappedBuffer(encoded)))
        .isEqualTo(Reply.float64(value));
  }
}
