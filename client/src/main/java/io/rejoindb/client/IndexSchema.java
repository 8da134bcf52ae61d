package io.rejoindb.client;

import java.util.List;
import java.util.stream.Stream;

/** An immutable definition of an index on hashes. Each method returns a copy. */
public final class IndexSchema {
  private final List<String> words;

  private IndexSchema(List<String> words) {
    this.words = words;
  }

  /** Starts an index of the hashes whose keys start with any of {@code prefixes}, or of all. */
  public static IndexSchema of(String name, String... prefixes) {
    IndexSchema schema = new IndexSchema(List.of(name));
    return (prefixes.length == 0
            ? schema
            : schema.addWords("PREFIX", String.valueOf(prefixes.length)).addWords(prefixes))
        .addWords("SCHEMA");
  }

  /** Returns the index that {@code FT.CREATE} with {@code arguments} defines. */
  public static IndexSchema ofArguments(List<String> arguments) {
    return new IndexSchema(List.copyOf(arguments));
  }

  /**
   * Adds a field of tags. {@code options} are those of {@code TAG}, such as {@code PARTITIONED}.
   */
  public IndexSchema withTag(String field, String... options) {
    return addWords(field, "TAG").addWords(options);
  }

  public IndexSchema withNumber(String field) {
    return addWords(field, "NUMERIC");
  }

  private IndexSchema addWords(String... addedWords) {
    return new IndexSchema(Stream.concat(words.stream(), Stream.of(addedWords)).toList());
  }

  List<byte[]> toArguments() {
    return words.stream().map(Arguments::encode).toList();
  }
}
