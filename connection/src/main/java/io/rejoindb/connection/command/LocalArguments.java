package io.rejoindb.connection.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The name and the arguments of a {@link LocalCommand}. */
public record LocalArguments(byte[][] values) {
  public int getCount() {
    return values.length;
  }

  public byte[] getBytes(int index) {
    return values[index];
  }

  public String getText(int index) {
    return new String(values[index], UTF_8);
  }

  /** Returns a word in lower case, cut off where it is longer than any keyword. */
  public String getKeyword(int index) {
    return Errors.abbreviate(values[index]).toLowerCase(Locale.ROOT);
  }

  public List<String> getKeywordsFrom(int firstIndex) {
    return IntStream.range(firstIndex, values.length).mapToObj(this::getKeyword).toList();
  }

  public OptionalLong parseLong(int index) {
    try {
      return OptionalLong.of(Long.parseLong(getKeyword(index)));
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }
}
