package io.rejoindb.simulation.mutation;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One replacement in a production source file. {@code original} must occur exactly once, whatever
 * its line breaks.
 *
 * @param className the class's simple name, with as much of its package as makes it unique
 */
record Patch(String className, String original, String replacement) {
  private static final Pattern TOKEN = Pattern.compile("\\w+|\\S");

  /**
   * Returns a patch that takes effect only while {@code condition} is true. {@code original} must
   * be an expression, or a statement with its semicolon.
   */
  Patch addCondition(String condition) {
    String format = original.endsWith(";") ? "if (%s) { %s } else { %s }" : "(%s ? (%s) : (%s))";
    return new Patch(className, original, format.formatted(condition, replacement, original));
  }

  String readSource() throws IOException {
    return Files.readString(ProductionSources.findFile(className));
  }

  String applyTo(String source) {
    Pattern pattern =
        Pattern.compile(
            TOKEN
                .matcher(original)
                .results()
                .map(MatchResult::group)
                .map(Pattern::quote)
                .collect(joining("\\s*")));
    long matchCount = pattern.matcher(source).results().count();
    if (matchCount != 1) {
      throw new IllegalStateException(
          "expected 1 occurrence in " + className + ", found " + matchCount + ": " + original);
    }
    return pattern.matcher(source).replaceFirst(Matcher.quoteReplacement(replacement));
  }
}
