package io.rejoindb.transfer;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.time.Duration;
import java.util.UUID;

/**
 * Asks a leader for the committed entries that follow {@code after}.
 *
 * @param mark that of the last data entry up to {@code after}, which tells it from the entry that a
 *     rolled-back group has at the same position. It is sent only if it is present.
 */
public record ArchiveRequest(HistoryId historyId, LogPosition after, EntryMark mark) {
  /** Is of no history, so a leader answers with {@link ArchiveReply#logEnd}. */
  public static final ArchiveRequest PROBE =
      new ArchiveRequest(new HistoryId(new UUID(0, 0)), LogPosition.ZERO);

  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  public ArchiveRequest(HistoryId historyId, LogPosition after) {
    this(historyId, after, EntryMark.NONE);
  }

  /** Sends this request, and waits for its reply. */
  public ArchiveReply fetchReply(FrameConnection connection) throws ImageUnavailableException {
    connection.send(this, ArchiveRequest::write);
    return connection.receive(ArchiveReply::read, TIMEOUT);
  }

  static void write(Encoder out, ArchiveRequest request) {
    out.writeUuid(request.historyId.value());
    ValueCodec.writePosition(out, request.after);
    if (request.mark.isPresent()) {
      out.writeLong(request.mark.writerId());
      out.writeLong(request.mark.number());
    }
  }

  public static ArchiveRequest read(Decoder in) {
    return new ArchiveRequest(
        new HistoryId(in.readUuid()),
        ValueCodec.readPosition(in),
        in.hasRemainingBytes() ? new EntryMark(in.readLong(), in.readLong()) : EntryMark.NONE);
  }
}
