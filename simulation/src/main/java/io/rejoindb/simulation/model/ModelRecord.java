package io.rejoindb.simulation.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A string, another collection, or a hash if both of those are null. Immutable. */
record ModelRecord(
    @Nullable String string,
    Map<String, String> fields,
    @Nullable ModelCollection collection,
    Variable version,
    @Nullable Variable expiryTime) {
  private static final long ELEMENT_OVERHEAD_BYTES = 100;

  boolean isExpiredAt(long timeMillis) {
    return expiryTime != null && expiryTime.isBoundToAtMost(timeMillis);
  }

  ReplyPattern toPattern() {
    if (collection != null) {
      return ReplyPattern.ofElements(
          ReplyPattern.ofText(collection.type()), collection.toPattern());
    }
    return string != null ? ReplyPattern.ofText(string) : new ReplyPattern.Fields(fields);
  }

  long computeLength() {
    if (collection != null) {
      return collection.elements().stream()
          .mapToLong(element -> element.length() + ELEMENT_OVERHEAD_BYTES)
          .sum();
    }
    return string != null
        ? string.length()
        : fields.values().stream().mapToLong(String::length).sum();
  }
}
