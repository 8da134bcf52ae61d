package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The capital sigma is the only letter with two lower-case forms, of which one ends a word. Index
 * rows have the form that the record has, or the other for a capital, so a query looks for both.
 */
final class FinalSigmas {
  private static final int SIGMA = 0x3c3;
  private static final int FINAL_SIGMA = 0x3c2;

  private FinalSigmas() {}

  /**
   * Returns the offset of the last byte of each sigma in the lower-case {@code tag} that may be
   * final.
   */
  static List<Integer> findOffsets(byte[] tag) {
    String text = new String(tag, UTF_8);
    List<Integer> offsets = new ArrayList<>();
    if ((text.indexOf(SIGMA) < 0 && text.indexOf(FINAL_SIGMA) < 0)
        || !Arrays.equals(text.getBytes(UTF_8), tag)) {
      return offsets;
    }
    int[] codePoints = text.codePoints().toArray();
    for (int index = 0, endOffset = 0; index < codePoints.length; index++) {
      endOffset += Character.toString(codePoints[index]).getBytes(UTF_8).length;
      boolean endsWord =
          index + 1 == codePoints.length
              || Character.getType(codePoints[index + 1]) != Character.LOWERCASE_LETTER;
      if (codePoints[index] == FINAL_SIGMA || (codePoints[index] == SIGMA && endsWord)) {
        offsets.add(endOffset - 1);
      }
    }
    return offsets;
  }

  /** Returns {@code tag} with each combination of the two forms at {@code offsets}. */
  static List<byte[]> listSpellings(byte[] tag, List<Integer> offsets) {
    List<byte[]> spellings = new ArrayList<>(List.of(tag));
    for (int offset : offsets) {
      for (byte[] spelling : List.copyOf(spellings)) {
        byte[] other = spelling.clone();
        // The encodings of the two forms differ in their lowest bit.
        other[offset] ^= 1;
        spellings.add(other);
      }
    }
    return spellings;
  }
}
