package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Doubles;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Reads the words of an {@code FT.*} command in order. Errors are {@link SearchException}s. */
public final class WordReader {
  static final int MAX_NAME_BYTES = 256;
  private static final int MAX_QUOTED_BYTES = 64;

  private final List<byte[]> words;
  private int index;

  public WordReader(List<byte[]> words) {
    this.words = words;
  }

  public boolean hasNext() {
    return index < words.size();
  }

  /** Returns the next word, which {@code description} names in an error. */
  byte[] readBytes(String description) {
    if (!hasNext()) {
      throw new SearchException("expected %s, but the command ends", description);
    }
    return words.get(index++);
  }

  /** Returns the next word, which must be short UTF-8 text. */
  public String readName(String description) {
    byte[] word = readBytes(description);
    String name = new String(word, UTF_8);
    if (word.length > MAX_NAME_BYTES || !Arrays.equals(name.getBytes(UTF_8), word)) {
      throw new SearchException(
          "%s must be UTF-8 text of at most %d bytes", description, MAX_NAME_BYTES);
    }
    return name;
  }

  /** Returns the start of the next word in upper case. */
  public String readKeyword(String description) {
    return abbreviate(readBytes(description)).toUpperCase(Locale.ROOT);
  }

  /** Skips the next word if it is {@code keyword} in any letter case. */
  boolean trySkip(String keyword) {
    boolean matches = hasNext() && abbreviate(words.get(index)).equalsIgnoreCase(keyword);
    index += matches ? 1 : 0;
    return matches;
  }

  int readInt(String description, int minValue, int maxValue) {
    String text = abbreviate(readBytes(description));
    double value = Doubles.parseDouble(text);
    if (!(value >= minValue && value <= maxValue && value == Math.rint(value))) {
      throw new SearchException(
          "%s must be an integer from %d to %d, but is '%s'",
          description, minValue, maxValue, text);
    }
    return (int) value;
  }

  /** Returns a reader of as many words as the next one says, and skips them. */
  WordReader readList(String description, int minCount, int maxCount) {
    int count = readInt("the count of " + description, minCount, maxCount);
    if (count > words.size() - index) {
      throw new SearchException("%s has fewer than %d arguments", description, count);
    }
    index += count;
    return new WordReader(words.subList(index - count, index));
  }

  static String abbreviate(byte[] word) {
    return new String(word, 0, Math.min(word.length, MAX_QUOTED_BYTES), UTF_8);
  }
}
