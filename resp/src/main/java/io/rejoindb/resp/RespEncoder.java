package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;

/** Writes RESP frames. For whole replies, see {@link Reply#encode}. */
public final class RespEncoder {
  static final int CRLF = ('\r' << 8) | '\n';

  /** In UTF-8 it stays below the limit of a decoder, which would close a shared connection. */
  private static final int MAX_LINE_LENGTH = 20 << 10;

  private RespEncoder() {}

  /** Appends a request: an array of bulk strings. */
  public static void writeRequest(ByteBuf out, byte[]... arguments) {
    writeArrayHeader(out, arguments.length);
    for (byte[] argument : arguments) {
      writeBulk(out, argument);
    }
  }

  /** Appends the header of an array. The caller appends {@code elementCount} elements next. */
  public static void writeArrayHeader(ByteBuf out, int elementCount) {
    writeHeader(out, '*', elementCount);
  }

  /** Appends the header of a map. The caller appends {@code pairCount} keys and values next. */
  public static void writeMapHeader(ByteBuf out, long pairCount, RespVersion version) {
    boolean isResp3 = version == RespVersion.RESP3;
    writeHeader(out, isResp3 ? '%' : '*', isResp3 ? pairCount : 2L * pairCount);
  }

  /** Appends a bulk string. */
  public static void writeBulk(ByteBuf out, byte[] bytes) {
    writeBulk(out, '$', bytes, 0, bytes.length);
  }

  /** Starts a bulk string. The caller appends {@code length} bytes and the terminator next. */
  public static void writeBulkHeader(ByteBuf out, int length) {
    writeHeader(out, '$', length);
  }

  public static void writeBulkTerminator(ByteBuf out) {
    out.writeShort(CRLF);
  }

  static void writeBulk(ByteBuf out, char type, byte[] bytes, int offset, int length) {
    writeHeader(out, type, length);
    // Growing again for the terminator would copy a large value a second time.
    out.ensureWritable(length + 2);
    out.writeBytes(bytes, offset, length);
    writeBulkTerminator(out);
  }

  public static byte[] encodeToBytes(Reply reply, RespVersion version) {
    ByteBuf out = Unpooled.buffer();
    reply.encode(out, version);
    return ByteBufUtil.getBytes(out);
  }

  static void writeLine(ByteBuf out, char type, String text) {
    out.writeByte(type);
    String line = text.length() > MAX_LINE_LENGTH ? text.substring(0, MAX_LINE_LENGTH) : text;
    ByteBufUtil.writeUtf8(out, line.replace('\r', ' ').replace('\n', ' '));
    out.writeShort(CRLF);
  }

  /** Each call on a buffer checks its state and bounds, so a short header takes only one or two. */
  static void writeHeader(ByteBuf out, char type, long value) {
    if (value >= 0 && value < 10) {
      out.writeInt(type << 24 | ('0' + (int) value) << 16 | CRLF);
    } else if (value >= 0 && value < 100_000) {
      long header = CRLF;
      int bitCount = Short.SIZE;
      for (int rest = (int) value; rest > 0; rest /= 10, bitCount += Byte.SIZE) {
        header |= (long) ('0' + rest % 10) << bitCount;
      }
      header |= (long) type << bitCount;
      int paddingBitCount = Long.SIZE - Byte.SIZE - bitCount;
      out.writeLong(header << paddingBitCount);
      out.writerIndex(out.writerIndex() - paddingBitCount / Byte.SIZE);
    } else if (value >= 0) {
      writeHeader(out, type, value / 10_000);
      int digits = 0;
      for (int rest = (int) (value % 10_000), shift = 0; shift < Integer.SIZE; rest /= 10) {
        digits |= ('0' + rest % 10) << shift;
        shift += Byte.SIZE;
      }
      out.writerIndex(out.writerIndex() - Short.BYTES).writeInt(digits).writeShort(CRLF);
    } else {
      out.writeByte(type);
      out.writeCharSequence(Long.toString(value), US_ASCII);
      out.writeShort(CRLF);
    }
  }
}
