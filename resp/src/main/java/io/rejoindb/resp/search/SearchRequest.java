package io.rejoindb.resp.search;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code FT.SEARCH}, as far as they can be parsed without the index's definition.
 *
 * @param parameters the values of {@code PARAMS} by name
 * @param returnedFields null for all fields; empty for {@code NOCONTENT}
 * @param isCounted false after {@code WITHOUTCOUNT}, which lets a scan end at the last hit
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
public record SearchRequest(
    String indexName,
    byte[] query,
    Map<String, byte[]> parameters,
    @Nullable String sortAttribute,
    boolean isDescending,
    int offset,
    int limit,
    @Nullable List<ReturnedField> returnedFields,
    boolean isCounted) {
  /** The maximum of the offset plus the limit, which bounds the memory of a merge. */
  public static final int MAX_HIT_COUNT = 10_000;

  private static final int DEFAULT_LIMIT = 10;
  private static final int MAX_LIST_COUNT = 1024;
  private static final int MAX_DIALECT = 4;

  /** An attribute of the schema or any field of the hash, and its name in the reply. */
  public record ReturnedField(String name, String alias) {}

  /** Parses {@code arguments}, or throws a {@link SearchException}. */
  public static SearchRequest parse(List<byte[]> arguments) {
    WordReader words = new WordReader(arguments);
    String indexName = words.readName("the index name");
    byte[] query = words.readBytes("a query");
    Map<String, byte[]> parameters = new HashMap<>();
    String sortAttribute = null;
    boolean isDescending = false;
    int offset = 0;
    int limit = DEFAULT_LIMIT;
    List<ReturnedField> returnedFields = null;
    boolean hasContent = true;
    boolean isCounted = true;
    while (words.hasNext()) {
      String option = words.readKeyword("an option");
      switch (option) {
        case "NOCONTENT" -> hasContent = false;
        case "RETURN" ->
            returnedFields = parseReturnedFields(words.readList("RETURN", 0, MAX_LIST_COUNT));
        case "SORTBY" -> {
          sortAttribute = words.readName("the field of SORTBY").replaceFirst("^@", "");
          isDescending = !words.trySkip("ASC") && words.trySkip("DESC");
        }
        case "LIMIT" -> {
          offset = words.readInt("the offset of LIMIT", 0, MAX_HIT_COUNT);
          limit = words.readInt("the count of LIMIT", 0, MAX_HIT_COUNT - offset);
        }
        case "PARAMS" -> {
          for (WordReader list = words.readList("PARAMS", 0, MAX_LIST_COUNT); list.hasNext(); ) {
            parameters.put(list.readName("a parameter name"), list.readBytes("a parameter value"));
          }
        }
        case "WITHCOUNT", "WITHOUTCOUNT" -> isCounted = option.equals("WITHCOUNT");
        // The dialects agree on the supported queries, and tags are never stemmed.
        case "DIALECT" -> words.readInt("DIALECT", 1, MAX_DIALECT);
        case "VERBATIM" -> {}
        default ->
            throw new SearchException(
                "unsupported option '%s' of FT.SEARCH; expected NOCONTENT, RETURN, SORTBY, LIMIT,"
                    + " PARAMS, WITHOUTCOUNT or DIALECT",
                option);
      }
    }
    return new SearchRequest(
        indexName,
        query,
        parameters,
        sortAttribute,
        isDescending,
        offset,
        limit,
        hasContent ? returnedFields : List.of(),
        isCounted);
  }

  private static List<ReturnedField> parseReturnedFields(WordReader words) {
    List<ReturnedField> fields = new ArrayList<>();
    while (words.hasNext()) {
      String name = words.readName("a field of RETURN");
      fields.add(
          new ReturnedField(
              name, words.trySkip("AS") ? words.readName("the name after AS") : name));
    }
    return fields;
  }

  /** Returns how many of its first hits each group contributes. */
  public int getHitCount() {
    return limit == 0 ? 0 : offset + limit;
  }

  public boolean hasContent() {
    return returnedFields == null || !returnedFields.isEmpty();
  }
}
