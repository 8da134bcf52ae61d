package io.rejoindb.controller.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.MemberName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InventoryTest {
  @Test
  void acceptsAnyOrderLetterCaseAndLineEnding() {
    Inventory inventory =
        Inventory.parse(
            "  MEMBER Orders-0-1\tDB1 \r\n\r\n# comment\r\nmachine db1 Zone-A Fenced\r\n");

    assertThat(inventory.areAllVolumesFenced(new MemberName("orders-0-1"))).isTrue();
    assertThat(inventory.areAllVolumesFenced(new MemberName("orders-0-2"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          ''                                          ~ listed no line
          machine a z                                 ~ line 1 of the hook's output: expected machine HOST ZONE STATE
          machine a z dead                            ~ expected up, cordoned, down or fenced
          machine a:7000 z up                         ~ expected a host without a port
          machine a z up;machine a z fenced           ~ line 2 of the hook's output: a is listed twice
          machine a z up;member n b                   ~ no machine line lists b
          machine a z up;member n a;member n a        ~ n has two member lines
          machine a z up;Unable to reach the API      ~ but got "Unable to reach the API"
          """)
  void rejectsTheWholeOutputForOneInvalidLine(String lines, String expectedMessage) {
    assertThatThrownBy(() -> Inventory.parse(lines.replace(';', '\n')))
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
  }
}
