package io.rejoindb.backup.export;

import java.util.List;
import java.util.Locale;

/**
 * What an import or a restore did to the live records.
 *
 * @param keptCount the records that were not written because their keys exist
 */
public record WriteCounts(long writtenCount, long keptCount, long deletedCount) {
  static WriteCounts sum(List<WriteCounts> parts) {
    return new WriteCounts(
        parts.stream().mapToLong(WriteCounts::writtenCount).sum(),
        parts.stream().mapToLong(WriteCounts::keptCount).sum(),
        parts.stream().mapToLong(WriteCounts::deletedCount).sum());
  }

  public String toText() {
    return String.format(
            Locale.ROOT,
            "Records: %,d written, %,d deleted, %,d kept.",
            writtenCount,
            deletedCount,
            keptCount)
        + (keptCount == 0 ? "" : " Pass --overwrite to replace records that exist.");
  }
}
