package io.rejoindb.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps the keys of rows unique, allocated in one place, and documented. */
class RowRegistryTest {
  private static final Path ROOT = Path.of(System.getProperty("rejoindb.root"));

  @Test
  void familiesHaveDistinctPrefixes() {
    assertThat(RowFamily.values()).extracting(RowFamily::getPrefix).doesNotHaveDuplicates();
  }

  @Test
  void metadataRowsHaveDistinctTags() {
    assertThat(EnumSet.complementOf(EnumSet.of(MetadataRow.TOKEN_WINDOW)))
        .extracting(MetadataRow::getTag)
        .doesNotHaveDuplicates();
  }

  @Test
  void everyRowIsInTheTableOfTheManual() throws IOException {
    String keyColumn =
        Files.readAllLines(ROOT.resolve("docs/records.md")).stream()
            .filter(line -> line.startsWith("| `"))
            .map(line -> line.split("\\|", -1)[1])
            .collect(Collectors.joining());
    assertThat(RowFamily.values())
        .allSatisfy(
            family -> assertThat(keyColumn).contains("`" + (char) family.getPrefix() + "`"));
    assertThat(MetadataRow.values())
        .allSatisfy(row -> assertThat(keyColumn).contains("`m" + row.getTag() + "`"));
  }

  @Test
  void onlyTheRegistryAllocatesMetadataKeys() throws IOException {
    List<String> allocatingFiles = new ArrayList<>();
    for (String module : List.of("store", "records")) {
      try (Stream<Path> paths = Files.walk(ROOT.resolve(module).resolve("src/main"))) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          if (Files.readString(file).replaceAll("\\s", "").contains("METADATA.allocateKey")) {
            allocatingFiles.add(file.getFileName().toString());
          }
        }
      }
    }
    assertThat(allocatingFiles).containsExactly("MetadataRow.java");
  }
}
