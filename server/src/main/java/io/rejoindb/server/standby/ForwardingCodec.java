package io.rejoindb.server.standby;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.routing.ForwardedReply;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RequestDecoder;
import io.rejoindb.resp.RequestLimits;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.transport.WireFields;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames of a forwarding connection. Decoders throw an unchecked exception on malformed input.
 */
final class ForwardingCodec {
  private static final byte NO_WATERMARK = 0;
  private static final byte WATERMARK_WITHOUT_MARK = 1;
  private static final byte WATERMARK_WITH_MARK = 2;

  private ForwardingCodec() {}

  static ByteBuf encodeRequest(ForwardedRequest request, ByteBuf output) {
    WireFields.writeUuid(output, request.generation().value());
    output.writeLong(request.term().value()).writeInt(request.streamId());
    ClientWatermark watermark = request.client().watermark();
    output.writeByte(request.client().role().ordinal());
    if (watermark == null) {
      output.writeByte(NO_WATERMARK);
    } else {
      EntryMark mark = watermark.mark();
      if (mark.isPresent()) {
        output.writeByte(WATERMARK_WITH_MARK).writeLong(mark.writerId()).writeLong(mark.number());
      } else {
        output.writeByte(WATERMARK_WITHOUT_MARK);
      }
      WireFields.writeUuid(output, watermark.historyId().value());
      output.writeInt(watermark.epoch()).writeLong(watermark.index().value());
    }
    output.writeBoolean(request.client().hasIndependentWrites());
    output.writeByte(request.version().ordinal()).writeShort(request.slot());
    request.commands().forEach(arguments -> RespEncoder.writeRequest(output, arguments));
    return output;
  }

  static ForwardedRequest decodeRequest(ByteBuf input) {
    return new ForwardedRequest(
        new GenerationId(WireFields.readUuid(input)),
        new Term(input.readLong()),
        input.readInt(),
        new ForwardedRequest.ClientAttributes(
            WireFields.readEnum(input, AccessRole.values()),
            readWatermark(input),
            input.readBoolean()),
        WireFields.readEnum(input, RespVersion.values()),
        input.readShort(),
        readCommands(input));
  }

  static ByteBuf encodeReply(ForwardedReply reply, ByteBuf output) {
    output.writeInt(reply.streamId()).writeByte(reply.version().ordinal());
    if (reply.reply() != null) {
      reply.reply().encode(output, reply.version());
    }
    return output;
  }

  static ForwardedReply decodeReply(ByteBuf input) {
    return new ForwardedReply(
        input.readInt(),
        WireFields.readEnum(input, RespVersion.values()),
        input.isReadable()
            ? requireNonNull(new ReplyDecoder().decode(input), "the frame ends within a reply")
            : null);
  }

  private static @Nullable ClientWatermark readWatermark(ByteBuf input) {
    byte kind = input.readByte();
    if (kind == NO_WATERMARK) {
      return null;
    }
    EntryMark mark =
        kind == WATERMARK_WITH_MARK
            ? new EntryMark(input.readLong(), input.readLong())
            : EntryMark.NONE;
    return new ClientWatermark(
        new HistoryId(WireFields.readUuid(input)),
        input.readInt(),
        new LogIndex(input.readLong()),
        mark);
  }

  private static List<byte[][]> readCommands(ByteBuf input) {
    RequestDecoder decoder = new RequestDecoder(RequestLimits.DEFAULT, _ -> true);
    List<byte[][]> commands = new ArrayList<>(1);
    do {
      commands.add(requireNonNull(decoder.decode(input), "the frame ends within a command"));
    } while (input.isReadable());
    return commands;
  }
}
