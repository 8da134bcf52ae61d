package io.rejoindb.records.keyspace;

import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Token generations that release 0.2.0 kept beyond their window while a group had no replicated
 * settings. This build reads the row, and deletes it with them when the next generation starts.
 *
 * <pre>
 * unused(16) generation(8)...
 * </pre>
 *
 * @param generations newest first
 */
record RetainedGenerations(List<Long> generations) {
  static final RetainedGenerations NONE = new RetainedGenerations(List.of());

  static final RowKey KEY = MetadataRow.RETAINED_TOKEN_GENERATIONS.createKey();

  static RetainedGenerations read(RowReader rows) {
    byte[] row = rows.getValue(KEY);
    if (row == null) {
      return NONE;
    }
    ByteBuffer source = ByteBuffer.wrap(row);
    List<Long> fields = Stream.generate(source::getLong).limit(row.length / Long.BYTES).toList();
    return new RetainedGenerations(fields.subList(2, fields.size()));
  }

  /** Deletes the row if it lists a generation, and returns {@link #NONE}. */
  RetainedGenerations deleteRow(RowOverlay overlay) {
    if (!generations.isEmpty()) {
      overlay.deleteRow(KEY);
    }
    return NONE;
  }

  /** Returns the latest two generations and the retained ones, newest first. */
  List<Long> listLiveGenerations(KeyspaceMetadata metadata) {
    long current = metadata.tokenGeneration;
    List<Long> latest = current == 0 ? List.of(current) : List.of(current, current - 1);
    return generations.isEmpty()
        ? latest
        : Stream.concat(latest.stream(), generations.stream())
            .distinct()
            .sorted(Comparator.reverseOrder())
            .toList();
  }
}
