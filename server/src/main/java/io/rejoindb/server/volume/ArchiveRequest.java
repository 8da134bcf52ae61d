package io.rejoindb.server.volume;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.time.Duration;

/** Asks a {@link LogServer} for the committed entries that follow {@code after}. */
public record ArchiveRequest(HistoryId historyId, LogPosition after) {
  static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Sends this request, and waits for its reply. */
  public ArchiveReply fetchReply(FrameConnection connection) throws ImageUnavailableException {
    connection.send(
        this,
        (out, _) -> {
          out.writeUuid(historyId.value());
          ValueCodec.writePosition(out, after);
        });
    return connection.receive(ArchiveReply::read, TIMEOUT);
  }

  static ArchiveRequest read(Decoder in) {
    return new ArchiveRequest(new HistoryId(in.readUuid()), ValueCodec.readPosition(in));
  }
}
