package io.rejoindb.records.type.stream;

import io.rejoindb.commands.syntax.CommandException;

/** The ids from {@code first} to {@code last}, both included. */
record IdRange(StreamId first, StreamId last) {
  static final IdRange ALL = new IdRange(StreamId.MIN, StreamId.MAX);

  /** Parses the bounds of {@code XRANGE}, of which one that starts with {@code (} is excluded. */
  static IdRange parse(String start, String end) {
    StreamId first = parseBound(start, 0, StreamId.MAX, "start");
    StreamId last = parseBound(end, -1, StreamId.MIN, "end");
    return new IdRange(
        isExclusive(start) ? first.getNext() : first, isExclusive(end) ? last.getPrevious() : last);
  }

  /** Returns the ids above {@code id}. */
  static IdRange after(StreamId id) {
    return id.equals(StreamId.MAX)
        ? new IdRange(id, StreamId.MIN)
        : new IdRange(id.getNext(), StreamId.MAX);
  }

  private static StreamId parseBound(
      String text, long defaultSequence, StreamId extreme, String boundName) {
    if (!isExclusive(text)) {
      return StreamId.parseBound(text, defaultSequence);
    }
    StreamId id = StreamId.parse(text.substring(1), defaultSequence);
    if (id.equals(extreme)) {
      throw new CommandException("ERR invalid " + boundName + " ID for the interval");
    }
    return id;
  }

  private static boolean isExclusive(String text) {
    return text.length() > 1 && text.charAt(0) == '(';
  }
}
