package io.rejoindb.records.moves;

import io.rejoindb.records.keyspace.TokenTable;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The content of one step of a copy.
 *
 * @param changedRows the latest changes to rows that earlier batches have covered
 * @param unreachableRanges the fields of deleted hashes, which no later change refers to
 * @param newRows the next rows of the scan
 * @param lastVersion at least the highest version or id that the source had issued at {@code end}
 */
public record RowBatch(
    List<Row> changedRows,
    List<RowRange> unreachableRanges,
    List<TokenTable.StoredToken> tokens,
    List<Row> newRows,
    long lastVersion,
    CopyPosition end) {
  /** A row, whose {@code value} is null if it is deleted. */
  public record Row(RowKey key, byte @Nullable [] value) {
    long getSizeBytes() {
      return key.bytes().length + (value == null ? 0L : value.length);
    }
  }

  long computeSizeBytes() {
    return Stream.concat(changedRows.stream(), newRows.stream()).mapToLong(Row::getSizeBytes).sum()
        + tokens.stream()
            .mapToLong(token -> token.token().length + (long) token.result().getEncodedSize())
            .sum();
  }
}
