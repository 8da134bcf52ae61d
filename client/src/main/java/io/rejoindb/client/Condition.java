package io.rejoindb.client;

/** A precondition of a {@link Transaction}. */
public final class Condition {
  /** The key, followed by the words of the condition. */
  final byte[][] arguments;

  private Condition(String... arguments) {
    this.arguments = Arguments.encodeAll(arguments);
  }

  public static Condition exists(String key) {
    return new Condition(key, "EXISTS");
  }

  public static Condition isMissing(String key) {
    return new Condition(key, "MISSING");
  }

  /** Holds if the record has {@code version}. Version 0 means that it does not exist. */
  public static Condition hasVersion(String key, long version) {
    return new Condition(key, "VERSION", Long.toString(version));
  }

  /** Holds if the record is a hash with {@code field}, whose value passes the comparison. */
  public static Condition hasField(String key, String field, Comparison operator, String operand) {
    return new Condition(key, "FIELD", field, operator.name(), operand);
  }

  /** Like {@link #hasField(String, String, Comparison, String)}, for an integer operand. */
  public static Condition hasField(String key, String field, Comparison operator, long operand) {
    return hasField(key, field, operator, Long.toString(operand));
  }

  /** Holds if the record does not exist, or is a hash without {@code field}. */
  public static Condition isFieldMissing(String key, String field) {
    return new Condition(key, "NOFIELD", field);
  }

  /** Holds if the record is a string whose value passes the comparison. */
  public static Condition hasValue(String key, Comparison operator, String operand) {
    return new Condition(key, "VALUE", operator.name(), operand);
  }
}
