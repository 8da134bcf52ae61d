package io.rejoindb.records.rdb;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.function.LongConsumer;

/** Reads the primitives of RDB. Malformed or missing bytes cause a {@link CommandException}. */
public final class RdbInput {
  /** Valkey's default limit of a string. */
  private static final int MAX_STRING_BYTES = 512 << 20;

  /** Three bytes of LZF stand for at most 264. */
  private static final int MAX_COMPRESSION_RATIO = 88;

  private static final int SPECIAL_STRING = 0xc0;
  private static final int LZF_STRING = 0xc3;
  static final int LENGTH_32_BITS = 0x80;
  static final int LENGTH_64_BITS = 0x81;

  private final InputStream source;
  private final LongConsumer memoryCounter;
  private long checksum;

  /** {@code memoryCounter} gets the size of each part before it is allocated, and may throw. */
  public RdbInput(InputStream source, LongConsumer memoryCounter) {
    this.source = source;
    this.memoryCounter = memoryCounter;
  }

  public static void checkFormat(boolean isValid) {
    if (!isValid) {
      throw createFormatError();
    }
  }

  public static CommandException createFormatError() {
    return new CommandException("ERR Bad data format");
  }

  /** Returns the checksum of all bytes so far. */
  public long getChecksum() {
    return checksum;
  }

  public void countMemory(long byteCount) {
    memoryCounter.accept(byteCount);
  }

  public byte[] readBytes(int length) {
    try {
      byte[] bytes = source.readNBytes(length);
      checkFormat(bytes.length == length);
      checksum = Crc64.updateChecksum(checksum, bytes, length);
      return bytes;
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  public int readByte() {
    return Byte.toUnsignedInt(readBytes(1)[0]);
  }

  /** Reads a signed little-endian integer. */
  public long readInteger(int byteCount) {
    return readInteger(ByteBuffer.wrap(readBytes(byteCount)), byteCount);
  }

  static long readInteger(ByteBuffer buffer, int byteCount) {
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      value = (value >>> Byte.SIZE) | (long) buffer.get() << (Long.SIZE - Byte.SIZE);
    }
    return value >> (Long.SIZE - Byte.SIZE * byteCount);
  }

  /** Reads an unsigned integer of up to 64 bits. */
  public long readLength() {
    return readLength(readByte());
  }

  /** Reads a number of elements. */
  public int readCount() {
    return checkSize(readLength(), Integer.MAX_VALUE);
  }

  public byte[] readString() {
    int firstByte = readByte();
    if (firstByte >= SPECIAL_STRING && firstByte < LZF_STRING) {
      return Numbers.formatLong(readInteger(1 << (firstByte - SPECIAL_STRING)));
    }
    int storedLength =
        checkSize(firstByte == LZF_STRING ? readLength() : readLength(firstByte), MAX_STRING_BYTES);
    long length = firstByte == LZF_STRING ? readLength() : storedLength;
    countMemory(
        checkSize(length, Math.min(MAX_STRING_BYTES, (long) MAX_COMPRESSION_RATIO * storedLength)));
    byte[] stored = readBytes(storedLength);
    return firstByte == LZF_STRING ? decompress(ByteBuffer.wrap(stored), (int) length) : stored;
  }

  private long readLength(int firstByte) {
    return switch (firstByte) {
      case LENGTH_32_BITS ->
          Integer.toUnsignedLong(ByteBuffer.wrap(readBytes(Integer.BYTES)).getInt());
      case LENGTH_64_BITS -> ByteBuffer.wrap(readBytes(Long.BYTES)).getLong();
      default -> {
        checkFormat(firstByte < LENGTH_32_BITS);
        yield firstByte < 0x40 ? firstByte : (firstByte & 0x3f) << Byte.SIZE | readByte();
      }
    };
  }

  static int checkSize(long size, long maxSize) {
    checkFormat(size >= 0 && size <= maxSize);
    return (int) size;
  }

  /** LZF alternates between runs of up to 32 literal bytes and references to earlier output. */
  private static byte[] decompress(ByteBuffer input, int length) {
    byte[] output = new byte[length];
    int offset = 0;
    try {
      while (input.hasRemaining()) {
        int control = Byte.toUnsignedInt(input.get());
        int code = control >> 5;
        if (code == 0) {
          input.get(output, offset, control + 1);
          offset += control + 1;
        } else {
          int endOffset = offset + 2 + code + (code == 7 ? Byte.toUnsignedInt(input.get()) : 0);
          int distance = ((control & 0x1f) << Byte.SIZE | Byte.toUnsignedInt(input.get())) + 1;
          for (; offset < endOffset; offset++) {
            output[offset] = output[offset - distance];
          }
        }
      }
    } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
      throw createFormatError();
    }
    checkFormat(offset == length);
    return output;
  }
}
