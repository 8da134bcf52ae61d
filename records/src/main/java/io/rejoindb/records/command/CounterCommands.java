package io.rejoindb.records.command;

import io.rejoindb.records.command.Command.KeyPositions;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.StoredRecord;
import io.rejoindb.records.keyspace.StringWrites;
import io.rejoindb.resp.Reply;
import java.util.List;

/** The commands that treat a string as a number. */
final class CounterCommands {
  static final String FLOAT_ERROR = "ERR value is not a valid float";

  private CounterCommands() {}

  static List<Command> createCommands() {
    KeyPositions key = KeyPositions.FIRST;
    return new CommandGroup("string")
        .addWrite("incr", 2, key, (keyspace, arguments) -> addInteger(keyspace, arguments, 1))
        .addWrite("decr", 2, key, (keyspace, arguments) -> addInteger(keyspace, arguments, -1))
        .addWrite("incrby", 3, key, CounterCommands::executeIncrby)
        .addWrite("decrby", 3, key, CounterCommands::executeDecrby)
        .addWrite("incrbyfloat", 3, key, CounterCommands::executeIncrbyfloat)
        .getCommands();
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
    StoredRecord current = keyspace.findString(arguments.getKey());
    long value = current == null ? 0 : Numbers.requireLong(current.copyString());
    long sum = Numbers.addExactly(value, increment);
    StringWrites.updateString(keyspace, arguments.getKey(), current, Numbers.formatLong(sum));
    return Reply.integer(sum);
  }

  private static Reply executeIncrbyfloat(KeyspaceWriter keyspace, Arguments arguments) {
    StoredRecord current = keyspace.findString(arguments.getKey());
    ExtendedFloat value =
        current == null
            ? ExtendedFloat.ZERO
            : ExtendedFloat.parse(keyspace, current.copyString(), FLOAT_ERROR);
    byte[] sum =
        value.addAndFormat(ExtendedFloat.parse(keyspace, arguments.getBytes(2), FLOAT_ERROR));
    StringWrites.updateString(keyspace, arguments.getKey(), current, sum);
    return Reply.bulk(sum);
  }
}
