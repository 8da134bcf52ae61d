package io.rejoindb.transport;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The first frame in each direction.
 *
 * @param recipient the name that the sender expects at the other end
 * @param nonce the sender's challenge, new for each connection
 * @param maxProtocol the highest version that the sender supports
 * @param dimensions those of the sender's configuration; null in version 1
 */
public record Hello(
    Purpose purpose,
    ClusterId clusterId,
    ProcessInfo sender,
    MemberName recipient,
    UUID nonce,
    PeerProtocol maxProtocol,
    @Nullable ClusterDimensions dimensions) {
  /**
   * The lowest version that the sender supports. Version 1 rejects any other value in this field,
   * and ignores the bytes after the nonce, so {@code maxProtocol} is sent there.
   */
  static final int MIN_PROTOCOL_VERSION = 1;

  private static final int MAGIC = 0x524A4442; // "RJDB"

  void encode(ByteBuf output) {
    output.writeInt(MAGIC).writeShort(MIN_PROTOCOL_VERSION).writeByte(purpose.ordinal());
    WireFields.writeName(output, sender.name());
    WireFields.writeName(output, recipient);
    WireFields.writeUuid(output, clusterId.value());
    WireFields.writeUuid(output, sender.instanceId());
    WireFields.writeAddress(output, sender.address());
    WireFields.writeUuid(output, nonce);
    output.writeShort(maxProtocol.getNumber());
    output.writeInt(requireNonNull(dimensions).groupCount());
    output.writeByte(dimensions.groupSize()).writeByte(dimensions.witnessesPerGroup());
  }

  /**
   * Decodes a frame without its length prefix. A later build's version is reduced to this build's.
   *
   * @throws HandshakeException if the frame is malformed or has another protocol version
   */
  public static Hello decode(ByteBuf frame) throws HandshakeException {
    try {
      if (frame.readInt() != MAGIC) {
        throw new HandshakeException(Rejection.MALFORMED_FRAME);
      }
      if (frame.readUnsignedShort() != MIN_PROTOCOL_VERSION) {
        throw new HandshakeException(Rejection.UNSUPPORTED_VERSION);
      }
      Purpose purpose = WireFields.readEnum(frame, Purpose.values());
      MemberName senderName = WireFields.readName(frame);
      MemberName recipient = WireFields.readName(frame);
      ClusterId clusterId = new ClusterId(WireFields.readUuid(frame));
      ProcessInfo sender =
          new ProcessInfo(senderName, WireFields.readUuid(frame), WireFields.readAddress(frame));
      UUID nonce = WireFields.readUuid(frame);
      PeerProtocol maxProtocol =
          frame.isReadable()
              ? PeerProtocol.fromNumber(
                  Math.min(frame.readUnsignedShort(), PeerProtocol.LATEST.getNumber()))
              : PeerProtocol.V1;
      ClusterDimensions dimensions =
          maxProtocol.isAtLeast(PeerProtocol.V2)
              ? new ClusterDimensions(frame.readInt(), frame.readByte(), frame.readByte())
              : null;
      return new Hello(purpose, clusterId, sender, recipient, nonce, maxProtocol, dimensions);
    } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
      throw new HandshakeException(Rejection.MALFORMED_FRAME);
    }
  }
}
