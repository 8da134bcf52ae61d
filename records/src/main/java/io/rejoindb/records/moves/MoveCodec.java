package io.rejoindb.records.moves;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.keyspace.TokenResult;
import io.rejoindb.records.keyspace.TokenTable;
import io.rejoindb.records.partition.PartitionCodec;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.state.OwnershipRows;
import java.util.List;

/**
 * The encoding of {@link MoveRequest}s and {@link MoveReply}s: a type byte, and then the fields.
 */
public final class MoveCodec {
  private enum RequestType {
    IMPORT,
    COPY,
    ACQUIRE,
    DISCARD,
    SURVEY,
    MEASURE_SPACE,
    PARTITION,
    /** From peer protocol 5 on. */
    IMPORT_WITH_FORMAT,
    /** From peer protocol 5 on. */
    MEASURE_SPACE_WITH_REPORTS
  }

  private enum ReplyType {
    STATUS,
    IMPORTING,
    REFUSED,
    REPORT,
    FREE_SPACE,
    PARTITION,
    /** From peer protocol 5 on. */
    FREE_SPACE_WITH_TOTAL
  }

  private MoveCodec() {}

  public static void writeRequest(Encoder out, MoveRequest request) {
    switch (request) {
      case MoveRequest.Import start -> {
        GroupFormat minFormat = start.minFormat();
        out.writeEnum(minFormat == null ? RequestType.IMPORT : RequestType.IMPORT_WITH_FORMAT);
        OwnershipRows.encodeMove(out, start.move());
        out.writeLong(start.sizeBytes());
        out.writeLong(start.tokenWindowMillis());
        out.writeBoolean(start.isDryRun());
        if (minFormat != null) {
          out.writeInt(minFormat.number());
        }
      }
      case MoveRequest.Copy copy -> {
        out.writeEnum(RequestType.COPY);
        out.writeUuid(copy.moveId());
        out.writeNullable(copy.from(), MoveCodec::writePosition);
        writeBatch(out, copy.batch());
        out.writeInt(copy.freezeNumber());
      }
      case MoveRequest.Acquire acquire -> {
        out.writeEnum(RequestType.ACQUIRE);
        OwnershipRows.encodeMove(out, acquire.move());
      }
      case MoveRequest.Discard discard -> {
        out.writeEnum(RequestType.DISCARD);
        out.writeUuid(discard.moveId());
        out.writeNullable(discard.position(), MoveCodec::writePosition);
      }
      case MoveRequest.Survey survey -> {
        out.writeEnum(RequestType.SURVEY);
        writeReport(out, survey.sender());
      }
      case MoveRequest.MeasureSpace(var reports) -> {
        out.writeEnum(
            reports == null ? RequestType.MEASURE_SPACE : RequestType.MEASURE_SPACE_WITH_REPORTS);
        if (reports != null) {
          out.writeList(reports, MoveCodec::writeSpace);
        }
      }
      case MoveRequest.Partition partition -> {
        out.writeEnum(RequestType.PARTITION);
        PartitionCodec.writeRequest(out, partition.request());
      }
    }
  }

  public static MoveRequest readRequest(Decoder in) {
    RequestType type = in.readEnum(RequestType.values());
    return switch (type) {
      case IMPORT, IMPORT_WITH_FORMAT ->
          new MoveRequest.Import(
              OwnershipRows.decodeMove(in),
              in.readLong(),
              in.readLong(),
              in.readBoolean(),
              type == RequestType.IMPORT ? null : new GroupFormat(in.readInt()));
      case COPY ->
          new MoveRequest.Copy(
              in.readUuid(), in.readNullable(MoveCodec::readPosition), readBatch(in), in.readInt());
      case ACQUIRE -> new MoveRequest.Acquire(OwnershipRows.decodeMove(in));
      case DISCARD ->
          new MoveRequest.Discard(in.readUuid(), in.readNullable(MoveCodec::readPosition));
      case SURVEY -> new MoveRequest.Survey(readReport(in));
      case MEASURE_SPACE -> new MoveRequest.MeasureSpace(null);
      case MEASURE_SPACE_WITH_REPORTS ->
          new MoveRequest.MeasureSpace(in.readList(MoveCodec::readSpace));
      case PARTITION -> new MoveRequest.Partition(PartitionCodec.readRequest(in));
    };
  }

  public static void writeReply(Encoder out, MoveReply reply) {
    switch (reply) {
      case MoveReply.Status status -> {
        out.writeEnum(ReplyType.STATUS);
        out.writeEnum(status);
      }
      case MoveReply.Importing importing -> {
        out.writeEnum(ReplyType.IMPORTING);
        out.writeNullable(importing.position(), MoveCodec::writePosition);
        out.writeInt(importing.readyFreezeNumber());
        out.writeLong(importing.keyCount());
      }
      case MoveReply.Refused refused -> {
        out.writeEnum(ReplyType.REFUSED);
        out.writeString(refused.reason());
      }
      case MoveReply.Report report -> {
        out.writeEnum(ReplyType.REPORT);
        writeReport(out, report);
      }
      case MoveReply.Partition partition -> {
        out.writeEnum(ReplyType.PARTITION);
        PartitionCodec.writeReply(out, partition.reply());
      }
      case MoveReply.FreeSpace space when space.totalBytes() > 0 -> {
        out.writeEnum(ReplyType.FREE_SPACE_WITH_TOTAL);
        writeSpace(out, space);
      }
      case MoveReply.FreeSpace space -> {
        out.writeEnum(ReplyType.FREE_SPACE);
        out.writeString(space.member().value());
        out.writeLong(space.availableBytes());
      }
    }
  }

  public static MoveReply readReply(Decoder in) {
    return switch (in.readEnum(ReplyType.values())) {
      case STATUS -> in.readEnum(MoveReply.Status.values());
      case IMPORTING ->
          new MoveReply.Importing(
              in.readNullable(MoveCodec::readPosition), in.readInt(), in.readLong());
      case REFUSED -> new MoveReply.Refused(in.readString());
      case REPORT -> readReport(in);
      case PARTITION -> new MoveReply.Partition(PartitionCodec.readReply(in));
      case FREE_SPACE_WITH_TOTAL -> readSpace(in);
      case FREE_SPACE -> new MoveReply.FreeSpace(new MemberName(in.readString()), in.readLong());
    };
  }

  static void writePosition(Encoder out, CopyPosition position) {
    out.writeUuid(position.history().value());
    out.writeLong(position.logPosition().term().value());
    out.writeLong(position.logPosition().index().value());
    out.writeBytes(position.nextKey().bytes());
  }

  static CopyPosition readPosition(Decoder in) {
    return new CopyPosition(
        new HistoryId(in.readUuid()),
        new LogPosition(new Term(in.readLong()), new LogIndex(in.readLong())),
        new RowKey(in.readBytes()));
  }

  private static void writeSpace(Encoder out, MoveReply.FreeSpace space) {
    out.writeString(space.member().value());
    out.writeLong(space.availableBytes());
    out.writeLong(space.totalBytes());
  }

  private static MoveReply.FreeSpace readSpace(Decoder in) {
    return new MoveReply.FreeSpace(new MemberName(in.readString()), in.readLong(), in.readLong());
  }

  private static void writeBatch(Encoder out, RowBatch batch) {
    out.writeList(batch.changedRows(), MoveCodec::writeRow);
    out.writeList(
        batch.unreachableRanges(),
        (_, range) -> {
          out.writeBytes(range.start().bytes());
          out.writeBytes(range.end().bytes());
        });
    out.writeList(
        batch.tokens(),
        (_, token) -> {
          out.writeBytes(token.token());
          out.writeInt(token.result().slot());
          out.writeLong(token.result().fingerprint());
          out.writeBytes(token.result().encodedReply());
        });
    out.writeList(batch.newRows(), MoveCodec::writeRow);
    out.writeLong(batch.lastVersion());
    writePosition(out, batch.end());
  }

  private static RowBatch readBatch(Decoder in) {
    return new RowBatch(
        in.readList(MoveCodec::readRow),
        in.readList(_ -> new RowRange(new RowKey(in.readBytes()), new RowKey(in.readBytes()))),
        in.readList(_ ->
            new TokenTable.StoredToken(
                in.readBytes(), new TokenResult(in.readInt(), in.readLong(), in.readBytes()))),
        in.readList(MoveCodec::readRow),
        in.readLong(),
        readPosition(in));
  }

  private static void writeRow(Encoder out, RowBatch.Row row) {
    out.writeBytes(row.key().bytes());
    out.writeNullable(row.value(), Encoder::writeBytes);
  }

  private static RowBatch.Row readRow(Decoder in) {
    return new RowBatch.Row(new RowKey(in.readBytes()), in.readNullable(Decoder::readBytes));
  }

  private static void writeReport(Encoder out, MoveReply.Report report) {
    out.writeInt(report.group().value());
    out.writeUuid(report.history().value());
    OwnershipRows.encodeOwnership(out, report.ownership());
    // Peer protocol 3 has the slots and the version of a claim here.
    out.writeList(List.<SlotRange>of(), OwnershipRows::encodeRange);
    out.writeLong(0);
  }

  private static MoveReply.Report readReport(Decoder in) {
    GroupId group = new GroupId(in.readInt());
    HistoryId history = new HistoryId(in.readUuid());
    SlotOwnership ownership = OwnershipRows.decodeOwnership(in);
    // A claimant of peer protocol 3 is treated as a group that waits for a ballot.
    boolean isClaiming = !in.readList(OwnershipRows::decodeRange).isEmpty();
    var _ = in.readLong();
    return new MoveReply.Report(
        group, history, isClaiming ? ownership.withNeedsConfirmation(true) : ownership);
  }
}
