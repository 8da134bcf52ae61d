package io.rejoindb.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** The name and the arguments of a {@link LocalCommand}. */
record LocalArguments(byte[][] values) {
  int getCount() {
    return values.length;
  }

  byte[] getBytes(int index) {
    return values[index];
  }

  String getText(int index) {
    return new String(values[index], UTF_8);
  }

  /** Returns a word in lower case, cut off where it is longer than any keyword. */
  String getKeyword(int index) {
    return Errors.abbreviate(values[index]).toLowerCase(Locale.ROOT);
  }

  List<String> getKeywordsFrom(int firstIndex) {
    return IntStream.range(firstIndex, values.length).mapToObj(this::getKeyword).toList();
  }

  OptionalLong parseLong(int index) {
    try {
      return OptionalLong.of(Long.parseLong(getKeyword(index)));
    } catch (NumberFormatException e) {
      return OptionalLong.empty();
    }
  }
}
