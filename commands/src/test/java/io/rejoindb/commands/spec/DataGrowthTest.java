package io.rejoindb.commands.spec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DataGrowthTest {
  @ParameterizedTest
  @CsvSource({
    "GET k, false",
    "SET k v, true",
    "RJ.ONCE k token LPOP k, false",
    "RJ.TXN k DO 2 GET k DO 3 EXPIRE k 10, false",
    "RJ.ONCE k token RJ.TXN k DO 2 DEL k DO 3 EXPIRE k 10, false",
    "RJ.ONCE k token RJ.TXN k DO 2 GET k DO 3 EXPIRE k 10, true"
  })
  void readAddsDataOnlyUnderAToken(String command, boolean isGrowthExpected) {
    byte[][] words =
        Stream.of(command.split(" ", -1)).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);

    assertThat(DataGrowth.mayAddData(words)).isEqualTo(isGrowthExpected);
  }
}
