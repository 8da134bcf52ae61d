package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Parses the text of a query.
 *
 * <pre>
 * query = term...
 * term  = "*" | "(" query ")" | "@" field ":" "{" tag ["|" tag]... "}" | "@" field ":" "[" bound [bound] "]"
 * tag   = text, in which a backslash escapes a character | '"' text '"' | "$" parameter
 * bound = ["("] (number | "$" parameter)
 * </pre>
 */
final class QueryParser {
  private static final int MAX_QUERY_BYTES = 64 << 10;
  private static final int MAX_CONDITION_COUNT = 32;
  private static final int MAX_TAG_COUNT = 256;

  /** A repeated tag counts once, but with each of its spellings. */
  private static final int MAX_TOTAL_TAG_BYTES = 2 << 20;

  private static final int MAX_SPELLING_COUNT = 4096;
  private static final int END = -1;

  private final byte[] text;
  private final Map<String, byte[]> parameters;
  private final IndexDefinition definition;

  /** Lets the conditions share the ranges of each encoded tag, which may be a large parameter. */
  private final Map<byte[], SearchQuery.ValueRange> rangesByTag = new TreeMap<>(IndexValues.ORDER);

  private int position;
  private int tagCount;
  private long totalTagBytes;
  private int spellingCount;

  QueryParser(SearchRequest request, IndexDefinition definition) {
    text = request.query();
    parameters = request.parameters();
    this.definition = definition;
  }

  List<SearchQuery.Condition> parseConditions() {
    if (text.length > MAX_QUERY_BYTES) {
      throw new SearchException("a query has at most %d bytes", MAX_QUERY_BYTES);
    }
    List<SearchQuery.Condition> conditions = new ArrayList<>();
    int depth = 0;
    do {
      while (trySkip('(')) {
        depth++;
      }
      if (trySkip('@')) {
        conditions.add(parseCondition());
      } else if (!trySkip('*')) {
        throw createSyntaxError(
            "'@field:' or '*'; full text, negation and '|' between conditions are not supported");
      }
      while (depth > 0 && trySkip(')')) {
        depth--;
      }
      if (conditions.size() > MAX_CONDITION_COUNT) {
        throw new SearchException("a query has at most %d conditions", MAX_CONDITION_COUNT);
      }
    } while (peekAfterSpaces() != END);
    if (depth > 0) {
      throw createSyntaxError("')'");
    }
    return conditions;
  }

  private SearchQuery.Condition parseCondition() {
    int fieldIndex = definition.getFieldIndex(new String(readUntil(": "), UTF_8));
    IndexField field = definition.getFields().get(fieldIndex);
    skip(':', "':'");
    boolean isTag = field.type() == IndexField.Type.TAG;
    skip(
        isTag ? '{' : '[',
        (isTag ? "'{' for the TAG field '" : "'[' for the NUMERIC field '")
            + field.attribute()
            + "'");
    return new SearchQuery.Condition(fieldIndex, isTag ? parseTags(field) : parseRange());
  }

  private List<SearchQuery.ValueRange> parseTags(IndexField field) {
    TreeSet<SearchQuery.ValueRange> ranges =
        new TreeSet<>(Comparator.comparing(SearchQuery.ValueRange::start, IndexValues.ORDER));
    do {
      byte[] tag = readTag();
      byte[] encoded = IndexValues.encodeTag(tag, 0, tag.length, field.isCaseSensitive());
      if (encoded == null) {
        throw createSyntaxError("a tag that is not empty");
      }
      if (++tagCount > MAX_TAG_COUNT || tag.length > MAX_QUERY_BYTES) {
        throw new SearchException(
            "a query has at most %d tags, of at most %d bytes", MAX_TAG_COUNT, MAX_QUERY_BYTES);
      }
      listSpellings(encoded, field)
          .forEach(
              spelling -> ranges.add(rangesByTag.computeIfAbsent(spelling, this::createTagRange)));
    } while (trySkip('|'));
    skip('}', "'|' or '}'; escape '*', '{' and '\"' in a tag, since patterns are not supported");
    return List.copyOf(ranges);
  }

  private SearchQuery.ValueRange createTagRange(byte[] tag) {
    totalTagBytes += tag.length;
    checkTagBytes(totalTagBytes);
    return new SearchQuery.ValueRange(tag, IndexValues.createTagLimit(tag));
  }

  private static void checkTagBytes(long byteCount) {
    if (byteCount > MAX_TOTAL_TAG_BYTES) {
      throw new SearchException(
          "the distinct tags of a query have at most %d bytes", MAX_TOTAL_TAG_BYTES);
    }
  }

  /** Returns the encoded tags in the index that equal the encoded {@code tag}. */
  private List<byte[]> listSpellings(byte[] tag, IndexField field) {
    List<Integer> sigmaOffsets = field.isCaseSensitive() ? List.of() : FinalSigmas.findOffsets(tag);
    long count = 1L << Math.min(sigmaOffsets.size(), Integer.SIZE);
    if (spellingCount + count > MAX_SPELLING_COUNT) {
      throw new SearchException(
          "the tags of a query have at most %d spellings; each final sigma doubles those of its tag",
          MAX_SPELLING_COUNT);
    }
    spellingCount += (int) count;
    checkTagBytes(count * tag.length);
    return FinalSigmas.listSpellings(tag, sigmaOffsets);
  }

  private byte[] readTag() {
    if (trySkip('$')) {
      return readParameter("|} ");
    }
    if (!trySkip('"')) {
      int start = position;
      byte[] tag = readUntil("|}{*\"");
      String escapedText = new String(text, start, position - start, ISO_8859_1).strip();
      if (escapedText.startsWith("w'")
          || (escapedText.length() > 2
              && escapedText.startsWith("%")
              && escapedText.endsWith("%"))) {
        position = start;
        throw createSyntaxError(
            "a quoted or escaped tag, since wildcard and fuzzy patterns are not supported");
      }
      return tag;
    }
    byte[] tag = readUntil("\"");
    skip('"', "'\"'");
    return tag;
  }

  private List<SearchQuery.ValueRange> parseRange() {
    boolean excludesMin = trySkip('(');
    double min = readNumber();
    boolean excludesMax = false;
    double max = min;
    if (excludesMin || peekAfterSpaces() != ']') {
      trySkip(',');
      excludesMax = trySkip('(');
      max = readNumber();
    }
    skip(']', "']'");
    byte[] start = IndexValues.encodeNumber(min, excludesMin ? 1 : 0);
    byte[] end = IndexValues.encodeNumber(max, excludesMax ? 0 : 1);
    return IndexValues.ORDER.compare(start, end) < 0
        ? List.of(new SearchQuery.ValueRange(start, end))
        : List.of();
  }

  private double readNumber() {
    double number = IndexValues.parseNumber(trySkip('$') ? readParameter("], ") : readUntil("], "));
    if (Double.isNaN(number)) {
      throw createSyntaxError("a number, -inf or +inf");
    }
    return number;
  }

  private byte[] readParameter(String delimiters) {
    byte[] name = readUntil(delimiters);
    byte[] value = parameters.get(new String(name, UTF_8));
    if (value == null) {
      throw new SearchException("PARAMS lacks the parameter '%s'", WordReader.abbreviate(name));
    }
    return value;
  }

  /** Reads up to one of {@code delimiters}, in which a space stands for any white space. */
  private byte[] readUntil(String delimiters) {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    while (position < text.length
        && delimiters.indexOf(IndexValues.isSpace(text[position]) ? ' ' : text[position]) < 0) {
      position += text[position] == '\\' && position + 1 < text.length ? 1 : 0;
      content.write(text[position++]);
    }
    return content.toByteArray();
  }

  private int peekAfterSpaces() {
    while (position < text.length && IndexValues.isSpace(text[position])) {
      position++;
    }
    return position < text.length ? Byte.toUnsignedInt(text[position]) : END;
  }

  private boolean trySkip(char character) {
    boolean matches = peekAfterSpaces() == character;
    position += matches ? 1 : 0;
    return matches;
  }

  private void skip(char character, String description) {
    if (!trySkip(character)) {
      throw createSyntaxError(description);
    }
  }

  private SearchException createSyntaxError(String expected) {
    return new SearchException(
        "syntax error at offset %d of the query: expected %s", position, expected);
  }
}
