package io.rejoindb.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.codec.MessageCodec;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.transport.WireFields;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Encodes a {@link Frame} as a type byte and its fields. A list extends to the frame's end. */
final class FrameCodec {
  private static final byte CORE_LIST = 0;
  private static final byte ADDRESS_LIST = 1;
  private static final byte CORE_MESSAGE = 2;
  private static final byte PING = 3;
  private static final byte PONG = 4;
  private static final byte ADDRESS_CHECK_REQUEST = 5;
  private static final byte CLIENT_PORT_REQUEST = 6;
  private static final byte CLIENT_PORT_RESULT = 7;
  private static final byte PASSWORD_FINGERPRINTS = 8;

  private FrameCodec() {}

  /** Returns the first version that has {@code frame}. */
  static PeerProtocol getFirstProtocol(Frame frame) {
    return switch (frame) {
      case Frame.CoreMessage message -> MessageCodec.getFirstProtocol(message.envelope().message());
      case Frame.PasswordFingerprints _ -> PeerProtocol.V4;
      case Frame.CoreList _,
          Frame.AddressList _,
          Frame.Ping _,
          Frame.Pong _,
          Frame.AddressCheckRequest _,
          Frame.ClientPortRequest _,
          Frame.ClientPortResult _ ->
          PeerProtocol.V3;
    };
  }

  /** Returns {@code frame} after a 32-bit length prefix. */
  static ByteBuf encode(Frame frame, PeerProtocol protocol, ByteBufAllocator allocator) {
    ByteBuf output = encodeFields(frame, protocol, allocator);
    return output.setInt(0, output.readableBytes() - Integer.BYTES);
  }

  private static ByteBuf allocateFrame(ByteBufAllocator allocator, byte type, int fieldBytes) {
    return allocator
        .ioBuffer(Integer.BYTES + 1 + fieldBytes)
        .writerIndex(Integer.BYTES)
        .writeByte(type);
  }

  private static ByteBuf encodeFields(
      Frame frame, PeerProtocol protocol, ByteBufAllocator allocator) {
    return switch (frame) {
      case Frame.CoreMessage message -> encodeMessage(message, protocol, allocator);
      case Frame.Ping _ -> allocateFrame(allocator, PING, 0);
      case Frame.Pong _ -> allocateFrame(allocator, PONG, 0);
      case Frame.AddressCheckRequest _ -> allocateFrame(allocator, ADDRESS_CHECK_REQUEST, 0);
      case Frame.ClientPortRequest _ -> allocateFrame(allocator, CLIENT_PORT_REQUEST, 0);
      case Frame.ClientPortResult result ->
          allocateFrame(allocator, CLIENT_PORT_RESULT, 1).writeBoolean(result.isOpen());
      case Frame.PasswordFingerprints passwords -> {
        ByteBuf output = allocateFrame(allocator, PASSWORD_FINGERPRINTS, 0);
        passwords.fingerprints().forEach(output::writeInt);
        yield output;
      }
      case Frame.CoreList list -> {
        ByteBuf output = allocateFrame(allocator, CORE_LIST, 0).writeLong(list.version());
        for (HostedCore core : list.cores()) {
          output.writeInt(core.number()).writeInt(core.group().value());
          WireFields.writeName(output, core.peer().name());
          WireFields.writeUuid(output, core.peer().process().value());
        }
        yield output;
      }
      case Frame.AddressList list -> {
        ByteBuf output = allocateFrame(allocator, ADDRESS_LIST, 0);
        for (MemberAddress member : list.addresses()) {
          WireFields.writeName(output, member.name());
          WireFields.writeAddress(output, member.address());
        }
        yield output;
      }
    };
  }

  /** Decodes a frame into objects that do not refer to {@code input}; throws if it is malformed. */
  static Frame decode(ByteBuf input) {
    byte type = input.readByte();
    return switch (type) {
      case CORE_MESSAGE ->
          new Frame.CoreMessage(
              input.readInt(),
              input.readInt(),
              MessageCodec.decode(
                  input.internalNioBuffer(input.readerIndex(), input.readableBytes())));
      case CORE_LIST -> new Frame.CoreList(input.readLong(), readList(input, FrameCodec::readCore));
      case ADDRESS_LIST -> new Frame.AddressList(readList(input, FrameCodec::readMemberAddress));
      case PING -> new Frame.Ping();
      case PONG -> new Frame.Pong();
      case ADDRESS_CHECK_REQUEST -> new Frame.AddressCheckRequest();
      case CLIENT_PORT_REQUEST -> new Frame.ClientPortRequest();
      case CLIENT_PORT_RESULT -> new Frame.ClientPortResult(input.readBoolean());
      case PASSWORD_FINGERPRINTS ->
          new Frame.PasswordFingerprints(readList(input, ByteBuf::readInt));
      default -> throw new IllegalArgumentException("unknown frame type " + type);
    };
  }

  /**
   * Copies entry payloads once, into the direct buffer that the socket is written from, or leaves
   * that to a {@link FrameSlicer}.
   */
  private static ByteBuf encodeMessage(
      Frame.CoreMessage message, PeerProtocol protocol, ByteBufAllocator allocator) {
    int envelopeLength = MessageCodec.getEncodedSize(message.envelope(), protocol);
    boolean isSliced = envelopeLength > FrameSlicer.MAX_UNSLICED_BYTES;
    ByteBuf output =
        allocateFrame(allocator, CORE_MESSAGE, 2 * Integer.BYTES + (isSliced ? 0 : envelopeLength));
    output.writeInt(message.senderNumber()).writeInt(message.recipientNumber());
    if (isSliced) {
      ByteBuffer[] parts =
          MessageCodec.encodeInParts(message.envelope(), protocol).toArray(ByteBuffer[]::new);
      return Unpooled.wrappedBuffer(output, Unpooled.wrappedBuffer(parts));
    }
    MessageCodec.encode(
        message.envelope(),
        protocol,
        output.internalNioBuffer(output.writerIndex(), envelopeLength));
    return output.writerIndex(output.writerIndex() + envelopeLength);
  }

  private static HostedCore readCore(ByteBuf input) {
    return new HostedCore(
        input.readInt(),
        new GroupId(input.readInt()),
        new Peer(WireFields.readName(input), new ProcessId(WireFields.readUuid(input))));
  }

  private static MemberAddress readMemberAddress(ByteBuf input) {
    return new MemberAddress(WireFields.readName(input), WireFields.readAddress(input));
  }

  private static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> elementReader) {
    List<T> elements = new ArrayList<>();
    while (input.isReadable()) {
      elements.add(elementReader.apply(input));
    }
    return elements;
  }
}
