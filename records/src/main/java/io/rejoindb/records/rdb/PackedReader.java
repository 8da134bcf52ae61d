package io.rejoindb.records.rdb;

import io.rejoindb.commands.syntax.Numbers;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;

/**
 * Reads the elements of a string in which Valkey packs several. An integer is returned in decimal.
 */
public final class PackedReader {
  static final int END = 0xff;
  static final int LISTPACK_HEADER_BYTES = 6;
  static final int LISTPACK_LONG_STRING = 0xf0;
  static final int LISTPACK_LONG_INTEGER = 0xf4;
  private static final int ZIPLIST_HEADER_BYTES = 10;
  private static final int ZIPLIST_LONG_LENGTH = 0xfe;

  /** How the elements are packed. */
  public enum Format {
    LISTPACK,
    /** What preceded the listpack, up to Redis 6.2. */
    ZIPLIST,
    INTSET
  }

  private final Format format;
  private final ByteBuffer buffer;
  private int integerBytes;

  public PackedReader(Format format, byte[] packed) {
    this.format = format;
    buffer = ByteBuffer.wrap(packed);
    RdbInput.checkFormat(
        packed.length > (format == Format.LISTPACK ? LISTPACK_HEADER_BYTES : Long.BYTES));
    long firstField = readInteger(Integer.BYTES);
    if (format == Format.INTSET) {
      integerBytes = (int) firstField;
      RdbInput.checkFormat(
          Set.of(2, 4, 8).contains(integerBytes)
              && readInteger(Integer.BYTES) * integerBytes == buffer.remaining());
    } else {
      int headerBytes = format == Format.LISTPACK ? LISTPACK_HEADER_BYTES : ZIPLIST_HEADER_BYTES;
      RdbInput.checkFormat(
          firstField == packed.length
              && packed.length > headerBytes
              && packed[packed.length - 1] == (byte) END);
      buffer.position(headerBytes).limit(packed.length - 1);
    }
  }

  public boolean hasElement() {
    return buffer.hasRemaining();
  }

  public byte[] readElement() {
    try {
      return switch (format) {
        case LISTPACK -> readListpackElement();
        case ZIPLIST -> readZiplistElement();
        case INTSET -> readNumber(integerBytes);
      };
    } catch (BufferUnderflowException _) {
      throw RdbInput.createFormatError();
    }
  }

  public long readLong() {
    return Numbers.requireLong(readElement(), "ERR Bad data format");
  }

  private byte[] readListpackElement() {
    int startOffset = buffer.position();
    byte[] element = readListpackContent(readByte());
    // The size follows in groups of 7 bits. Before Valkey 9, one that fills them has a leading
    // zero.
    int sizeBits = Integer.SIZE - Integer.numberOfLeadingZeros(buffer.position() - startOffset);
    readString(Math.ceilDiv(sizeBits, 7) - (readByte() == 0 ? 0 : 1));
    return element;
  }

  private byte[] readListpackContent(int code) {
    // The number of leading ones selects the encoding.
    return switch (Integer.numberOfLeadingZeros(~code << 24)) {
      case 0 -> Numbers.formatLong(code);
      case 1 -> readString(code & 0x3f);
      case 2 -> Numbers.formatLong((code << Byte.SIZE | readByte()) << 19 >> 19);
      case 3 -> readString((code & 0x0f) << Byte.SIZE | readByte());
      default -> {
        RdbInput.checkFormat(code <= LISTPACK_LONG_INTEGER);
        yield code == LISTPACK_LONG_STRING
            ? readString(readInteger(Integer.BYTES))
            : readNumber(
                code == LISTPACK_LONG_INTEGER ? Long.BYTES : code - LISTPACK_LONG_STRING + 1);
      }
    };
  }

  private byte[] readZiplistElement() {
    if (readByte() == ZIPLIST_LONG_LENGTH) {
      buffer.getInt();
    }
    int code = readByte();
    return switch (code) {
      case 0x80 -> readString(buffer.getInt());
      case 0xc0 -> readNumber(Short.BYTES);
      case 0xd0 -> readNumber(Integer.BYTES);
      case 0xe0 -> readNumber(Long.BYTES);
      case 0xf0 -> readNumber(3);
      case 0xfe -> readNumber(1);
      default -> {
        RdbInput.checkFormat(code < 0x80 || (code > 0xf0 && code < END));
        yield code > 0xf0
            ? Numbers.formatLong(code - 0xf1)
            : readString(code < 0x40 ? code : (code & 0x3f) << Byte.SIZE | readByte());
      }
    };
  }

  private int readByte() {
    return Byte.toUnsignedInt(buffer.get());
  }

  private long readInteger(int byteCount) {
    return RdbInput.readInteger(buffer, byteCount);
  }

  private byte[] readNumber(int byteCount) {
    return Numbers.formatLong(readInteger(byteCount));
  }

  private byte[] readString(long length) {
    byte[] string = new byte[RdbInput.checkSize(length, buffer.remaining())];
    buffer.get(string);
    return string;
  }
}
