package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Names the keys of a run: key index 42 of the key space {@code a} has the tag {@code
 * {a:0000002a}}.
 */
final class KeySpace {
  private static final byte[] NO_SUFFIX = {};
  private static final int INDEX_DIGIT_COUNT = 8;

  private final byte[] tagTemplate;
  private final long keyIdPrefix;
  private final int keyCount;
  private final ClusterLayout layout;

  /** The number in the tag of each key index, or null if it is the index itself. */
  private final int @Nullable [] tagNumbers;

  /** With {@code onlyGroup}, tags that belong to other groups are skipped. */
  KeySpace(String name, int keyCount, ClusterLayout layout, @Nullable GroupId onlyGroup) {
    tagTemplate = ("{" + name + ":" + "0".repeat(INDEX_DIGIT_COUNT) + "}").getBytes(UTF_8);
    keyIdPrefix = (long) name.hashCode() << Integer.SIZE;
    this.keyCount = keyCount;
    this.layout = layout;
    tagNumbers =
        onlyGroup == null
            ? null
            : IntStream.range(0, Integer.MAX_VALUE)
                .filter(number -> getGroupOfTag(number) == onlyGroup.value())
                .limit(keyCount)
                .toArray();
  }

  int keyCount() {
    return keyCount;
  }

  ClusterLayout layout() {
    return layout;
  }

  /** Returns the key's number in histories and in its values. The low half is its tag's. */
  long getKeyId(int index) {
    return keyIdPrefix | getTagNumber(index);
  }

  byte[] createKey(int index) {
    return createKey(index, NO_SUFFIX);
  }

  byte[] createKey(int index, byte[] suffix) {
    return formatKey(getTagNumber(index), suffix);
  }

  int getGroup(int index) {
    return getGroupOfTag(getTagNumber(index));
  }

  /**
   * Returns all indexes. A single group gets most keys by slot, which needs almost no compaction.
   * The last eighth is scattered, and so fills the store's upper levels as steady traffic does.
   */
  int[] listInPreloadOrder() {
    int scatteredCount = layout.initialGroupCount() == 1 ? keyCount / 8 : keyCount;
    IntStream sortedIndexes =
        IntStream.range(scatteredCount, keyCount)
            .mapToLong(
                index -> (long) HashSlots.computeSlot(createKey(index)) << Integer.SIZE | index)
            .sorted()
            .mapToInt(slotAndIndex -> (int) slotAndIndex);
    return IntStream.concat(sortedIndexes, IntStream.range(0, scatteredCount)).toArray();
  }

  private int getTagNumber(int index) {
    return tagNumbers == null ? index : tagNumbers[index];
  }

  private byte[] formatKey(int tagNumber, byte[] suffix) {
    byte[] key = Arrays.copyOf(tagTemplate, tagTemplate.length + suffix.length);
    int position = tagTemplate.length - 2;
    for (int remaining = tagNumber; remaining != 0; remaining >>>= 4) {
      key[position--] = (byte) Character.forDigit(remaining & 0xf, 16);
    }
    System.arraycopy(suffix, 0, key, tagTemplate.length, suffix.length);
    return key;
  }

  private int getGroupOfTag(int tagNumber) {
    return layout.initialGroupCount() == 1
        ? 0
        : layout.getInitialOwner(HashSlots.computeSlot(formatKey(tagNumber, NO_SUFFIX))).value();
  }
}
