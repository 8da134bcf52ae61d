package io.rejoindb.resp.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The immutable definition of one index. */
public final class IndexDefinition {
  private static final int MAX_FIELD_COUNT = 16;
  private static final int MAX_PREFIX_COUNT = 16;

  private final long id;
  private final String name;
  private final List<String> prefixes;
  private final List<IndexField> fields;
  private final boolean isDropping;
  private final boolean isPartitioned;
  private final byte[][] encodedPrefixes;
  private final List<byte[]> encodedIdentifiers;

  private IndexDefinition(
      long id, String name, List<String> prefixes, List<IndexField> fields, boolean isDropping) {
    this.id = id;
    this.name = name;
    this.prefixes = List.copyOf(prefixes);
    this.fields = List.copyOf(fields);
    this.isDropping = isDropping;
    isPartitioned = fields.stream().anyMatch(IndexField::isPartitioned);
    encodedPrefixes =
        prefixes.stream().map(prefix -> prefix.getBytes(UTF_8)).toArray(byte[][]::new);
    encodedIdentifiers = fields.stream().map(field -> field.identifier().getBytes(UTF_8)).toList();
  }

  /** Parses the arguments of {@code FT.CREATE}, or throws a {@link SearchException}. */
  public static IndexDefinition parse(long id, List<byte[]> arguments) {
    WordReader words = new WordReader(arguments);
    String name = words.readName("the index name");
    List<String> prefixes = new ArrayList<>();
    while (!words.trySkip("SCHEMA")) {
      String option = words.readKeyword("SCHEMA");
      switch (option) {
        case "ON" -> {
          if (!words.trySkip("HASH")) {
            throw new SearchException("only ON HASH is supported");
          }
        }
        case "PREFIX" -> {
          for (WordReader list = words.readList("PREFIX", 1, MAX_PREFIX_COUNT - prefixes.size());
              list.hasNext(); ) {
            prefixes.add(list.readName("a prefix"));
          }
        }
        // redis-py always sends the default score.
        case "SCORE" -> words.readInt("SCORE, which has no effect,", 1, 1);
        default ->
            throw new SearchException(
                "unsupported option '%s' of FT.CREATE; expected ON HASH, PREFIX or SCHEMA", option);
      }
    }
    return new IndexDefinition(
        id, name, prefixes.isEmpty() ? List.of("") : prefixes, parseSchema(words), false);
  }

  private static List<IndexField> parseSchema(WordReader words) {
    List<IndexField> fields = new ArrayList<>();
    do {
      IndexField field = IndexField.parse(words);
      if (fields.stream().anyMatch(other -> other.attribute().equals(field.attribute()))) {
        throw new SearchException("the schema has field '%s' twice", field.attribute());
      }
      if (fields.size() == MAX_FIELD_COUNT) {
        throw new SearchException("an index has at most %d fields", MAX_FIELD_COUNT);
      }
      fields.add(field);
    } while (words.hasNext());
    return fields;
  }

  /** Returns the arguments that {@link #parse} reads. */
  public List<String> listWords() {
    List<String> words = new ArrayList<>(List.of(name, "PREFIX", String.valueOf(prefixes.size())));
    words.addAll(prefixes);
    words.add("SCHEMA");
    fields.forEach(field -> words.addAll(field.listWords()));
    return words;
  }

  /** Returns a random number that distinguishes the index from others that have had its name. */
  public long getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  public List<String> getPrefixes() {
    return prefixes;
  }

  public List<IndexField> getFields() {
    return fields;
  }

  /** Returns the bytes of the identifier of a field. The caller must not modify them. */
  public byte[] getIdentifier(int fieldIndex) {
    return encodedIdentifiers.get(fieldIndex);
  }

  /** Returns whether any field is partitioned. */
  public boolean isPartitioned() {
    return isPartitioned;
  }

  /** Returns whether the index is still maintained, but no longer answers queries. */
  public boolean isDropping() {
    return isDropping;
  }

  public IndexDefinition markDropping() {
    return new IndexDefinition(id, name, prefixes, fields, true);
  }

  /** Returns this index for the keys that start with {@code namespace}, which starts its name. */
  public IndexDefinition addNamespace(String namespace) {
    List<String> fullPrefixes = prefixes.stream().map(prefix -> namespace + prefix).toList();
    IndexDefinition result = new IndexDefinition(id, namespace + name, fullPrefixes, fields, false);
    // Parsing checks the new lengths.
    return parse(id, result.listWords().stream().map(word -> word.getBytes(UTF_8)).toList());
  }

  /** Returns the index of the field with {@code attribute}, or throws a {@link SearchException}. */
  public int getFieldIndex(String attribute) {
    for (int index = 0; index < fields.size(); index++) {
      if (fields.get(index).attribute().equals(attribute)) {
        return index;
      }
    }
    throw new SearchException("index '%s' has no field '%s'", name, attribute);
  }

  /** Returns whether the index covers the key that is in {@code bytes} from {@code offset} on. */
  public boolean matchesKey(byte[] bytes, int offset) {
    for (byte[] prefix : encodedPrefixes) {
      int end = offset + prefix.length;
      if (end <= bytes.length && Arrays.equals(bytes, offset, end, prefix, 0, prefix.length)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return String.join(" ", listWords());
  }
}
