package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.List;

/** The rows and the clock as a command saw them, from which the rest of its reply is read. */
final class PinnedKeyspace extends KeyspaceReader {
  /** A value of this size costs less to keep for the next slice than to read again. */
  private static final int MIN_INLINE_BYTES = 256;

  private final KeyspaceMetadata metadata = new KeyspaceMetadata();
  private int sliceRoomBytes;

  PinnedKeyspace(RowReader rows, long clockMillis) {
    super(rows, new ReadTime(() -> AgreedTime.ofMillis(clockMillis)));
    metadata.clockMillis = clockMillis;
  }

  /** Returns a source of the elements that {@code reader} has not read yet. */
  Reply.ElementSource createSource(ElementReader reader) {
    return new Reply.ElementSource() {
      @Override
      public Reply readElement(int roomBytes) {
        beginRequest(null);
        sliceRoomBytes = roomBytes;
        return reader.readElement(PinnedKeyspace.this);
      }

      @Override
      public void suspend() {
        reader.suspend();
      }
    };
  }

  @Override
  KeyspaceMetadata getMetadata() {
    return metadata;
  }

  @Override
  boolean canInline(long bytes) {
    return bytes <= Math.max(sliceRoomBytes, MIN_INLINE_BYTES);
  }

  @Override
  RowReader pinRows(List<RowRange> ranges, long estimatedBytes) {
    return getRows();
  }
}
