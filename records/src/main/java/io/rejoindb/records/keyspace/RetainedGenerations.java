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
 * The token generations to which a leader of an earlier build may have added. Nothing records its
 * window, so they are kept until the group has replicated settings.
 *
 * <pre>
 * generation(8) generationBytes(8) retainedGeneration(8)...
 * </pre>
 *
 * @param generation the current generation after the last token that this build stored
 * @param generationBytes its size then. Earlier builds ignore the row, so any difference from the
 *     {@link KeyspaceMetadata} is their work.
 * @param generations newest first
 */
record RetainedGenerations(long generation, long generationBytes, List<Long> generations) {
  static final RetainedGenerations NONE = new RetainedGenerations(0, 0, List.of());

  private static final RowKey KEY = MetadataRow.RETAINED_TOKEN_GENERATIONS.createKey();

  static RetainedGenerations read(RowReader rows) {
    byte[] row = rows.getValue(KEY);
    if (row == null) {
      return NONE;
    }
    ByteBuffer source = ByteBuffer.wrap(row);
    List<Long> fields = Stream.generate(source::getLong).limit(row.length / Long.BYTES).toList();
    return new RetainedGenerations(fields.get(0), fields.get(1), fields.subList(2, fields.size()));
  }

  void write(RowOverlay overlay) {
    if (equals(NONE)) {
      overlay.deleteRow(KEY);
      return;
    }
    ByteBuffer row = ByteBuffer.allocate((2 + generations.size()) * Long.BYTES);
    row.putLong(generation).putLong(generationBytes);
    generations.forEach(row::putLong);
    overlay.putRow(KEY, row.array());
  }

  /** Adds the latest two generations if an earlier build has changed them before this session. */
  RetainedGenerations addUnrecordedTokens(KeyspaceMetadata metadata) {
    return equals(recordTokens(metadata))
        ? this
        : new RetainedGenerations(generation, generationBytes, listLiveGenerations(metadata));
  }

  /** Records that all tokens so far are retained, or have a known window. */
  RetainedGenerations recordTokens(KeyspaceMetadata metadata) {
    return new RetainedGenerations(
        metadata.tokenGeneration, metadata.tokenGenerationBytes, generations);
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
