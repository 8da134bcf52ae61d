package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import java.util.ArrayList;
import java.util.List;

/**
 * The positions of an unbroken log.
 *
 * @param base the position before the first entry
 * @param termStarts the position of the first entry of each term, in order
 * @param lastIndex the index of the last entry, or of {@code base}
 */
public record LogRange(LogPosition base, List<LogPosition> termStarts, LogIndex lastIndex) {
  public LogRange {
    termStarts = List.copyOf(termStarts);
    if (base.index().isAfter(lastIndex)) {
      throw new IllegalArgumentException("base " + base + " is after lastIndex " + lastIndex);
    }
  }

  public static LogRange createEmpty(LogPosition base) {
    return new LogRange(base, List.of(), base.index());
  }

  /** Returns whether {@code position} is the base or the position of an entry. */
  public boolean contains(LogPosition position) {
    return position.index().isAtLeast(base.index())
        && lastIndex.isAtLeast(position.index())
        && getPosition(position.index()).equals(position);
  }

  public LogPosition getLastPosition() {
    return getPosition(lastIndex);
  }

  /** Returns the position at {@code index}, which is between the base and the last index. */
  public LogPosition getPosition(LogIndex index) {
    for (LogPosition start : termStarts.reversed()) {
      if (index.isAtLeast(start.index())) {
        return new LogPosition(start.term(), index);
      }
    }
    return base;
  }

  /**
   * Returns this range extended by {@code entries}.
   *
   * @throws IllegalArgumentException if an index is not consecutive or a term decreases
   */
  LogRange append(List<LogEntry> entries) {
    List<LogPosition> starts = termStarts;
    LogPosition last = getPosition(lastIndex);
    for (LogEntry entry : entries) {
      LogPosition position = entry.position();
      if (position.index().value() != last.index().value() + 1 || !position.isAfter(last)) {
        throw new IllegalArgumentException("entry " + position + " does not follow " + last);
      }
      if (starts.isEmpty() || !position.term().equals(last.term())) {
        starts = new ArrayList<>(starts);
        starts.add(position);
      }
      last = position;
    }
    return new LogRange(base, starts, last.index());
  }

  /** Returns this range without the entries from {@code index} on. */
  LogRange removeFrom(LogIndex index) {
    if (!index.isAfter(base.index()) || index.isAfter(lastIndex.next())) {
      throw new IllegalArgumentException("index " + index + " is outside the log " + this);
    }
    List<LogPosition> starts = new ArrayList<>(termStarts);
    while (!starts.isEmpty() && starts.getLast().index().isAtLeast(index)) {
      starts.removeLast();
    }
    return new LogRange(base, starts, index.previous());
  }

  /** Returns this range without the entries up to and including {@code index}. */
  public LogRange removeThrough(LogIndex index) {
    List<LogPosition> starts = new ArrayList<>();
    if (lastIndex.isAfter(index)) {
      starts.add(getPosition(index.next()));
      termStarts.stream().filter(start -> start.index().isAfter(index.next())).forEach(starts::add);
    }
    return new LogRange(getPosition(index), starts, lastIndex);
  }

  public static void write(Encoder out, LogRange range) {
    ValueCodec.writePosition(out, range.base);
    out.writeList(range.termStarts, ValueCodec::writePosition);
    ValueCodec.writeIndex(out, range.lastIndex);
  }

  public static LogRange read(Decoder in) {
    return new LogRange(
        ValueCodec.readPosition(in),
        in.readList(ValueCodec::readPosition),
        ValueCodec.readIndex(in));
  }
}
