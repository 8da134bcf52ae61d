package io.rejoindb.backup.archive;

import io.rejoindb.admin.AdminException;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.transfer.ArchiveReply;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive committed entries that follow {@code after}. On disk it is a length, a CRC-32C,
 * and content that starts with the format version.
 *
 * @param coveredMillis as in {@link ArchiveReply}
 */
public record ArchiveFrame(
    HistoryId historyId, LogPosition after, List<LogEntry> entries, long coveredMillis) {
  private static final int FORMAT = 1;
  private static final int HEADER_BYTES = 2 * Integer.BYTES;

  public LogPosition getLastPosition() {
    return entries.isEmpty() ? after : entries.getLast().position();
  }

  /** {@code index} is that of {@code after} or of an entry. */
  public LogPosition getPosition(LogIndex index) {
    int count = Math.toIntExact(index.value() - after.index().value());
    return count == 0 ? after : entries.get(count - 1).position();
  }

  /** Returns the latest time up to which the frame has every acknowledged write. */
  long getEndMillis() {
    long entryMillis = entries.stream().mapToLong(LoggedState::readClockMillis).max().orElse(0);
    return Math.max(entryMillis, coveredMillis) - 1;
  }

  byte[] encode() {
    int length = Encoder.computeSize(this, ArchiveFrame::writeContent);
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + length);
    Encoder.encode(this, ArchiveFrame::writeContent, bytes.slice(HEADER_BYTES, length));
    return bytes
        .putInt(length)
        .putInt(Checksums.compute(bytes.slice(HEADER_BYTES, length)))
        .array();
  }

  /**
   * Returns the next frame of {@code bytes}, or null without advancing if that is incomplete or
   * damaged.
   */
  static @Nullable ArchiveFrame tryDecode(ByteBuffer bytes, Path file) {
    int offset = bytes.position();
    int length = bytes.remaining() < HEADER_BYTES ? 0 : bytes.getInt(offset);
    if (length <= 0 || length > bytes.remaining() - HEADER_BYTES) {
      return null;
    }
    ByteBuffer content = bytes.slice(offset + HEADER_BYTES, length);
    if (Checksums.compute(content.duplicate()) != bytes.getInt(offset + Integer.BYTES)) {
      return null;
    }
    int format = content.get();
    if (format != FORMAT) {
      throw new AdminException(
          "%s has archive format %d, and this build reads only %d".formatted(file, format, FORMAT));
    }
    bytes.position(offset + HEADER_BYTES + length);
    return Decoder.decode(
        content,
        in ->
            new ArchiveFrame(
                new HistoryId(in.readUuid()),
                ValueCodec.readPosition(in),
                EntryCodec.readEntries(in),
                in.readLong()));
  }

  /** Returns whether a frame at {@code offset}, if there is one, has {@code historyId}. */
  static boolean hasHistoryId(ByteBuffer bytes, int offset, HistoryId historyId) {
    int idOffset = offset + HEADER_BYTES + Byte.BYTES;
    return idOffset <= bytes.limit() - 2 * Long.BYTES
        && bytes.getLong(idOffset) == historyId.value().getMostSignificantBits()
        && bytes.getLong(idOffset + Long.BYTES) == historyId.value().getLeastSignificantBits();
  }

  private static void writeContent(Encoder out, ArchiveFrame frame) {
    out.writeByte(FORMAT);
    out.writeUuid(frame.historyId.value());
    ValueCodec.writePosition(out, frame.after);
    EntryCodec.writeEntries(out, frame.entries);
    out.writeLong(frame.coveredMillis);
  }
}
