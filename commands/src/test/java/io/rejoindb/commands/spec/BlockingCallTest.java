package io.rejoindb.commands.spec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BlockingCallTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          BLPOP a b c 0, BLPOP a c 0
          BZPOPMAX a b c 1.5, BZPOPMAX a c 1.5
          BLMPOP 0 3 a b c LEFT COUNT 2, BLMPOP 0 2 a c LEFT COUNT 2
          BZMPOP 0 3 a b c MIN, BZMPOP 0 2 a c MIN
          XREADGROUP GROUP g c BLOCK 0 STREAMS a b c > 0 1, XREADGROUP GROUP g c BLOCK 0 STREAMS a c > 1
          """)
  void attemptOmitsTheSecondKey(String command, String expected) {
    byte[][] words =
        Stream.of(command.split(" ", -1)).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);

    assertThat(
            List.of(
                BlockingCall.parse(CommandSpecs.find(words[0]), words).selectKeys(List.of(0, 2))))
        .extracting(word -> new String(word, UTF_8))
        .containsExactly(expected.split(" ", -1));
  }
}
