package io.rejoindb.records.handler;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;

/** The ways to state an expiry time, named as in the options of {@code SET}. */
public enum ExpiryUnit {
  EX(1000, true),
  PX(1, true),
  EXAT(1000, false),
  PXAT(1, false);

  private final long unitMillis;
  private final boolean isRelative;

  ExpiryUnit(long unitMillis, boolean isRelative) {
    this.unitMillis = unitMillis;
    this.isRelative = isRelative;
  }

  /** Returns the Unix milliseconds that the argument at {@code index}, of any sign, stands for. */
  public long parseTime(KeyspaceReader keyspace, Arguments arguments, int index) {
    long amount = arguments.getLong(index);
    try {
      // A time to live that is not positive must yield a time that has been reached.
      long origin =
          isRelative && amount <= 0 ? keyspace.getTime().reachedMillis() : getOrigin(keyspace);
      return Math.addExact(Math.multiplyExact(amount, unitMillis), origin);
    } catch (ArithmeticException _) {
      throw createError(arguments);
    }
  }

  /** Like {@link #parseTime}, for an argument that must be positive. */
  public long parsePositiveTime(KeyspaceReader keyspace, Arguments arguments, int index) {
    if (arguments.getLong(index) <= 0) {
      throw createError(arguments);
    }
    return parseTime(keyspace, arguments, index);
  }

  /** Converts a time in Unix milliseconds to this unit, rounded to the nearest. */
  public long formatTime(KeyspaceReader keyspace, long timeMillis) {
    long millis = Math.max(0, timeMillis - getOrigin(keyspace));
    return Long.divideUnsigned(millis + unitMillis / 2, unitMillis);
  }

  private long getOrigin(KeyspaceReader keyspace) {
    return isRelative ? keyspace.getExactTime().currentMillis() : 0;
  }

  private static CommandException createError(Arguments arguments) {
    return new CommandException(
        "ERR invalid expire time in '" + arguments.commandName() + "' command");
  }
}
