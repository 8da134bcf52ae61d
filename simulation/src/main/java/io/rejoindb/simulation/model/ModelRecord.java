package io.rejoindb.simulation.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A string, or a hash if {@code string} is null. Immutable. */
record ModelRecord(
    @Nullable String string,
    Map<String, String> fields,
    Variable version,
    @Nullable Variable expiryTime) {
  boolean isExpiredAt(long timeMillis) {
    return expiryTime != null && expiryTime.isBoundToAtMost(timeMillis);
  }

  ReplyPattern toPattern() {
    return string != null ? ReplyPattern.ofText(string) : new ReplyPattern.Fields(fields);
  }

  long computeLength() {
    return string != null
        ? string.length()
        : fields.values().stream().mapToLong(String::length).sum();
  }
}
