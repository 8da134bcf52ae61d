package io.rejoindb.nativeimage.initialization;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** The exceptions of {@code audited-initializers.txt}, whose header explains the format. */
final class AuditedOperations {
  private record Rule(Pattern className, Pattern operation) {}

  private final List<Rule> rules = new ArrayList<>();
  private final List<String> classPatterns = new ArrayList<>();

  AuditedOperations(List<String> lines) {
    Pattern className = Pattern.compile("");
    for (String line : lines) {
      if (line.isBlank() || line.strip().startsWith("#")) {
        continue;
      }
      Pattern pattern = Pattern.compile(Pattern.quote(line.strip()).replace("*", "\\E.*\\Q"));
      if (line.startsWith(" ")) {
        rules.add(new Rule(className, pattern));
      } else {
        className = pattern;
        classPatterns.add(line.strip());
      }
    }
  }

  /** Returns whether the file names {@code className} without an asterisk. */
  boolean namesClass(String className) {
    return classPatterns.contains(className);
  }

  boolean allowsOperation(String className, String operation) {
    return rules.stream()
        .anyMatch(rule ->
            rule.className.matcher(className).matches()
                && rule.operation.matcher(operation).matches());
  }
}
