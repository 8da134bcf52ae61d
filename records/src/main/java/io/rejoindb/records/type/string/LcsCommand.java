package io.rejoindb.records.type.string;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** {@code LCS}: the longest common subsequence of two strings. */
final class LcsCommand {
  /** Bounds the table to 8 MiB, and the time to some milliseconds. */
  private static final long MAX_CELL_COUNT = 4 << 20;

  private final byte[] first;
  private final byte[] second;

  /** The length of the subsequence for each pair of prefix lengths, row by row. */
  private final char[] lengths;

  /** A run of common bytes, by its start in each string. */
  private record Match(int firstStart, int secondStart, int length) {}

  private LcsCommand(byte[] first, byte[] second) {
    long cellCount = (first.length + 1L) * (second.length + 1L);
    if (cellCount > MAX_CELL_COUNT) {
      throw CommandException.ofRequestLimit(
          "ERR the product of the lengths of the strings exceeds " + MAX_CELL_COUNT);
    }
    this.first = first;
    this.second = second;
    lengths = new char[(int) cellCount];
    for (int row = 1; row <= first.length; row++) {
      for (int column = 1; column <= second.length; column++) {
        int length =
            first[row - 1] == second[column - 1]
                ? getLength(row - 1, column - 1) + 1
                : Math.max(getLength(row - 1, column), getLength(row, column - 1));
        lengths[row * (second.length + 1) + column] = (char) length;
      }
    }
  }

  static void addHandlers(CommandHandlers handlers) {
    handlers.addRead("lcs", LcsCommand::executeLcs);
  }

  private static Reply executeLcs(KeyspaceReader keyspace, Arguments arguments) {
    byte[] first = readString(keyspace, arguments.getBytes(1));
    byte[] second = readString(keyspace, arguments.getBytes(2));
    Set<String> flags = new HashSet<>();
    long minLength = 0;
    for (int index = 3; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      switch (keyword) {
        case "IDX", "LEN", "WITHMATCHLEN" -> flags.add(keyword);
        case "MINMATCHLEN" -> minLength = arguments.getLong(++index);
        default -> throw Arguments.createSyntaxError();
      }
    }
    if (flags.contains("IDX") && flags.contains("LEN")) {
      throw new CommandException(
          "ERR If you want both the length and indexes, please just use IDX.");
    }
    keyspace.countWork(
        Math.min(MAX_CELL_COUNT, (long) first.length * second.length) * Character.BYTES);
    LcsCommand table = new LcsCommand(first, second);
    Reply length = Reply.integer(table.getLength(first.length, second.length));
    if (flags.contains("IDX")) {
      Reply matches = table.formatMatches(minLength, flags.contains("WITHMATCHLEN"));
      return Reply.map(Reply.bulk("matches"), matches, Reply.bulk("len"), length);
    }
    return flags.contains("LEN") ? length : table.formatSubsequence();
  }

  private static byte[] readString(KeyspaceReader keyspace, byte[] key) {
    StoredRecord record = keyspace.findRecord(key);
    if (record != null && !StringType.INSTANCE.isTypeOf(record)) {
      throw new CommandException("ERR The specified keys must contain string values");
    }
    return record == null ? new byte[0] : StringReads.readValue(keyspace, record);
  }

  private int getLength(int row, int column) {
    return lengths[row * (second.length + 1) + column];
  }

  /** Returns the runs of the subsequence, last first. */
  private List<Match> findMatches() {
    List<Match> matches = new ArrayList<>();
    int row = first.length;
    int column = second.length;
    while (row > 0 && column > 0) {
      int length = 0;
      for (; row > 0 && column > 0 && first[row - 1] == second[column - 1]; row--, column--) {
        length++;
      }
      if (length > 0) {
        matches.add(new Match(row, column, length));
      } else if (getLength(row - 1, column) > getLength(row, column - 1)) {
        row--;
      } else {
        column--;
      }
    }
    return matches;
  }

  private Reply formatSubsequence() {
    ByteBuffer subsequence = ByteBuffer.allocate(getLength(first.length, second.length));
    for (Match match : findMatches().reversed()) {
      subsequence.put(first, match.firstStart, match.length);
    }
    return Reply.bulk(subsequence.array());
  }

  private Reply formatMatches(long minLength, boolean withLength) {
    List<Reply> replies = new ArrayList<>();
    for (Match match : findMatches()) {
      if (match.length >= minLength) {
        Reply firstRange = formatRange(match.firstStart, match.length);
        Reply secondRange = formatRange(match.secondStart, match.length);
        replies.add(
            withLength
                ? Reply.array(firstRange, secondRange, Reply.integer(match.length))
                : Reply.array(firstRange, secondRange));
      }
    }
    return Reply.array(replies);
  }

  private static Reply formatRange(long start, long length) {
    return Reply.array(Reply.integer(start), Reply.integer(start + length - 1));
  }
}
