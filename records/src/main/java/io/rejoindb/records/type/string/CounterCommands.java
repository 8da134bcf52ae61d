package io.rejoindb.records.type.string;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.handler.ExtendedFloat;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;

/** The commands that treat a string as a number. */
final class CounterCommands {

  private CounterCommands() {}

  static void addHandlers(CommandHandlers handlers) {
    handlers
        .addWrite("incr", (keyspace, arguments) -> addInteger(keyspace, arguments, 1))
        .addWrite("decr", (keyspace, arguments) -> addInteger(keyspace, arguments, -1))
        .addWrite("incrby", CounterCommands::executeIncrby)
        .addWrite("decrby", CounterCommands::executeDecrby)
        .addWrite("incrbyfloat", CounterCommands::executeIncrbyfloat);
  }

  private static Reply executeIncrby(KeyspaceWriter keyspace, Arguments arguments) {
    return addInteger(keyspace, arguments, arguments.getLong(2));
  }

  private static Reply executeDecrby(KeyspaceWriter keyspace, Arguments arguments) {
    long decrement = arguments.getLong(2);
    if (decrement == Long.MIN_VALUE) {
      throw new CommandException("ERR decrement would overflow");
    }
    return addInteger(keyspace, arguments, -decrement);
  }

  private static Reply addInteger(KeyspaceWriter keyspace, Arguments arguments, long increment) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    long value =
        current == null ? 0 : Numbers.requireLong(StringReads.readValue(keyspace, current));
    long sum = Numbers.addExactly(value, increment);
    StringWrites.updateString(keyspace, arguments.getKey(), current, Numbers.formatLong(sum));
    return Reply.integer(sum);
  }

  private static Reply executeIncrbyfloat(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = StringReads.findString(keyspace, arguments.getKey());
    ExtendedFloat value =
        current == null
            ? ExtendedFloat.ZERO
            : ExtendedFloat.parse(
                keyspace, StringReads.readValue(keyspace, current), ExtendedFloat.FLOAT_ERROR);
    byte[] sum =
        value.addAndFormat(
            ExtendedFloat.parse(keyspace, arguments.getBytes(2), ExtendedFloat.FLOAT_ERROR));
    StringWrites.updateString(keyspace, arguments.getKey(), current, sum);
    return Reply.bulk(sum);
  }
}
