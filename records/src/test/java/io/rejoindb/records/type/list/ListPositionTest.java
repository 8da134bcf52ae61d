package io.rejoindb.records.type.list;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ListPositionTest {
  private final List<byte[]> positions = new ArrayList<>();

  @Test
  void randomInsertionsKeepPositionsSortedAndShort() {
    Random random = new Random(1);
    for (int count = 0; count < 50_000; count++) {
      insertPosition(count % 10 == 0 ? random.nextInt(2) * count : random.nextInt(count + 1));
    }
    assertThat(positions).allSatisfy(position -> assertThat(position.length).isLessThan(32));
  }

  @ParameterizedTest(name = "before it: {0}")
  @ValueSource(booleans = {false, true})
  void insertionsNextToOneElementGrowLogarithmically(boolean isBefore) {
    insertPosition(0);
    insertPosition(1);
    for (int count = 0; count < 50_000; count++) {
      assertThat(insertPosition(isBefore ? positions.size() - 1 : 1).length).isLessThan(10);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "a", "0", "a00", "b01", "aF", "Yff", "a0 ", "p1000000000000000", "\u00ff0"})
  void rejectsTextThatIsNoCanonicalPosition(String text) {
    assertThat(ListPosition.isValid(text.getBytes(ISO_8859_1))).isFalse();
  }

  private byte[] insertPosition(int index) {
    byte[] previous = index == 0 ? null : positions.get(index - 1);
    byte[] next = index == positions.size() ? null : positions.get(index);
    byte[] position = ListPosition.findBetween(previous, next);
    assertThat(ListPosition.isValid(position)).isTrue();
    assertThat(previous == null || Arrays.compareUnsigned(previous, position) < 0).isTrue();
    assertThat(next == null || Arrays.compareUnsigned(position, next) < 0).isTrue();
    positions.add(index, position);
    return position;
  }
}
