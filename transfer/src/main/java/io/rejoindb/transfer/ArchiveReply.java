package io.rejoindb.transfer;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.transport.Purpose;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A leader's reply on a {@link Purpose#LOG} connection.
 *
 * @param failure null if {@code entries} follow the requested position
 * @param coveredMillis every write acknowledged before this time is in {@code entries} or precedes
 *     them; 0 if further entries are waiting or the group has no agreed time. It is negated if the
 *     group's clocks disagree, so that it is only a lower bound of the time.
 * @param logEnd the request for the entries that commit from now on, if the log does not continue
 *     the requested position
 */
public record ArchiveReply(
    @Nullable Failure failure,
    List<LogEntry> entries,
    long coveredMillis,
    @Nullable ArchiveRequest logEnd) {
  public static final ArchiveReply UNAVAILABLE =
      new ArchiveReply(Failure.UNAVAILABLE, List.of(), 0, null);

  /** Returns {@code coveredMillis} for a reply that has every entry committed at {@code time}. */
  public static long computeCoveredMillis(@Nullable AgreedTime time) {
    if (time == null) {
      return 0;
    }
    return time.isExact() ? time.reachedMillis() : -time.reachedMillis();
  }

  public static void write(Encoder out, ArchiveReply reply) {
    out.writeNullable(reply.failure, Encoder::writeEnum);
    EntryCodec.writeEntries(out, reply.entries);
    out.writeLong(reply.coveredMillis);
    out.writeNullable(reply.logEnd, ArchiveRequest::write);
  }

  static ArchiveReply read(Decoder in) {
    return new ArchiveReply(
        in.readNullable(_ -> in.readEnum(Failure.values())),
        EntryCodec.readEntries(in),
        in.readLong(),
        in.readNullable(ArchiveRequest::read));
  }
}
