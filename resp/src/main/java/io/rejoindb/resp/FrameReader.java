package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads lines and bulk payloads that may be split over any number of buffers. Each input byte is
 * consumed once, and beyond a fixed allowance memory grows with the bytes received, not with a
 * declared length.
 */
final class FrameReader {
  static final int MAX_LINE_BYTES = 64 << 10;
  private static final int INITIAL_LINE_BYTES = 32;
  private static final int TERMINATOR_BYTES = 2;
  private static final byte[] EMPTY = new byte[0];

  private final int preallocationLimit;
  private final IntPredicate lineCapacityGate;

  private byte[] line = new byte[INITIAL_LINE_BYTES];
  private int lineLength;
  private boolean isLineComplete;

  private byte[] payload = EMPTY;

  /** Bytes consumed of the current payload, including its CRLF terminator. */
  private long payloadOffset;

  /**
   * Creates a reader.
   *
   * @param preallocationLimit a payload of up to this size is allocated whole at its first byte
   * @param lineCapacityGate says whether the buffer of a line may grow to the given size now
   */
  FrameReader(int preallocationLimit, IntPredicate lineCapacityGate) {
    this.preallocationLimit = preallocationLimit;
    this.lineCapacityGate = lineCapacityGate;
  }

  /** Consumes input up to the next LF, and returns whether the line is complete. */
  boolean readLine(ByteBuf in) {
    if (isLineComplete) {
      isLineComplete = false;
      lineLength = 0;
    }
    int end = in.writerIndex();
    long word = 0;
    int wordEnd = 0;
    for (int index = in.readerIndex(); index < end; index++, word >>>= Byte.SIZE) {
      // Each call on a buffer checks its state and bounds, and most lines fit in one word.
      if (index >= wordEnd) {
        boolean isWhole = end - index >= Long.BYTES;
        word = isWhole ? in.getLongLE(index) : in.getByte(index);
        wordEnd = index + (isWhole ? Long.BYTES : 1);
      }
      byte value = (byte) word;
      if (value == '\n') {
        in.readerIndex(index + 1);
        if (lineLength > 0 && line[lineLength - 1] == '\r') {
          lineLength--;
        }
        isLineComplete = true;
        return true;
      }
      if (lineLength == line.length && !tryGrowLine()) {
        in.readerIndex(index);
        return false;
      }
      line[lineLength++] = value;
    }
    in.readerIndex(end);
    return false;
  }

  private boolean tryGrowLine() {
    if (lineLength >= MAX_LINE_BYTES) {
      throw new RespProtocolException("line exceeds " + MAX_LINE_BYTES + " bytes");
    }
    if (!lineCapacityGate.test(lineLength * 2)) {
      return false;
    }
    line = Arrays.copyOf(line, lineLength * 2);
    return true;
  }

  boolean hasPartialLine() {
    return lineLength > 0 && !isLineComplete;
  }

  /** Forgets the complete line, and frees its buffer if that has grown. */
  void releaseLine() {
    lineLength = 0;
    if (line.length > INITIAL_LINE_BYTES) {
      line = new byte[INITIAL_LINE_BYTES];
    }
  }

  /** Returns the first byte of the line, or 0 if it is empty. */
  char getLineType() {
    return lineLength == 0 ? 0 : (char) (line[0] & 0xff);
  }

  int getLineLength() {
    return lineLength;
  }

  byte[] copyLine() {
    return Arrays.copyOf(line, lineLength);
  }

  /** Returns the line without its type byte. */
  String getLineText() {
    return new String(line, 1, lineLength - 1, UTF_8);
  }

  /** Parses the line after its type byte as a decimal number, named {@code field} in errors. */
  long parseLineNumber(String field) {
    boolean isNegative = lineLength > 1 && line[1] == '-';
    int start = isNegative ? 2 : 1;
    if (start >= lineLength) {
      throw new RespProtocolException("invalid " + field);
    }
    try {
      long negated = 0; // Long.MIN_VALUE has no positive counterpart.
      for (int index = start; index < lineLength; index++) {
        int digit = line[index] - '0';
        if (digit < 0 || digit > 9) {
          throw new RespProtocolException("invalid " + field);
        }
        negated = Math.subtractExact(Math.multiplyExact(negated, 10), digit);
      }
      return isNegative ? negated : Math.negateExact(negated);
    } catch (ArithmeticException overflow) {
      throw new RespProtocolException("invalid " + field);
    }
  }

  /** Returns the payload once {@code length} bytes and a CRLF have arrived, otherwise null. */
  byte @Nullable [] readPayload(ByteBuf in, int length) {
    if (payloadOffset < length) {
      int offset = (int) payloadOffset;
      int count = Math.min(length - offset, in.readableBytes());
      if (offset + count > payload.length) {
        int capacity = (int) Math.min(length, Math.max(preallocationLimit, 2L * (offset + count)));
        payload = offset == 0 ? new byte[capacity] : Arrays.copyOf(payload, capacity);
      }
      in.readBytes(payload, offset, count);
      payloadOffset += count;
    }
    if (!readTerminator(in, length)) {
      return null;
    }
    byte[] result = payload;
    payload = EMPTY;
    return result;
  }

  /** Frees the partial payload, whose rest must then be skipped. */
  void releasePayload() {
    payload = EMPTY;
  }

  /** Discards a payload, and returns whether {@code length} bytes and a CRLF have arrived. */
  boolean skipPayload(ByteBuf in, long length) {
    if (payloadOffset < length) {
      int count = (int) Math.min(length - payloadOffset, in.readableBytes());
      in.skipBytes(count);
      payloadOffset += count;
    }
    return readTerminator(in, length);
  }

  private boolean readTerminator(ByteBuf in, long length) {
    if (payloadOffset == length
        && in.isReadable(TERMINATOR_BYTES)
        && in.getShort(in.readerIndex()) == RespEncoder.CRLF) {
      in.skipBytes(TERMINATOR_BYTES);
      payloadOffset = 0;
      return true;
    }
    while (in.isReadable()) {
      if (in.readByte() != (payloadOffset == length ? '\r' : '\n')) {
        throw new RespProtocolException("expected CRLF after a bulk string of length " + length);
      }
      if (++payloadOffset - length == TERMINATOR_BYTES) {
        payloadOffset = 0;
        return true;
      }
    }
    return false;
  }
}
