package io.rejoindb.commands.spec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.AccessRole;
import io.rejoindb.resp.HashSlots;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandSpecTest {
  @ParameterizedTest
  @CsvSource({
    "GET a, a",
    "MSET a 1 b 2, a b",
    "MSETEX 2 a 1 b 2 EX 5, a b",
    "MSETEX 9 a 1, a",
    "MEMORY USAGE a, a",
    "RJ.ONCE a token MGET {a}1 {a}2, a",
    "WATCH a b, a b",
    "DBSIZE, ''"
  })
  void listsKeys(String command, String expectedKeys) {
    byte[][] words = splitWords(command);
    assertThat(joinWords(CommandSpecs.find(words[0]).listKeys(words))).isEqualTo(expectedKeys);
  }

  @ParameterizedTest
  @CsvSource({
    "SET a value IFEQ operand, value",
    "APPEND a part, ''",
    "HSET a f 1 g 2, 1 2",
    "RJ.ONCE a token RJ.TXN a IF a VALUE EQ operand DO 3 SET a 1 DO 3 DELIFEQ a 2, 1",
    "RJ.TXN a DO 9 SET a 1, ''"
  })
  void listsOnlyTheValuesThatAreStoredWhole(String command, String expectedValues) {
    byte[][] words = splitWords(command);
    assertThat(joinWords(CommandSpecs.find(words[0]).listStoredValues(words)))
        .isEqualTo(expectedValues);
  }

  @Test
  void computesTheSlotOfAllKeys() {
    CommandSpec mget = CommandSpecs.get("mget");
    assertThat(mget.computeSlot(splitWords("MGET {a}1 {a}2")))
        .isEqualTo(HashSlots.computeSlot(new byte[] {'a'}));
    assertThat(mget.computeSlot(splitWords("MGET a b"))).isEqualTo(CommandSpec.CROSS_SLOT);
    assertThat(CommandSpecs.SCAN.computeSlot(splitWords("SCAN 0"))).isEqualTo(CommandSpec.NO_SLOT);
  }

  @Test
  void readOnlyUserRunsTransactionsAsReads() {
    assertThat(CommandSpecs.TXN.resolveVariant(AccessRole.READ_ONLY).getRequiredRole())
        .isEqualTo(AccessRole.READ_ONLY);
    assertThat(CommandSpecs.TXN.resolveVariant(AccessRole.APPLICATION).isWrite()).isTrue();
  }

  private static byte[][] splitWords(String command) {
    return Stream.of(command.split(" ", -1))
        .map(word -> word.getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private static String joinWords(List<byte[]> words) {
    return words.stream().map(word -> new String(word, UTF_8)).collect(Collectors.joining(" "));
  }
}
