package io.rejoindb.records.type.rank;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.Layout;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RankTreeTest implements RowReader {
  private static final ElementKeys KEYS = new ElementKeys(1, 1, Layout.HASHED_ELEMENTS);

  private final Map<RowKey, byte[]> rows = new HashMap<>();
  private final List<byte[]> expectedKeys = new ArrayList<>();
  private RankTree tree = RankTree.create(this, List.of());
  private int lookupCount;

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    lookupCount++;
    return rows.get(key);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    throw new AssertionError("a rank tree scans no rows");
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "2, 40", "3, 3000"})
  void ranksEqualThoseOfASortedListWhileItGrowsAndEmpties(long seed, int maxPrefixLength) {
    Random random = new Random(seed);
    for (int step = 0; step < 20_000 || !expectedKeys.isEmpty(); step++) {
      byte[] key =
          ("p".repeat(random.nextInt(3) * maxPrefixLength / 2) + random.nextInt(100_000))
              .getBytes(UTF_8);
      int index = Collections.binarySearch(expectedKeys, key, Arrays::compareUnsigned);
      assertThat(tree.countKeysBelow(key)).isEqualTo(index < 0 ? -index - 1 : index);
      if (index < 0 && random.nextInt(4) < (step < 20_000 ? 3 : 1)) {
        expectedKeys.add(-index - 1, key);
        tree.insertKey(key);
      } else if (!expectedKeys.isEmpty()) {
        int rank = random.nextBoolean() ? 0 : random.nextInt(expectedKeys.size());
        assertThat(tree.getKey(rank)).isEqualTo(expectedKeys.get(rank));
        tree.removeKey(expectedKeys.remove(rank));
      }
      assertThat(tree.getKeyCount()).isEqualTo(expectedKeys.size());
      if (random.nextInt(20) == 0 && !expectedKeys.isEmpty()) {
        reopenTree();
      }
    }
    reopenTree();
    assertThat(rows).isEmpty();
  }

  @Test
  void costOfAnOperationDependsOnlyOnTheLogarithmOfThePresentSize() {
    IntStream.range(0, 1_000_000).forEach(number -> tree.insertKey(encodeNumber(number)));
    reopenTree();
    assertThat(countLookups(() -> tree.getKey(654_321))).isBetween(3, 5);
    assertThat(countLookups(() -> tree.countKeysBelow(encodeNumber(7)))).isBetween(3, 5);
    tree.insertKey(encodeNumber(-1));
    assertThat(tree.getUnwrittenBytes()).isLessThan(5 << 10);

    IntStream.range(0, 1_000_000)
        .filter(number -> number % 1000 != 0)
        .forEach(number -> tree.removeKey(encodeNumber(number)));
    reopenTree();
    assertThat(countLookups(() -> tree.getKey(500))).isEqualTo(2);
    assertThat(rows).hasSizeLessThan(30);
  }

  private int countLookups(Runnable operation) {
    lookupCount = 0;
    operation.run();
    reopenTree();
    return lookupCount;
  }

  private void reopenTree() {
    tree.writeNodes(KEYS, rows::put, rows::remove);
    tree = RankTree.open(this, KEYS, tree.getNodeIdLimit());
  }

  private static byte[] encodeNumber(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
