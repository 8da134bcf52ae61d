package io.rejoindb.cli.options;

import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a count, so that an invalid one is refused before the command changes anything. */
public final class PositiveIntegerConverter implements ITypeConverter<Integer> {
  @Override
  public Integer convert(String text) {
    if (!text.matches("[1-9][0-9]{0,8}")) {
      throw new TypeConversionException("expected a positive integer, but got \"" + text + "\"");
    }
    return Integer.valueOf(text);
  }
}
