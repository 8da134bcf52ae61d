package io.rejoindb.topology;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.topology.GossipMessage.Claims;
import io.rejoindb.topology.GossipMessage.Digest;
import io.rejoindb.topology.GossipMessage.OwnershipAnswer;
import io.rejoindb.topology.GossipMessage.OwnershipRequest;
import io.rejoindb.topology.GossipMessage.SeatRequest;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.ServingLeader;
import io.rejoindb.topology.GossipMessage.Views;
import io.rejoindb.topology.GossipMessage.VolumeState;
import io.rejoindb.topology.GossipMessage.WatermarkRequest;
import io.rejoindb.topology.GossipMessage.WatermarkSync;
import io.rejoindb.topology.GossipMessage.Watermarks;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The wire format of gossip: a version byte, a type byte and the message's fields. Only views with
 * claims need version 3, and only those with lost leaders version 4.
 */
public final class GossipCodec {
  private static final int BASE_VERSION = 2;
  private static final int CLAIMS_VERSION = 3;
  private static final int LOST_LEADERS_VERSION = 4;
  private static final int VIEWS = 0;
  private static final int WATERMARKS = 1;
  private static final int WATERMARK_REQUEST = 2;
  private static final int DIGEST = 3;
  private static final int STORED_CLAIMS = 4;
  private static final int WATERMARK_SYNC = 5;
  private static final int WATERMARKS_WITH_LINEAGE = 6;
  private static final int OWNERSHIP_REQUEST = 7;
  private static final int OWNERSHIP_ANSWER = 8;
  private static final int SEAT_REQUEST = 9;
  private static final int SEATS = 10;
  private static final int SERVING_LEADER = 11;

  private GossipCodec() {}

  public static byte[] encode(GossipMessage message) {
    return encode(message, PeerProtocol.LATEST);
  }

  /** Encodes one frame, without the fields that {@code protocol} lacks. */
  public static byte[] encode(GossipMessage message, PeerProtocol protocol) {
    return Encoder.encode(message, (out, value) -> writeMessage(out, value, protocol));
  }

  /**
   * Decodes one frame.
   *
   * @throws MalformedDataException if the frame is invalid or has an unknown version
   */
  public static GossipMessage decode(ByteBuffer frame) {
    return Decoder.decode(frame, GossipCodec::readMessage);
  }

  static void writeWatermark(Encoder out, GroupWatermark entry) {
    writeWatermarkWithoutLineage(out, entry);
    ValueCodec.writeLineage(out, entry.watermark().lineage());
  }

  static GroupWatermark readWatermark(Decoder in) {
    GroupWatermark entry = readWatermarkWithoutLineage(in);
    Watermark watermark = entry.watermark();
    return new GroupWatermark(
        entry.group(),
        new Watermark(
            watermark.historyId(),
            watermark.epoch(),
            watermark.position(),
            ValueCodec.readLineage(in)));
  }

  /** Writes the encoding of release 0.2.0. */
  static void writeWatermarkWithoutLineage(Encoder out, GroupWatermark entry) {
    ValueCodec.writeGroupId(out, entry.group());
    ValueCodec.writeHistoryId(out, entry.watermark().historyId());
    out.writeInt(entry.watermark().epoch());
    ValueCodec.writePosition(out, entry.watermark().position());
  }

  static GroupWatermark readWatermarkWithoutLineage(Decoder in) {
    return new GroupWatermark(
        ValueCodec.readGroupId(in),
        new Watermark(ValueCodec.readHistoryId(in), in.readInt(), ValueCodec.readPosition(in)));
  }

  private static Claims skipClaims(Decoder in) {
    var _ = ValueCodec.readGroupId(in);
    var _ = in.readLong();
    var _ = in.readList(GossipCodec::readClaim);
    return new Claims();
  }

  private static void writeMessage(Encoder out, GossipMessage message, PeerProtocol protocol) {
    int version =
        message instanceof Views(var views) ? selectVersion(views, protocol) : BASE_VERSION;
    out.writeByte(version);
    switch (message) {
      case Digest(var viewIds) -> {
        out.writeByte(DIGEST);
        out.writeList(Arrays.stream(viewIds).boxed().toList(), Encoder::writeInt);
      }
      case Views(var views) -> {
        out.writeByte(VIEWS);
        out.writeList(views, (_, view) -> writeView(out, view, version));
      }
      case Claims _ -> throw new IllegalArgumentException("only peer protocol 3 sends " + message);
      case Watermarks(var watermarks) when protocol.isAtLeast(PeerProtocol.V4) -> {
        out.writeByte(WATERMARKS_WITH_LINEAGE);
        out.writeList(watermarks, GossipCodec::writeWatermark);
      }
      case Watermarks(var watermarks) -> {
        out.writeByte(WATERMARKS);
        out.writeList(watermarks, GossipCodec::writeWatermarkWithoutLineage);
      }
      case WatermarkSync(var entry) -> {
        out.writeByte(WATERMARK_SYNC);
        writeWatermark(out, entry);
      }
      case OwnershipRequest(var sequence) -> {
        out.writeByte(OWNERSHIP_REQUEST);
        out.writeLong(sequence);
      }
      case OwnershipAnswer answer -> {
        out.writeByte(OWNERSHIP_ANSWER);
        writeOwnershipAnswer(out, answer);
      }
      case SeatRequest(var group) -> {
        out.writeByte(SEAT_REQUEST);
        ValueCodec.writeGroupId(out, group);
      }
      case ServingLeader serving -> {
        out.writeByte(SERVING_LEADER);
        ValueCodec.writeGroupId(out, serving.group());
        out.writeNullable(serving.leader(), ValueCodec::writeName);
      }
      case Seats seats -> {
        out.writeByte(SEATS);
        writeSeats(out, seats);
      }
      case WatermarkRequest(var group) -> {
        out.writeByte(WATERMARK_REQUEST);
        ValueCodec.writeGroupId(out, group);
      }
    }
  }

  private static int selectVersion(List<GroupView> views, PeerProtocol protocol) {
    if (protocol.isAtLeast(PeerProtocol.V4)
        && views.stream().anyMatch(view -> view.lostLeaders().isRerouting())) {
      return LOST_LEADERS_VERSION;
    }
    return views.stream().allMatch(view -> view.claims().isEmpty()) ? BASE_VERSION : CLAIMS_VERSION;
  }

  private static GossipMessage readMessage(Decoder in) {
    int version = in.readByte();
    if (version < BASE_VERSION || version > LOST_LEADERS_VERSION) {
      throw new MalformedDataException("unknown gossip format version " + version);
    }
    int type = in.readByte();
    return switch (type) {
      case DIGEST ->
          new Digest(in.readList(Decoder::readInt).stream().mapToInt(id -> id).toArray());
      case VIEWS -> new Views(in.readList(_ -> readView(in, version)));
      case STORED_CLAIMS -> skipClaims(in);
      case WATERMARKS -> new Watermarks(in.readList(GossipCodec::readWatermarkWithoutLineage));
      case WATERMARKS_WITH_LINEAGE -> new Watermarks(in.readList(GossipCodec::readWatermark));
      case WATERMARK_SYNC -> new WatermarkSync(readWatermark(in));
      case WATERMARK_REQUEST -> new WatermarkRequest(ValueCodec.readGroupId(in));
      case SEAT_REQUEST -> new SeatRequest(ValueCodec.readGroupId(in));
      case SERVING_LEADER ->
          new ServingLeader(ValueCodec.readGroupId(in), in.readNullable(ValueCodec::readName));
      case SEATS -> readSeats(in);
      case OWNERSHIP_REQUEST -> new OwnershipRequest(in.readLong());
      case OWNERSHIP_ANSWER -> readOwnershipAnswer(in);
      default -> throw new MalformedDataException("unknown gossip message type " + type);
    };
  }

  private static void writeSeats(Encoder out, Seats seats) {
    out.writeEnum(seats.volumeState());
    out.writeInt(seats.epoch());
    ValueCodec.writePosition(out, seats.lastPosition());
    out.writeList(seats.holders(), ValueCodec::writeName);
    out.writeList(seats.peers(), GossipCodec::writeMember);
  }

  private static Seats readSeats(Decoder in) {
    return new Seats(
        in.readEnum(VolumeState.values()),
        in.readInt(),
        ValueCodec.readPosition(in),
        in.readList(ValueCodec::readName),
        in.readList(GossipCodec::readMember));
  }

  private static void writeOwnershipAnswer(Encoder out, OwnershipAnswer answer) {
    out.writeLong(answer.sequence());
    ValueCodec.writeGroupId(out, answer.group());
    out.writeInt(answer.groups().idLimit());
    out.writeList(answer.groups().removedGroups(), ValueCodec::writeGroupId);
    out.writeList(answer.ownedRanges(), GossipCodec::writeRange);
    out.writeList(answer.views(), (_, view) -> writeView(out, view, LOST_LEADERS_VERSION));
  }

  private static OwnershipAnswer readOwnershipAnswer(Decoder in) {
    return new OwnershipAnswer(
        in.readLong(),
        ValueCodec.readGroupId(in),
        new GroupList(in.readInt(), in.readList(ValueCodec::readGroupId)),
        in.readList(GossipCodec::readRange),
        in.readList(_ -> readView(in, LOST_LEADERS_VERSION)));
  }

  private static void writeRange(Encoder out, SlotRange range) {
    out.writeInt(range.first());
    out.writeInt(range.last());
  }

  private static SlotRange readRange(Decoder in) {
    return new SlotRange(in.readInt(), in.readInt());
  }

  private static void writeView(Encoder out, GroupView view, int version) {
    ValueCodec.writeGroupId(out, view.group());
    out.writeLong(view.version());
    out.writeInt(view.id());
    ValueCodec.writeTerm(out, view.term());
    writeMember(out, view.leader());
    out.writeList(view.members(), GossipCodec::writeMember);
    if (version >= CLAIMS_VERSION) {
      out.writeList(view.claims(), GossipCodec::writeClaim);
    }
    if (version >= LOST_LEADERS_VERSION) {
      out.writeBoolean(view.lostLeaders().isRerouting());
      out.writeList(view.lostLeaders().omittedNames(), ValueCodec::writeName);
    }
  }

  private static GroupView readView(Decoder in, int version) {
    return new GroupView(
        ValueCodec.readGroupId(in),
        in.readLong(),
        in.readInt(),
        ValueCodec.readTerm(in),
        readMember(in),
        in.readList(GossipCodec::readMember),
        version >= CLAIMS_VERSION ? in.readList(GossipCodec::readClaim) : List.of(),
        version >= LOST_LEADERS_VERSION
            ? new LostLeaders(in.readBoolean(), in.readList(ValueCodec::readName))
            : LostLeaders.NONE);
  }

  private static void writeClaim(Encoder out, SlotClaim claim) {
    writeRange(out, claim.slots());
    ValueCodec.writeGroupId(out, claim.owner());
    out.writeLong(claim.epoch().toLong());
  }

  private static SlotClaim readClaim(Decoder in) {
    return new SlotClaim(
        readRange(in), ValueCodec.readGroupId(in), SlotEpoch.fromLong(in.readLong()));
  }

  private static void writeMember(Encoder out, MemberAddress member) {
    ValueCodec.writeName(out, member.name());
    ValueCodec.writeAddress(out, member.address());
  }

  private static MemberAddress readMember(Decoder in) {
    return new MemberAddress(ValueCodec.readName(in), ValueCodec.readAddress(in));
  }
}
