package io.rejoindb.admin.protocol;

import java.util.Comparator;

/** A group's index catalog, whose stored bytes are {@code encodedText} in Base64. */
public record CatalogCopy(long version, long changeId, String encodedText) {
  public static final Comparator<CatalogCopy> ORDER =
      Comparator.comparingLong(CatalogCopy::version).thenComparingLong(CatalogCopy::changeId);
}
