package com.oracle.svm.hosted.code;

import com.oracle.svm.hosted.meta.HostedMethod;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import jdk.graal.compiler.code.CompilationResult;

/**
 * Replaces the builder's class of this name, which has no extension point. The methods in {@code
 * hot-methods.txt} come first, in that order, so that a request touches few pages of code.
 */
public class SortByMethodNameCodeSectionLayouter implements CodeSectionLayouter {
  @Override
  public List<HostedMethod> layout(Map<HostedMethod, CompilationResult> compilations) {
    Map<String, Integer> ranks = readRanks();
    return compilations.keySet().stream()
        .sorted(
            Comparator.comparing(
                    (HostedMethod method) -> ranks.getOrDefault(getSymbol(method), ranks.size()))
                .thenComparing(HostedMethod::getQualifiedName))
        .toList();
  }

  /** Returns the symbol without the hash of the method's signature. */
  private static String getSymbol(HostedMethod method) {
    String name = method.getUniqueShortName();
    return name.substring(0, Math.max(0, name.lastIndexOf('_')));
  }

  private static Map<String, Integer> readRanks() {
    try {
      Map<String, Integer> ranks = new HashMap<>();
      Files.readAllLines(Path.of("hot-methods.txt"))
          .forEach(line -> ranks.putIfAbsent(line, ranks.size()));
      return ranks;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
