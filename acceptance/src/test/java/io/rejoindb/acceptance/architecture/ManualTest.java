package io.rejoindb.acceptance.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class ManualTest {
  private static final Path ROOT = Path.of(System.getProperty("rejoindb.root"));

  @Test
  void runbookHasAnEntryForEachAlert() throws IOException {
    List<String> alertNames =
        findMatches(ROOT.resolve("deploy/prometheus/alerts.yaml"), "- alert: (\\w+)");

    assertThat(findMatches(ROOT.resolve("docs/runbook.md"), "(?m)^\\| `(Rejoindb\\w+)`"))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(alertNames);
  }

  @Test
  void everyAlertAggregatesTheWholeCluster() throws IOException {
    Path file = ROOT.resolve("deploy/prometheus/alerts.yaml");

    assertThat(findMatches(file, "expr: [|\\s]*(?:16384 - \\(\\s*)?(\\w+ by \\(job(?:, kind)?\\))"))
        .hasSameSizeAs(findMatches(file, "- alert: (\\w+)"));
  }

  @Test
  void linksLeadToExistingFilesAndHeadings() throws IOException {
    List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md")));
    try (var files = Files.newDirectoryStream(ROOT.resolve("docs"), "*.md")) {
      files.forEach(pages::add);
    }
    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      for (String link : findMatches(page, "\\]\\((?!https?:)([^) ]+)\\)")) {
        if (!hasTarget(page, link)) {
          brokenLinks.add(page.getFileName() + ": " + link);
        }
      }
    }
    assertThat(brokenLinks).isEmpty();
  }

  private static boolean hasTarget(Path page, String link) throws IOException {
    String[] parts = link.split("#", 2);
    Path target = parts[0].isEmpty() ? page : page.resolveSibling(parts[0]);
    return Files.exists(target) && (parts.length == 1 || listAnchors(target).contains(parts[1]));
  }

  private static List<String> listAnchors(Path page) throws IOException {
    return findMatches(page, "(?m)^#+ (.*)").stream()
        .map(heading ->
            heading.toLowerCase(Locale.ROOT).replaceAll("[^\\w -]", "").replace(' ', '-'))
        .toList();
  }

  private static List<String> findMatches(Path file, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(file))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
