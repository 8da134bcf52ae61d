package io.rejoindb.consensus.codec;

import static io.rejoindb.consensus.codec.EntryCodec.readEntries;
import static io.rejoindb.consensus.codec.EntryCodec.readMembershipEntry;
import static io.rejoindb.consensus.codec.EntryCodec.writeEntries;
import static io.rejoindb.consensus.codec.EntryCodec.writeMembershipEntry;
import static io.rejoindb.consensus.codec.StateCodec.readReport;
import static io.rejoindb.consensus.codec.StateCodec.writeReport;
import static io.rejoindb.consensus.codec.ValueCodec.readGenerationId;
import static io.rejoindb.consensus.codec.ValueCodec.readIndex;
import static io.rejoindb.consensus.codec.ValueCodec.readPeer;
import static io.rejoindb.consensus.codec.ValueCodec.readPosition;
import static io.rejoindb.consensus.codec.ValueCodec.readTerm;
import static io.rejoindb.consensus.codec.ValueCodec.writeGenerationId;
import static io.rejoindb.consensus.codec.ValueCodec.writeIndex;
import static io.rejoindb.consensus.codec.ValueCodec.writePeer;
import static io.rejoindb.consensus.codec.ValueCodec.writePosition;
import static io.rejoindb.consensus.codec.ValueCodec.writeTerm;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.message.Message.Announcement;
import io.rejoindb.consensus.message.Message.Append;
import io.rejoindb.consensus.message.Message.AppendResponse;
import io.rejoindb.consensus.message.Message.Dismissal;
import io.rejoindb.consensus.message.Message.LogOffer;
import io.rejoindb.consensus.message.Message.LogRequest;
import io.rejoindb.consensus.message.Message.LogResponse;
import io.rejoindb.consensus.message.Message.Mismatch;
import io.rejoindb.consensus.message.Message.Ping;
import io.rejoindb.consensus.message.Message.Pong;
import io.rejoindb.consensus.message.Message.Prepare;
import io.rejoindb.consensus.message.Message.Probe;
import io.rejoindb.consensus.message.Message.Promise;
import io.rejoindb.consensus.message.Message.SnapshotOffer;
import io.rejoindb.consensus.message.Message.Supersession;
import io.rejoindb.consensus.message.Message.TailRequest;
import io.rejoindb.consensus.message.Message.TailResponse;
import io.rejoindb.consensus.message.Message.TimeoutNow;
import io.rejoindb.consensus.message.Message.VoteRequest;
import io.rejoindb.consensus.message.Message.VoteResponse;
import io.rejoindb.consensus.message.Message.WitnessUpdate;
import io.rejoindb.consensus.model.Latencies;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes peer messages: the version, the envelope's fields, a type, and the message's fields. */
public final class MessageCodec {

  /** The order is part of the wire format. */
  private enum Type {
    PROBE,
    ANNOUNCEMENT,
    SUPERSESSION,
    VOTE_REQUEST,
    VOTE_RESPONSE,
    TIMEOUT_NOW,
    APPEND,
    WITNESS_UPDATE,
    APPEND_RESPONSE,
    SNAPSHOT_OFFER,
    PREPARE,
    PROMISE,
    PING,
    PONG,
    LOG_REQUEST,
    LOG_RESPONSE,
    LOG_OFFER,
    DISMISSAL,
    TAIL_REQUEST,
    TAIL_RESPONSE
  }

  private static final Type[] TYPES = Type.values();

  private MessageCodec() {}

  /** Returns the first version that has {@code message}. An earlier peer must not be sent it. */
  public static PeerProtocol getFirstProtocol(Message message) {
    return switch (message) {
      case Append _,
          AppendResponse _,
          WitnessUpdate _,
          Probe _,
          Announcement _,
          Supersession _,
          VoteRequest _,
          VoteResponse _,
          TimeoutNow _,
          SnapshotOffer _,
          Prepare _,
          Promise _,
          Ping _,
          Pong _,
          LogRequest _,
          LogResponse _ ->
          PeerProtocol.V3;
      case LogOffer _, Dismissal _ -> PeerProtocol.V4;
      case TailRequest _, TailResponse _ -> PeerProtocol.V5;
    };
  }

  /** Returns the exact number of bytes that {@link #encode} writes. */
  public static int getEncodedSize(Envelope envelope, PeerProtocol protocol) {
    return Encoder.computeSize(envelope, (out, value) -> writeEnvelope(out, value, protocol));
  }

  /** Writes {@code envelope} to {@code buffer}, without the fields that {@code protocol} lacks. */
  public static void encode(Envelope envelope, PeerProtocol protocol, ByteBuffer buffer) {
    Encoder.encode(envelope, (out, value) -> writeEnvelope(out, value, protocol), buffer);
  }

  /** Like {@link #encode}, but the parts wrap large payloads instead of copying them. */
  public static List<ByteBuffer> encodeInParts(Envelope envelope, PeerProtocol protocol) {
    return Encoder.encodeInParts(envelope, (out, value) -> writeEnvelope(out, value, protocol));
  }

  /**
   * Decodes the remaining bytes of {@code buffer} as one envelope.
   *
   * @throws MalformedDataException for any invalid input
   */
  public static Envelope decode(ByteBuffer buffer) {
    return Decoder.decode(buffer, MessageCodec::readEnvelope);
  }

  private static void writeEnvelope(Encoder out, Envelope envelope, PeerProtocol protocol) {
    out.writeProtocol(protocol);
    out.writeNullable(envelope.historyId(), ValueCodec::writeHistoryId);
    writeGenerationId(out, envelope.generation());
    writeTerm(out, envelope.term());
    writeMessage(out, envelope.message());
  }

  private static Envelope readEnvelope(Decoder in) {
    in.readProtocol();
    return new Envelope(
        in.readNullable(ValueCodec::readHistoryId),
        readGenerationId(in),
        readTerm(in),
        readMessage(in));
  }

  private static void writeMessage(Encoder out, Message message) {
    switch (message) {
      case Append append -> {
        out.writeEnum(Type.APPEND);
        writePosition(out, append.previous());
        writeEntries(out, append.entries());
        writeIndex(out, append.commitIndex());
        out.writeLong(append.readRound());
        out.writeNullable(append.clockProbe(), ClockCodec::writeProbe);
      }
      case AppendResponse response -> {
        out.writeEnum(Type.APPEND_RESPONSE);
        writeIndex(out, response.matchIndex());
        writeIndex(out, response.commitIndex());
        out.writeLong(response.readRound());
        out.writeNullable(response.mismatch(), MessageCodec::writeMismatch);
        out.writeNullable(response.clockSample(), ClockCodec::writeSample);
      }
      case WitnessUpdate update -> {
        out.writeEnum(Type.WITNESS_UPDATE);
        out.writeNullable(update.position(), ValueCodec::writePosition);
        out.writeNullable(update.membership(), EntryCodec::writeMembershipEntry);
        writeIndex(out, update.commitIndex());
        out.writeNullable(update.committedMembership(), EntryCodec::writeMembershipEntry);
        out.writeLong(update.readRound());
        if (out.hasFieldsOf(PeerProtocol.V4)) {
          out.writeNullable(update.lineage(), ValueCodec::writeLineage);
        }
      }
      case Probe probe -> {
        out.writeEnum(Type.PROBE);
        out.writeLong(probe.probeNumber());
      }
      case Announcement announcement -> {
        out.writeEnum(Type.ANNOUNCEMENT);
        out.writeLong(announcement.sequence());
        out.writeLong(announcement.probeNumber());
        writeReport(out, announcement.report());
        out.writeBoolean(true); // Version 3 encodes the uptime as a nullable value.
        out.writeLong(announcement.uptimeNanos());
      }
      case Supersession supersession -> {
        out.writeEnum(Type.SUPERSESSION);
        writeMembershipEntry(out, supersession.membership());
        out.writeBoolean(supersession.committed());
        writePosition(out, supersession.lastPosition());
      }
      case Dismissal dismissal -> {
        out.writeEnum(Type.DISMISSAL);
        EntryCodec.writeSeat(out, dismissal.seat());
      }
      case VoteRequest request -> {
        out.writeEnum(Type.VOTE_REQUEST);
        out.writeBoolean(request.preVote());
        writeTerm(out, request.term());
        writePosition(out, request.lastPosition());
      }
      case VoteResponse response -> {
        out.writeEnum(Type.VOTE_RESPONSE);
        out.writeBoolean(response.preVote());
        writeTerm(out, response.term());
        out.writeBoolean(response.granted());
      }
      case TimeoutNow _ -> out.writeEnum(Type.TIMEOUT_NOW);
      case SnapshotOffer offer -> {
        out.writeEnum(Type.SNAPSHOT_OFFER);
        writePeer(out, offer.source());
        writePosition(out, offer.base());
      }
      case LogOffer offer -> {
        out.writeEnum(Type.LOG_OFFER);
        writePeer(out, offer.source());
        writeIndex(out, offer.lastIndex());
      }
      case Prepare prepare -> {
        out.writeEnum(Type.PREPARE);
        writeGenerationId(out, prepare.generation());
        writePosition(out, prepare.lastPosition());
        if (out.hasFieldsOf(PeerProtocol.V5)) {
          out.writeBoolean(prepare.isTakeover());
        }
      }
      case Ping ping -> {
        out.writeEnum(Type.PING);
        out.writeLong(ping.sendTime());
        out.writeLong(ping.retransmissionNanos());
        writeLatencies(out, ping.latencies());
      }
      case Pong pong -> {
        out.writeEnum(Type.PONG);
        out.writeLong(pong.sendTime());
      }
      case TailRequest request -> {
        out.writeEnum(Type.TAIL_REQUEST);
        writePosition(out, request.after());
      }
      case TailResponse response -> {
        out.writeEnum(Type.TAIL_RESPONSE);
        writePosition(out, response.after());
        writePosition(out, response.previous());
        writeEntries(out, response.entries());
        StateCodec.writePrefix(out, response.end());
      }
      case LogRequest request -> {
        out.writeEnum(Type.LOG_REQUEST);
        writePosition(out, request.after());
        out.writeInt(request.maxByteCount());
      }
      case LogResponse response -> {
        out.writeEnum(Type.LOG_RESPONSE);
        writePosition(out, response.after());
        writeEntries(out, response.entries());
      }
      case Promise promise -> {
        out.writeEnum(Type.PROMISE);
        writeReport(out, promise.report());
      }
    }
  }

  private static Message readMessage(Decoder in) {
    return switch (in.readEnum(TYPES)) {
      case APPEND ->
          new Append(
              readPosition(in),
              readEntries(in),
              readIndex(in),
              in.readLong(),
              in.readNullable(ClockCodec::readProbe));
      case APPEND_RESPONSE ->
          new AppendResponse(
              readIndex(in),
              readIndex(in),
              in.readLong(),
              in.readNullable(MessageCodec::readMismatch),
              in.readNullable(ClockCodec::readSample));
      case WITNESS_UPDATE ->
          new WitnessUpdate(
              in.readNullable(ValueCodec::readPosition),
              in.readNullable(EntryCodec::readMembershipEntry),
              readIndex(in),
              in.readNullable(EntryCodec::readMembershipEntry),
              in.readLong(),
              in.hasFieldsOf(PeerProtocol.V4) ? in.readNullable(ValueCodec::readLineage) : null);
      case PROBE -> new Probe(in.readLong());
      case ANNOUNCEMENT ->
          new Announcement(in.readLong(), in.readLong(), readReport(in), readUptime(in));
      case SUPERSESSION ->
          new Supersession(readMembershipEntry(in), in.readBoolean(), readPosition(in));
      case DISMISSAL -> new Dismissal(EntryCodec.readSeat(in));
      case VOTE_REQUEST -> new VoteRequest(in.readBoolean(), readTerm(in), readPosition(in));
      case VOTE_RESPONSE -> new VoteResponse(in.readBoolean(), readTerm(in), in.readBoolean());
      case TIMEOUT_NOW -> new TimeoutNow();
      case SNAPSHOT_OFFER -> new SnapshotOffer(readPeer(in), readPosition(in));
      case LOG_OFFER -> new LogOffer(readPeer(in), readIndex(in));
      case PREPARE ->
          new Prepare(
              readGenerationId(in),
              readPosition(in),
              in.hasFieldsOf(PeerProtocol.V5) && in.readBoolean());
      case PROMISE -> new Promise(readReport(in));
      case PING -> new Ping(in.readLong(), in.readLong(), readLatencies(in));
      case LOG_REQUEST -> new LogRequest(readPosition(in), in.readInt());
      case LOG_RESPONSE -> new LogResponse(readPosition(in), readEntries(in));
      case TAIL_REQUEST -> new TailRequest(readPosition(in));
      case TAIL_RESPONSE ->
          new TailResponse(
              readPosition(in), readPosition(in), readEntries(in), StateCodec.readPrefix(in));
      case PONG -> new Pong(in.readLong());
    };
  }

  private static long readUptime(Decoder in) {
    if (!in.readBoolean()) {
      throw new MalformedDataException("an announcement has no uptime");
    }
    return in.readLong();
  }

  private static void writeMismatch(Encoder out, Mismatch mismatch) {
    writeIndex(out, mismatch.rejectedIndex());
    writePosition(out, mismatch.hint());
  }

  private static Mismatch readMismatch(Decoder in) {
    return new Mismatch(readIndex(in), readPosition(in));
  }

  private static void writeLatencies(Encoder out, Latencies latencies) {
    out.writeLong(latencies.syncNanos());
    out.writeLong(latencies.roundTripNanos());
    out.writeLong(latencies.retransmissionNanos());
    out.writeLong(latencies.schedulingNanos());
    out.writeInt(latencies.contentionPercent());
  }

  private static Latencies readLatencies(Decoder in) {
    return new Latencies(in.readLong(), in.readLong(), in.readLong(), in.readLong(), in.readInt());
  }
}
