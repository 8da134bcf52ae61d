package io.rejoindb.records.type.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.type.collection.RankOrder;
import io.rejoindb.resp.feed.HashField;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names and values of the elements of a stream, which are part of the disk format, the change
 * feed and exports. A string here has one character for each byte.
 *
 * <pre>
 * entry     id                                {@link EntryFields}
 * stream    s                                 {@link Metadata}
 * group     g:group                           {@link Cursor}
 * consumer  c:length:group:consumer           {@link Activity}
 * pending   p:length:group:sortableId         {@link Delivery}
 * owned     o:length:group:length:consumer:sortableId
 * </pre>
 *
 * All share one rank tree, in which the entries come first. The last kind has no value: it is the
 * index of one consumer's pending entries.
 */
final class StreamSchema implements RankOrder {
  static final StreamSchema INSTANCE = new StreamSchema();
  static final String METADATA_NAME = "s";
  static final String GROUP_PREFIX = "g:";
  static final String CONSUMER_PREFIX = "c:";
  static final String PENDING_PREFIX = "p:";
  static final String OWNED_PREFIX = "o:";

  /** Precedes the sortable id in the rank key of an entry. */
  static final String ENTRY_PREFIX = "#";

  /** Stands for a count or time that is not known. */
  static final long UNKNOWN = -1;

  private static final Pattern GROUP_ELEMENT = Pattern.compile("([cpo]):([0-9]{1,4}):");
  private static final Pattern LENGTH = Pattern.compile("([0-9]{1,4}):");
  private static final Pattern SORTABLE_ID = Pattern.compile("[a-t]([0-9]+)[a-t]([0-9]+)");

  /** What a stream remembers of entries that may be gone. */
  record Metadata(StreamId lastId, StreamId maxDeletedId, long addedCount) {
    static Metadata decode(byte[] value) {
      String[] fields = splitFields(value, 3);
      return new Metadata(
          StreamId.parse(fields[0]), StreamId.parse(fields[1]), parseNumber(fields[2]));
    }

    byte[] encode() {
      return toBytes(lastId + " " + maxDeletedId + " " + addedCount);
    }
  }

  /** The last id that a group has delivered, and how many entries had been added up to it. */
  record Cursor(StreamId lastId, long readCount) {
    static Cursor decode(byte[] value) {
      String[] fields = splitFields(value, 2);
      return new Cursor(StreamId.parse(fields[0]), parseNumber(fields[1]));
    }

    byte[] encode() {
      return toBytes(lastId + " " + readCount);
    }
  }

  /** When a consumer last asked for an entry, and when it last got one. */
  record Activity(long seenMillis, long activeMillis) {
    static Activity decode(byte[] value) {
      String[] fields = splitFields(value, 2);
      return new Activity(parseNumber(fields[0]), parseNumber(fields[1]));
    }

    byte[] encode() {
      return toBytes(seenMillis + " " + activeMillis);
    }
  }

  /** The last delivery of an entry that is not acknowledged, and the number of its deliveries. */
  record Delivery(long timeMillis, long count, String consumer) {
    static Delivery decode(byte[] value) {
      String[] fields = splitFields(value, 3);
      return new Delivery(parseNumber(fields[0]), parseNumber(fields[1]), fields[2]);
    }

    byte[] encode() {
      return toBytes(timeMillis + " " + count + " " + consumer);
    }

    long getIdleMillis(long nowMillis) {
      return Math.max(0, nowMillis - timeMillis);
    }
  }

  private StreamSchema() {}

  static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String toText(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  /** Returns {@code name} as a part of a prefix that no other name shares. */
  static String delimitName(String name) {
    return name.length() + ":" + name + ":";
  }

  /** Throws a {@link CommandException} unless {@code element} has one of the forms above. */
  static void checkElement(HashField element) {
    String name = toText(element.name());
    Matcher groupElement = GROUP_ELEMENT.matcher(name);
    if (name.equals(METADATA_NAME)) {
      var _ = Metadata.decode(element.value());
    } else if (name.startsWith(GROUP_PREFIX)) {
      var _ = Cursor.decode(element.value());
    } else if (groupElement.lookingAt()) {
      String suffix = skipDelimitedName(name.substring(2));
      switch (groupElement.group(1)) {
        case "c" -> {
          var _ = Activity.decode(element.value());
        }
        case "p" -> {
          checkSortableId(suffix);
          var _ = Delivery.decode(element.value());
        }
        default -> checkSortableId(skipDelimitedName(suffix));
      }
    } else {
      checkFormat(StreamId.parse(name).toString().equals(name));
      var _ = EntryFields.countWords(element.value());
    }
  }

  static void checkFormat(boolean isValid) {
    if (!isValid) {
      throw new CommandException("ERR malformed element of a stream; see docs/streams.md");
    }
  }

  @Override
  public byte[] createRankKey(byte[] name, byte[] value) {
    return Character.isDigit(name[0])
        ? toBytes(ENTRY_PREFIX + StreamId.parse(toText(name)).formatSortable())
        : name;
  }

  @Override
  public boolean ignoresValues() {
    return true;
  }

  @Override
  public byte[] extractName(byte[] rankKey) {
    String key = toText(rankKey);
    return key.startsWith(ENTRY_PREFIX)
        ? toBytes(StreamId.parseSortable(key.substring(1)).toString())
        : rankKey;
  }

  private static String skipDelimitedName(String text) {
    Matcher length = LENGTH.matcher(text);
    checkFormat(length.lookingAt());
    int endIndex = length.end() + Integer.parseInt(length.group(1));
    checkFormat(text.startsWith(":", endIndex));
    return text.substring(endIndex + 1);
  }

  private static void checkSortableId(String text) {
    Matcher numbers = SORTABLE_ID.matcher(text);
    checkFormat(
        numbers.matches()
            && StreamId.parse(numbers.group(1) + "-" + numbers.group(2))
                .formatSortable()
                .equals(text));
  }

  private static String[] splitFields(byte[] value, int fieldCount) {
    String[] fields = toText(value).split(" ", fieldCount);
    checkFormat(fields.length == fieldCount);
    return fields;
  }

  private static long parseNumber(String text) {
    return Numbers.requireLong(toBytes(text));
  }
}
