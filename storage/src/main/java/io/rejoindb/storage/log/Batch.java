package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.model.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The unit of one write and one sync. It starts at a block boundary and is padded to the next, so
 * no write touches a block that holds synced data.
 *
 * @param layout in the first batch of a segment, the layout before {@code entries}; otherwise null
 */
record Batch(@Nullable LogLayout layout, List<LogEntry> entries) {
  static void write(Encoder out, Batch batch) {
    out.writeNullable(batch.layout, LogLayout::write);
    EntryCodec.writeEntries(out, batch.entries);
  }

  static Batch read(Decoder in) {
    return new Batch(in.readNullable(LogLayout::read), EntryCodec.readEntries(in));
  }
}
