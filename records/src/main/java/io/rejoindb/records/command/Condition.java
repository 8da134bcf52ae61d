package io.rejoindb.records.command;

import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.ExtendedFloat;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.hash.HashType;
import io.rejoindb.records.type.string.StringReads;
import io.rejoindb.records.type.string.StringType;
import io.rejoindb.resp.Reply;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/** One {@code IF} clause of {@code RJ.TXN}. */
record Condition(BooleanSupplier predicate) {
  static Condition parse(
      KeyspaceReader keyspace, Arguments arguments, TransactionSyntax.ConditionClause clause) {
    byte[] key = clause.key();
    int index = clause.operandIndex();
    return switch (clause.kind()) {
      case EXISTS -> new Condition(() -> keyspace.getVersion(key) != 0);
      case MISSING -> new Condition(() -> keyspace.getVersion(key) == 0);
      case VERSION -> {
        long version = arguments.getLong(index);
        yield new Condition(() -> keyspace.getVersion(key) == version);
      }
      case VALUE -> {
        Predicate<byte[]> comparison = parseComparison(keyspace, arguments, index);
        yield new Condition(() -> testString(keyspace, key, comparison));
      }
      case FIELD -> {
        byte[] field = arguments.getBytes(index);
        Predicate<byte[]> comparison = parseComparison(keyspace, arguments, index + 1);
        yield new Condition(() -> testField(keyspace, key, field, comparison));
      }
      case NOFIELD -> {
        byte[] field = arguments.getBytes(index);
        yield new Condition(() -> isFieldMissing(keyspace, key, field));
      }
    };
  }

  /** Evaluates the condition as a read command, so that it holds no memory afterwards. */
  boolean isMet(KeyspaceReader keyspace) {
    return keyspace
        .runCommand(false, () -> predicate.getAsBoolean() ? Reply.OK : Reply.NULL)
        .equals(Reply.OK);
  }

  private static boolean testString(
      KeyspaceReader keyspace, byte[] key, Predicate<byte[]> comparison) {
    StoredRecord record = keyspace.findRecord(key);
    return record != null
        && StringType.INSTANCE.isTypeOf(record)
        && comparison.test(StringReads.readValue(keyspace, record));
  }

  private static boolean testField(
      KeyspaceReader keyspace, byte[] key, byte[] field, Predicate<byte[]> comparison) {
    StoredRecord record = keyspace.findRecord(key);
    byte[] value =
        HashType.INSTANCE.isTypeOf(record)
            ? HashType.INSTANCE.createReader(keyspace, record).getValue(field)
            : null;
    return value != null && comparison.test(value);
  }

  private static boolean isFieldMissing(KeyspaceReader keyspace, byte[] key, byte[] field) {
    StoredRecord record = keyspace.findRecord(key);
    return record == null
        || (HashType.INSTANCE.isTypeOf(record)
            && !HashType.INSTANCE.createReader(keyspace, record).hasElement(field));
  }

  private static Predicate<byte[]> parseComparison(
      KeyspaceReader keyspace, Arguments arguments, int index) {
    byte[] operand = arguments.getBytes(index + 1);
    return switch (arguments.getKeyword(index)) {
      case "EQ" -> value -> Arrays.equals(value, operand);
      case "NE" -> value -> !Arrays.equals(value, operand);
      case "LT" -> compareNumbers(keyspace, operand, order -> order < 0);
      case "LE" -> compareNumbers(keyspace, operand, order -> order <= 0);
      case "GT" -> compareNumbers(keyspace, operand, order -> order > 0);
      case "GE" -> compareNumbers(keyspace, operand, order -> order >= 0);
      default ->
          throw new CommandException(
              "ERR unknown operator '%s'; expected EQ, NE, LT, LE, GT or GE"
                  .formatted(arguments.getText(index)));
    };
  }

  private static Predicate<byte[]> compareNumbers(
      KeyspaceReader keyspace, byte[] operand, IntPredicate acceptsOrder) {
    BigDecimal bound = ExtendedFloat.parseDecimal(keyspace, operand);
    if (bound == null) {
      throw new CommandException("ERR the operand of LT, LE, GT or GE is not a decimal number");
    }
    return value -> {
      BigDecimal number = ExtendedFloat.parseDecimal(keyspace, value);
      return number != null && acceptsOrder.test(number.compareTo(bound));
    };
  }
}
