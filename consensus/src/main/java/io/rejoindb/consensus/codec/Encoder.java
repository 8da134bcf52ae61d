package io.rejoindb.consensus.codec;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Writes values to a buffer, or only counts their bytes. {@link Decoder} is its inverse. */
public final class Encoder {
  private static final int MIN_SHARED_ARRAY_BYTES = 64 << 10;

  private final @Nullable ByteBuffer buffer;
  private int byteCount;
  private int sharedByteCount;

  /** The output before {@link #partStart}, if large arrays are shared instead of copied. */
  private @Nullable List<ByteBuffer> parts;

  private int partStart;
  private PeerProtocol protocol = PeerProtocol.EARLIEST;

  private Encoder(@Nullable ByteBuffer buffer) {
    this.buffer = buffer;
  }

  /** Returns the number of bytes that {@code writer} produces for {@code value}. */
  public static <T> int computeSize(T value, BiConsumer<Encoder, T> writer) {
    Encoder counter = new Encoder(null);
    writer.accept(counter, value);
    return counter.byteCount;
  }

  /** Writes {@code value} at the position of a big-endian {@code buffer} that has room for it. */
  public static <T> void encode(T value, BiConsumer<Encoder, T> writer, ByteBuffer buffer) {
    writer.accept(new Encoder(buffer), value);
  }

  /** Returns the encoding of {@code value}. */
  public static <T> byte[] encode(T value, BiConsumer<Encoder, T> writer) {
    ByteBuffer buffer = ByteBuffer.allocate(computeSize(value, writer));
    encode(value, writer, buffer);
    return buffer.array();
  }

  /** Returns the encoding of {@code value} in parts, which wrap its large arrays without a copy. */
  static <T> List<ByteBuffer> encodeInParts(T value, BiConsumer<Encoder, T> writer) {
    Encoder counter = new Encoder(null);
    writer.accept(counter, value);
    ByteBuffer buffer = ByteBuffer.allocate(counter.byteCount - counter.sharedByteCount);
    List<ByteBuffer> parts = new ArrayList<>();
    Encoder encoder = new Encoder(buffer);
    encoder.parts = parts;
    writer.accept(encoder, value);
    parts.add(encoder.takePart(buffer));
    return parts;
  }

  private ByteBuffer takePart(ByteBuffer output) {
    ByteBuffer part = output.slice(partStart, output.position() - partStart);
    partStart = output.position();
    return part;
  }

  /** Writes {@code version}, and uses it for the values that follow. */
  void writeProtocol(PeerProtocol version) {
    protocol = version;
    writeByte(version.getNumber());
  }

  /** Returns whether the output has the fields of {@code version}. No file has those of V4. */
  boolean hasFieldsOf(PeerProtocol version) {
    return protocol.isAtLeast(version);
  }

  public void writeByte(int value) {
    byteCount += Byte.BYTES;
    if (buffer != null) {
      buffer.put((byte) value);
    }
  }

  public void writeInt(int value) {
    byteCount += Integer.BYTES;
    if (buffer != null) {
      buffer.putInt(value);
    }
  }

  public void writeLong(long value) {
    byteCount += Long.BYTES;
    if (buffer != null) {
      buffer.putLong(value);
    }
  }

  /** Writes the length of {@code value}, then its bytes. */
  public void writeBytes(byte[] value) {
    writeInt(value.length);
    byteCount = Math.addExact(byteCount, value.length);
    boolean isLarge = value.length >= MIN_SHARED_ARRAY_BYTES;
    sharedByteCount += isLarge ? value.length : 0;
    if (buffer != null && parts != null && isLarge) {
      parts.add(takePart(buffer));
      parts.add(ByteBuffer.wrap(value));
    } else if (buffer != null) {
      buffer.put(value);
    }
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeString(String value) {
    writeBytes(value.getBytes(StandardCharsets.UTF_8));
  }

  public void writeUuid(UUID value) {
    writeLong(value.getMostSignificantBits());
    writeLong(value.getLeastSignificantBits());
  }

  /** Writes the ordinal of {@code value}, so the order of its constants is part of the format. */
  public void writeEnum(Enum<?> value) {
    writeByte(value.ordinal());
  }

  public <T> void writeNullable(@Nullable T value, BiConsumer<Encoder, T> writer) {
    writeBoolean(value != null);
    if (value != null) {
      writer.accept(this, value);
    }
  }

  public <T> void writeList(Collection<T> values, BiConsumer<Encoder, T> writer) {
    writeInt(values.size());
    for (T value : values) {
      writer.accept(this, value);
    }
  }
}
