package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.util.UUID;

/**
 * The encoding of fields that several frames share. On malformed input, readers throw {@link
 * IndexOutOfBoundsException} or {@link IllegalArgumentException}.
 */
public final class WireFields {
  private WireFields() {}

  public static void writeUuid(ByteBuf output, UUID value) {
    output.writeLong(value.getMostSignificantBits()).writeLong(value.getLeastSignificantBits());
  }

  public static UUID readUuid(ByteBuf input) {
    return new UUID(input.readLong(), input.readLong());
  }

  public static void writeName(ByteBuf output, MemberName name) {
    writeText(output, name.value());
  }

  public static MemberName readName(ByteBuf input) {
    return new MemberName(readText(input));
  }

  public static void writeAddress(ByteBuf output, Address address) {
    writeText(output, address.host());
    output.writeShort(address.port());
  }

  public static Address readAddress(ByteBuf input) {
    return new Address(readText(input), input.readUnsignedShort());
  }

  /** Reads one byte as the ordinal of one of {@code values}. */
  public static <T extends Enum<T>> T readEnum(ByteBuf input, T[] values) {
    return values[input.readUnsignedByte()];
  }

  private static void writeText(ByteBuf output, String text) {
    output.writeShort(ByteBufUtil.utf8Bytes(text)).writeCharSequence(text, UTF_8);
  }

  private static String readText(ByteBuf input) {
    return input.readSlice(input.readUnsignedShort()).toString(UTF_8);
  }
}
