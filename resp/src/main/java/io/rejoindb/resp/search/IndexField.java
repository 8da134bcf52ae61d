package io.rejoindb.resp.search;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One field of an index's schema.
 *
 * @param identifier the name of the hash's field
 * @param attribute the name in queries
 * @param separator the ASCII character between the tags of one value
 * @param isSortable has no effect, since every field is sortable
 * @param isPartitioned whether the tags are also indexed in the groups that own their slots
 */
public record IndexField(
    String identifier,
    String attribute,
    Type type,
    char separator,
    boolean isCaseSensitive,
    boolean isSortable,
    boolean isPartitioned) {
  private static final char DEFAULT_SEPARATOR = ',';

  /** How the values of a field are compared. */
  public enum Type {
    TAG,
    NUMERIC
  }

  /** Parses {@code identifier [AS attribute] type [option...]}. */
  static IndexField parse(WordReader words) {
    String identifier = words.readName("a field name");
    String attribute = words.trySkip("AS") ? words.readName("the name after AS") : identifier;
    String typeName = words.readKeyword("the type of field '" + attribute + "'");
    boolean isTag = typeName.equals("TAG");
    if (!isTag && !typeName.equals("NUMERIC")) {
      throw new SearchException(
          "unsupported type or option '%s' at '%s'; a field is TAG [SEPARATOR c] [CASESENSITIVE]"
              + " [PARTITIONED] [SORTABLE], or NUMERIC [SORTABLE]",
          typeName, attribute);
    }
    char separator = DEFAULT_SEPARATOR;
    boolean isCaseSensitive = false;
    boolean isSortable = false;
    boolean isPartitioned = false;
    while (true) {
      if (isTag && words.trySkip("SEPARATOR")) {
        separator = parseSeparator(words.readBytes("a separator"));
      } else if (isTag && words.trySkip("CASESENSITIVE")) {
        isCaseSensitive = true;
      } else if (isTag && words.trySkip("PARTITIONED")) {
        isPartitioned = true;
      } else if (words.trySkip("SORTABLE")) {
        isSortable = true;
      } else {
        break;
      }
    }
    for (String option :
        List.of("UNF", "NOINDEX", "INDEXEMPTY", "INDEXMISSING", "WITHSUFFIXTRIE")) {
      if (words.trySkip(option)) {
        throw new SearchException("unsupported option '%s' of field '%s'", option, attribute);
      }
    }
    return new IndexField(
        identifier,
        attribute,
        Type.valueOf(typeName),
        separator,
        isCaseSensitive,
        isSortable,
        isPartitioned);
  }

  private static char parseSeparator(byte[] word) {
    if (word.length != 1 || word[0] < 0) {
      throw new SearchException("SEPARATOR must be one ASCII character");
    }
    return (char) word[0];
  }

  /** Returns the words that {@link #parse} reads. */
  List<String> listWords() {
    List<String> words = new ArrayList<>(List.of(identifier, "AS", attribute, type.name()));
    if (type == Type.TAG) {
      words.addAll(List.of("SEPARATOR", String.valueOf(separator)));
    }
    words.addAll(listFlags());
    return words;
  }

  /** Returns the options that have no argument. */
  public List<String> listFlags() {
    List<String> flags = new ArrayList<>();
    if (isCaseSensitive) {
      flags.add("CASESENSITIVE");
    }
    if (isSortable) {
      flags.add("SORTABLE");
    }
    if (isPartitioned) {
      flags.add("PARTITIONED");
    }
    return flags;
  }

  /**
   * Returns the distinct {@link IndexValues} in {@code text}, the value of the hash's field, in
   * ascending order. There are none for null, or for a numeric field without a number.
   */
  public List<byte[]> encodeValues(byte @Nullable [] text) {
    TreeSet<byte[]> values = new TreeSet<>(IndexValues.ORDER);
    visitValues(text, values::add);
    return List.copyOf(values);
  }

  /** Like {@link #encodeValues}, in any order and with repetitions. */
  void visitValues(byte @Nullable [] text, Consumer<byte[]> visitor) {
    if (text == null) {
      return;
    }
    if (type == Type.NUMERIC) {
      double number = IndexValues.parseNumber(text);
      if (!Double.isNaN(number)) {
        visitor.accept(IndexValues.encodeNumber(number, 0));
      }
      return;
    }
    for (int start = 0, end = 0; end <= text.length; end++) {
      if (end == text.length || text[end] == separator) {
        byte[] tag = IndexValues.encodeTag(text, start, end, isCaseSensitive);
        if (tag != null) {
          visitor.accept(tag);
        }
        start = end + 1;
      }
    }
  }
}
