package io.rejoindb.client;

import java.util.List;
import java.util.stream.Stream;

/** An immutable query, which by default returns the first 10 hits. Each method returns a copy. */
public final class Search {
  private final List<String> words;

  private Search(List<String> words) {
    this.words = words;
  }

  /** {@code query} has the syntax of {@code FT.SEARCH}. Pass user input as a parameter. */
  public static Search of(String indexName, String query) {
    return new Search(List.of(indexName, query));
  }

  /** Gives {@code $name} in the query a value, which needs no escaping. */
  public Search withParameter(String name, String value) {
    return addWords("PARAMS", "2", name, value);
  }

  public Search withParameter(String name, long value) {
    return withParameter(name, Long.toString(value));
  }

  public Search sortAscending(String field) {
    return addWords("SORTBY", field, "ASC");
  }

  public Search sortDescending(String field) {
    return addWords("SORTBY", field, "DESC");
  }

  /** Skips {@code offset} hits, and returns at most {@code count}. Their sum is at most 10,000. */
  public Search withLimit(int offset, int count) {
    return addWords("LIMIT", Integer.toString(offset), Integer.toString(count));
  }

  /** Returns only {@code fields} of each hit, or without any, only its key. */
  public Search withFields(String... fields) {
    return addWords("RETURN", Integer.toString(fields.length)).addWords(fields);
  }

  /** Does not count the matches after the last hit, so that a sorted query can stop there. */
  public Search withoutCount() {
    return addWords("WITHOUTCOUNT");
  }

  private Search addWords(String... addedWords) {
    return new Search(Stream.concat(words.stream(), Stream.of(addedWords)).toList());
  }

  List<byte[]> toArguments() {
    return words.stream().map(Arguments::encode).toList();
  }
}
