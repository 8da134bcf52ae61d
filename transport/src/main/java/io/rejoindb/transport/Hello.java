package io.rejoindb.transport;

import io.netty.buffer.ByteBuf;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import java.util.UUID;

/**
 * The first frame in each direction.
 *
 * @param recipient the name that the sender expects at the other end
 * @param nonce the sender's challenge, new for each connection
 * @param maxProtocol the highest version that the sender supports
 * @param dimensions those of the sender's configuration
 */
public record Hello(
    Purpose purpose,
    ClusterId clusterId,
    ProcessInfo sender,
    MemberName recipient,
    UUID nonce,
    PeerProtocol maxProtocol,
    ClusterDimensions dimensions) {
  /** The version of the fields up to the nonce. Every release rejects any other value. */
  static final int HEADER_VERSION = 1;

  private static final int MAGIC = 0x524A4442; // "RJDB"

  void encode(ByteBuf output) {
    output.writeInt(MAGIC).writeShort(HEADER_VERSION).writeByte(purpose.ordinal());
    WireFields.writeName(output, sender.name());
    WireFields.writeName(output, recipient);
    WireFields.writeUuid(output, clusterId.value());
    WireFields.writeUuid(output, sender.instanceId());
    WireFields.writeAddress(output, sender.address());
    WireFields.writeUuid(output, nonce);
    output.writeShort(maxProtocol.getNumber());
    output.writeInt(dimensions.groupCount());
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
      if (frame.readUnsignedShort() != HEADER_VERSION) {
        throw new HandshakeException(Rejection.UNSUPPORTED_VERSION);
      }
      Purpose purpose = WireFields.readEnum(frame, Purpose.values());
      MemberName senderName = WireFields.readName(frame);
      MemberName recipient = WireFields.readName(frame);
      ClusterId clusterId = new ClusterId(WireFields.readUuid(frame));
      ProcessInfo sender =
          new ProcessInfo(senderName, WireFields.readUuid(frame), WireFields.readAddress(frame));
      UUID nonce = WireFields.readUuid(frame);
      int maxVersion = frame.isReadable() ? frame.readUnsignedShort() : HEADER_VERSION;
      if (maxVersion < PeerProtocol.EARLIEST.getNumber()) {
        throw new HandshakeException(Rejection.UNSUPPORTED_VERSION);
      }
      PeerProtocol maxProtocol =
          PeerProtocol.fromNumber(Math.min(maxVersion, PeerProtocol.LATEST.getNumber()));
      ClusterDimensions dimensions =
          new ClusterDimensions(frame.readInt(), frame.readByte(), frame.readByte());
      return new Hello(purpose, clusterId, sender, recipient, nonce, maxProtocol, dimensions);
    } catch (IndexOutOfBoundsException | IllegalArgumentException malformed) {
      throw new HandshakeException(Rejection.MALFORMED_FRAME);
    }
  }
}
