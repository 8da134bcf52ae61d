package io.rejoindb.records.type.string;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.Replies;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** The commands that read strings, or change a part of one. */
final class StringCommands {
  private static final byte[] EMPTY = {};

  private StringCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addRead("get", StringCommands::executeGet)
        .addRead("mget", StringCommands::executeMget)
        .addRead("strlen", StringCommands::executeStrlen)
        .addRead("getrange", StringCommands::executeGetrange)
        .addRead("substr", StringCommands::executeGetrange)
        .addRead("getbit", StringCommands::executeGetbit)
        .addWrite("append", StringCommands::executeAppend)
        .addWrite("setrange", StringCommands::executeSetrange)
        .addWrite("setbit", StringCommands::executeSetbit);
  }

  private static Reply executeGet(KeyspaceReader keyspace, Arguments arguments) {
    return StringReads.readReply(keyspace, StringReads.findString(keyspace, arguments.getKey()));
  }

  private static Reply executeMget(KeyspaceReader keyspace, Arguments arguments) {
    return StringReads.readReplies(keyspace, arguments.getWordsFrom(1));
  }

  private static Reply executeStrlen(KeyspaceReader keyspace, Arguments arguments) {
    return Reply.integer(getLength(StringReads.findString(keyspace, arguments.getKey())));
  }

  private static Reply executeGetrange(KeyspaceReader keyspace, Arguments arguments) {
    long start = arguments.getLong(2);
    long end = arguments.getLong(3);
    StoredRecord record = StringReads.findString(keyspace, arguments.getKey());
    if (record == null || (start < 0 && end < 0 && start > end)) {
      return Reply.bulk(EMPTY);
    }
    int length = record.getLength();
    long first = Math.max(0, start < 0 ? length + start : start);
    long last = Math.min(length - 1, Math.max(0, end < 0 ? length + end : end));
    return first > last
        ? Reply.bulk(EMPTY)
        : StringReads.readRangeReply(keyspace, record, (int) first, (int) (last - first + 1));
  }

  private static Reply executeAppend(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    return Reply.integer(
        StringWrites.writeRange(
            keyspace, arguments.getKey(), current, getLength(current), arguments.getBytes(2)));
  }

  private static Reply executeSetrange(KeyspaceWriter keyspace, Arguments arguments) {
    long offset = arguments.getLong(2);
    if (offset < 0) {
      throw new CommandException("ERR offset is out of range");
    }
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    byte[] part = arguments.getBytes(3);
    return Reply.integer(
        part.length == 0
            ? getLength(current)
            : StringWrites.writeRange(keyspace, arguments.getKey(), current, offset, part));
  }

  private static Reply executeGetbit(KeyspaceReader keyspace, Arguments arguments) {
    int offset = parseBitOffset(arguments);
    StoredRecord record = StringReads.findString(keyspace, arguments.getKey());
    return Replies.ofBoolean(
        (readByte(keyspace, record, offset / Byte.SIZE) & getBitMask(offset)) != 0);
  }

  private static Reply executeSetbit(KeyspaceWriter keyspace, Arguments arguments) {
    int offset = parseBitOffset(arguments);
    String bitError = "ERR bit is not an integer or out of range";
    long bit = Numbers.requireLong(arguments.getBytes(3), bitError);
    if (bit != 0 && bit != 1) {
      throw new CommandException(bitError);
    }
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    int byteIndex = offset / Byte.SIZE;
    byte oldByte = readByte(keyspace, current, byteIndex);
    boolean wasSet = (oldByte & getBitMask(offset)) != 0;
    byte newByte = wasSet == (bit == 1) ? oldByte : (byte) (oldByte ^ getBitMask(offset));
    if (newByte != oldByte || byteIndex >= getLength(current)) {
      StringWrites.writeRange(
          keyspace, arguments.getKey(), current, byteIndex, new byte[] {newByte});
    }
    return Replies.ofBoolean(wasSet);
  }

  private static int parseBitOffset(Arguments arguments) {
    String error = "ERR bit offset is not an integer or out of range";
    long offset = Numbers.requireLong(arguments.getBytes(2), error);
    if (offset < 0) {
      throw new CommandException(error);
    }
    if (offset / Byte.SIZE >= RecordLimits.MAX_VALUE_BYTES) {
      throw CommandException.ofRequestLimit(error);
    }
    return (int) offset;
  }

  private static byte getBitMask(int offset) {
    return (byte) (0x80 >> (offset % Byte.SIZE));
  }

  /** Returns 0 beyond the end of the string. */
  private static byte readByte(KeyspaceReader keyspace, @Nullable StoredRecord record, int index) {
    return record == null || index >= record.getLength()
        ? 0
        : StringReads.readRange(keyspace, record, index, 1)[0];
  }

  private static int getLength(@Nullable StoredRecord record) {
    return record == null ? 0 : record.getLength();
  }
}
