package io.rejoindb.records.type.string;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.records.handler.ExpiryUnit;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.StoredRecord;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The options of {@code SET}, {@code MSETEX} and {@code GETEX}. */
final class AssignmentOptions {
  private static final Set<String> CONDITIONS = Set.of("NX", "XX", "IFEQ");

  /** The keywords {@code NX}, {@code XX} or {@code IFEQ}; empty if there is no condition. */
  private String condition = "";

  /** The name of an {@link ExpiryUnit}, {@code KEEPTTL} or {@code PERSIST}; or empty. */
  private String expiryOption = "";

  private byte[] comparedValue = {};
  private long expiryTime = StoredRecord.NO_EXPIRY;
  private boolean hasGet;

  /** Parses the arguments from {@code startIndex} on. Expiry units are always allowed. */
  AssignmentOptions(
      KeyspaceReader keyspace, Arguments arguments, int startIndex, Set<String> allowed) {
    int expiryIndex = 0;
    for (int index = startIndex; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      if (isExpiryUnit(keyword)) {
        expiryOption = requireCompatible(expiryOption, keyword);
        expiryIndex = ++index;
        arguments.getBytes(expiryIndex);
      } else if (!allowed.contains(keyword) || (keyword.equals("IFEQ") && !condition.isEmpty())) {
        throw Arguments.createSyntaxError();
      } else if (keyword.equals("GET")) {
        hasGet = true;
      } else if (CONDITIONS.contains(keyword)) {
        condition = requireCompatible(condition, keyword);
        comparedValue = keyword.equals("IFEQ") ? arguments.getBytes(++index) : comparedValue;
      } else {
        expiryOption = requireCompatible(expiryOption, keyword);
      }
    }
    if (expiryIndex > 0) {
      expiryTime =
          ExpiryUnit.valueOf(expiryOption).parsePositiveTime(keyspace, arguments, expiryIndex);
    }
  }

  boolean hasGet() {
    return hasGet;
  }

  /** Returns whether the options need the key's present value, which must then be a string. */
  boolean needsString() {
    return hasGet || condition.equals("IFEQ");
  }

  boolean hasExpiryOption() {
    return !expiryOption.isEmpty();
  }

  boolean isConditionMet(KeyspaceReader keyspace, @Nullable StoredRecord current) {
    return switch (condition) {
      case "NX" -> current == null;
      case "XX" -> current != null;
      case "IFEQ" -> current != null && StringReads.hasValue(keyspace, current, comparedValue);
      default -> true;
    };
  }

  /** Returns the expiry time for the record that replaces {@code current}. */
  long getExpiryTime(@Nullable StoredRecord current) {
    return current != null && expiryOption.equals("KEEPTTL") ? current.getExpiryTime() : expiryTime;
  }

  private static boolean isExpiryUnit(String keyword) {
    return switch (keyword) {
      case "EX", "PX", "EXAT", "PXAT" -> true;
      default -> false;
    };
  }

  private static String requireCompatible(String earlier, String keyword) {
    if (!earlier.isEmpty() && !earlier.equals(keyword)) {
      throw Arguments.createSyntaxError();
    }
    return keyword;
  }
}
