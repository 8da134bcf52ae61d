package io.rejoindb.backup.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.protocol.Json;
import io.rejoindb.client.IndexInfo;
import io.rejoindb.client.IndexSchema;
import io.rejoindb.client.Indexes;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** The index definitions in the directory of an export. */
record ExportedIndexes(List<IndexDefinition> definitions) {
  private static final String FILE_NAME = "indexes.json";

  /** The file's content: the arguments of one {@code FT.CREATE} for each index. */
  private record Content(List<List<String>> indexes) {
    Content {
      indexes = indexes.stream().map(List::copyOf).toList();
    }
  }

  static ExportedIndexes ofCatalog(IndexCatalog catalog) {
    return new ExportedIndexes(
        catalog.definitions().stream().filter(definition -> !definition.isDropping()).toList());
  }

  /** Returns no definitions if {@code path} is a file, or an export without indexes. */
  static ExportedIndexes read(Path path) {
    Path file = path.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      return new ExportedIndexes(List.of());
    }
    try {
      return new ExportedIndexes(
          Json.parse(TextFiles.readText(file), Content.class).indexes().stream()
              .map(ExportedIndexes::parseDefinition)
              .toList());
    } catch (IllegalArgumentException | SearchException invalid) {
      throw new ConfigException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  private static IndexDefinition parseDefinition(List<String> words) {
    return IndexDefinition.parse(0, words.stream().map(word -> word.getBytes(UTF_8)).toList());
  }

  /** Replaces the file of an interrupted export. Without definitions, there is no file. */
  void write(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (definitions.isEmpty()) {
      Files.deleteIfExists(file);
    } else {
      Content content = new Content(definitions.stream().map(IndexDefinition::listWords).toList());
      TextFiles.replaceFile(file, Json.format(content) + "\n", TextFiles.OWNER_ONLY);
    }
  }

  /** Creates each index whose name is unused. An existing index remains, whatever its schema. */
  void createMissingIndexes(Indexes indexes, Consumer<String> progress) {
    for (IndexDefinition definition : definitions) {
      if (indexes.create(IndexSchema.ofArguments(definition.listWords()))) {
        progress.accept("Created index " + definition.getName());
        continue;
      }
      IndexInfo existing = indexes.getInfo(definition.getName());
      if (!existing.prefixes().equals(definition.getPrefixes())
          || !existing.fields().equals(definition.getFields())) {
        progress.accept(
            "Kept index %s, although the export defines it as: %s"
                .formatted(definition.getName(), definition));
      }
    }
  }
}
