package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.List;
import java.util.function.Function;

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
  Reply.ElementSource createSource(Function<KeyspaceReader, Reply> reader, Runnable onSuspend) {
    return new Reply.ElementSource() {
      @Override
      public Reply readElement(int roomBytes) {
        beginRequest(null);
        sliceRoomBytes = roomBytes;
        return reader.apply(PinnedKeyspace.this);
      }

      @Override
      public void suspend() {
        onSuspend.run();
      }
    };
  }

  @Override
  KeyspaceMetadata getMetadata() {
    return metadata;
  }

  @Override
  public boolean canInline(long bytes) {
    return getReadBytes() + bytes <= Math.max(sliceRoomBytes, MIN_INLINE_BYTES);
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, long estimatedBytes) {
    return getRows();
  }
}
