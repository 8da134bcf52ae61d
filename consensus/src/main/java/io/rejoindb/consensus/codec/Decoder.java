package io.rejoindb.consensus.codec;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads the values that {@link Encoder} writes. */
public final class Decoder {
  private final ByteBuffer buffer;
  private PeerProtocol protocol = PeerProtocol.EARLIEST;

  private Decoder(ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /**
   * Decodes all remaining bytes of a big-endian {@code buffer}. The result shares no memory with
   * it.
   *
   * @throws MalformedDataException if the bytes are too few or too many, or a value is invalid
   */
  public static <T> T decode(ByteBuffer buffer, Function<Decoder, T> reader) {
    try {
      T value = reader.apply(new Decoder(buffer));
      if (buffer.hasRemaining()) {
        throw new MalformedDataException(buffer.remaining() + " bytes follow the encoded value");
      }
      return value;
    } catch (BufferUnderflowException truncated) {
      throw new MalformedDataException("input ends within a value", truncated);
    } catch (IllegalArgumentException invalid) {
      throw new MalformedDataException("invalid value: " + invalid.getMessage(), invalid);
    }
  }

  /** Reads the version of the values that follow. */
  void readProtocol() {
    protocol = PeerProtocol.fromNumber(readByte());
  }

  /** Returns whether the input has the fields of {@code version}. No file has those of V4. */
  boolean hasFieldsOf(PeerProtocol version) {
    return protocol.isAtLeast(version);
  }

  public boolean hasRemainingBytes() {
    return buffer.hasRemaining();
  }

  /** Reads an unsigned byte. */
  public int readByte() {
    return Byte.toUnsignedInt(buffer.get());
  }

  public int readInt() {
    return buffer.getInt();
  }

  public long readLong() {
    return buffer.getLong();
  }

  public byte[] readBytes() {
    byte[] value = new byte[readLength()];
    buffer.get(value);
    return value;
  }

  public boolean readBoolean() {
    int value = readByte();
    if (value > 1) {
      throw new MalformedDataException("boolean must be 0 or 1: " + value);
    }
    return value == 1;
  }

  public String readString() {
    return new String(readBytes(), StandardCharsets.UTF_8);
  }

  public UUID readUuid() {
    return new UUID(readLong(), readLong());
  }

  /** Reads one of {@code constants}, which are all the values of an enum. */
  public <T extends Enum<T>> T readEnum(T[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + ": " + ordinal);
    }
    return constants[ordinal];
  }

  public <T> @Nullable T readNullable(Function<Decoder, T> reader) {
    return readBoolean() ? reader.apply(this) : null;
  }

  public <T> List<T> readList(Function<Decoder, T> reader) {
    int elementCount = readLength();
    List<T> values = new ArrayList<>();
    for (int i = 0; i < elementCount; i++) {
      values.add(reader.apply(this));
    }
    return values;
  }

  private int readLength() {
    int length = readInt();
    if (length < 0 || length > buffer.remaining()) {
      throw new MalformedDataException(
          "length " + length + " is outside the remaining " + buffer.remaining() + " bytes");
    }
    return length;
  }
}
