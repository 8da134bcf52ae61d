package io.rejoindb.resp.search;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record that matches a query.
 *
 * @param sortValue one of {@link IndexValues}, or null if the query or the record has none
 * @param fields alternating names and values
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
public record SearchHit(byte[] key, byte @Nullable [] sortValue, List<byte[]> fields) {
  /** Roughly the heap of a hit, and of each name or value, without their bytes. */
  private static final int OVERHEAD_BYTES = 64;

  /** Returns the order by sort value and then by key. Hits without a sort value are always last. */
  static Comparator<SearchHit> createOrder(boolean isDescending) {
    Comparator<byte[]> direction = isDescending ? IndexValues.ORDER.reversed() : IndexValues.ORDER;
    return Comparator.comparing(SearchHit::sortValue, Comparator.nullsLast(direction))
        .thenComparing(SearchHit::key, direction);
  }

  /** Returns roughly the memory that the hit takes. */
  public long computeSizeBytes() {
    long sizeBytes =
        (long) OVERHEAD_BYTES + key.length + (sortValue == null ? 0 : sortValue.length);
    for (byte[] field : fields) {
      sizeBytes += OVERHEAD_BYTES + field.length;
    }
    return sizeBytes;
  }
}
