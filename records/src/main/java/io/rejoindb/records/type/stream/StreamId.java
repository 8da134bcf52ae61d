package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** The id of a stream entry: two unsigned numbers. */
record StreamId(long millis, long sequence) implements Comparable<StreamId> {
  static final StreamId MIN = new StreamId(0, 0);
  static final StreamId MAX = new StreamId(-1, -1);

  /** Parses {@code millis[-sequence]}, or throws a {@link CommandException}. */
  static StreamId parse(String text) {
    return parse(text, 0);
  }

  /** Like {@link #parse(String)}, but also accepts {@code -} and {@code +}. */
  static StreamId parseBound(String text, long defaultSequence) {
    return switch (text) {
      case "-" -> MIN;
      case "+" -> MAX;
      default -> parse(text, defaultSequence);
    };
  }

  static StreamId parse(String text, long defaultSequence) {
    StreamId id = tryParse(text, defaultSequence);
    if (id == null) {
      throw new CommandException("ERR Invalid stream ID specified as stream command argument");
    }
    return id;
  }

  static @Nullable StreamId tryParse(String text, long defaultSequence) {
    int dashIndex = text.indexOf('-');
    try {
      return dashIndex < 0
          ? new StreamId(Long.parseUnsignedLong(text), defaultSequence)
          : new StreamId(
              Long.parseUnsignedLong(text, 0, dashIndex, 10),
              Long.parseUnsignedLong(text, dashIndex + 1, text.length(), 10));
    } catch (NumberFormatException _) {
      return null;
    }
  }

  /** Reverses {@link #formatSortable}. */
  static StreamId parseSortable(String text) {
    int sequenceIndex = 2 + text.charAt(0) - 'a';
    return new StreamId(
        Long.parseUnsignedLong(text, 1, sequenceIndex, 10),
        Long.parseUnsignedLong(text, sequenceIndex + 1, text.length(), 10));
  }

  /** Returns a text that sorts as the id does: a letter for the length precedes each number. */
  String formatSortable() {
    return formatSortable(millis) + formatSortable(sequence);
  }

  /** Returns the next higher id. This one must not be {@link #MAX}. */
  StreamId getNext() {
    return new StreamId(sequence == -1 ? millis + 1 : millis, sequence + 1);
  }

  /** Returns the next lower id. This one must not be {@link #MIN}. */
  StreamId getPrevious() {
    return new StreamId(sequence == 0 ? millis - 1 : millis, sequence - 1);
  }

  boolean isBefore(StreamId other) {
    return compareTo(other) < 0;
  }

  Reply toReply() {
    return Reply.bulk(toString());
  }

  @Override
  public int compareTo(StreamId other) {
    int order = Long.compareUnsigned(millis, other.millis);
    return order != 0 ? order : Long.compareUnsigned(sequence, other.sequence);
  }

  @Override
  public String toString() {
    return Long.toUnsignedString(millis) + "-" + Long.toUnsignedString(sequence);
  }

  private static String formatSortable(long number) {
    String digits = Long.toUnsignedString(number);
    return (char) ('a' + digits.length() - 1) + digits;
  }
}
