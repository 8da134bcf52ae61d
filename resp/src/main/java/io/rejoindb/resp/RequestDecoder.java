package io.rejoindb.resp;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Incrementally decodes the requests of one connection: arrays of bulk strings, and inline
 * commands. It keeps partial input itself, so the caller needs no cumulation buffer. Not
 * thread-safe.
 */
public final class RequestDecoder {
  /** Roughly the heap that an argument takes beyond its content. */
  public static final int ARGUMENT_OVERHEAD_BYTES = 32;

  /** A line is copied once, and an inline command has up to one argument for every two bytes. */
  private static final int HEAP_BYTES_PER_LINE_BYTE = 2 + ARGUMENT_OVERHEAD_BYTES / 2;

  private static final int INITIAL_ARGUMENT_CAPACITY = 64;
  private static final long NO_LENGTH = -1;
  private static final byte[][] NO_ARGUMENTS = new byte[0][];

  private final FrameReader reader = new FrameReader(/* preallocationLimit= */ 0, this::tryReserve);
  private final LongPredicate memoryGate;
  private RequestLimits limits;

  private byte[][] arguments = NO_ARGUMENTS;
  private int argumentCount;
  private long remainingArgumentCount;
  private long argumentLength = NO_LENGTH;
  private long requestBytes;
  private boolean isDiscarding;

  public RequestDecoder(RequestLimits limits) {
    this(limits, bytes -> true);
  }

  /**
   * Creates a decoder that asks {@code memoryGate}, before it allocates, whether the current
   * request may take the given number of bytes in total. After a refusal, the next {@link #decode}
   * asks again.
   */
  public RequestDecoder(RequestLimits limits, LongPredicate memoryGate) {
    this.limits = limits;
    this.memoryGate = memoryGate;
  }

  /** Replaces the limits, for example after authentication. */
  public void setLimits(RequestLimits limits) {
    this.limits = limits;
  }

  /** Returns whether the input so far ends inside a request. */
  public boolean hasPartialRequest() {
    return remainingArgumentCount > 0 || reader.hasPartialLine();
  }

  /**
   * Drops the partial request and skips its rest. Returns false if it is inside a line, which
   * cannot be skipped.
   */
  public boolean tryDiscardRequest() {
    startDiscarding();
    return !reader.hasPartialLine();
  }

  /**
   * Returns the arguments of the next request (at least one), or null after consuming all of {@code
   * in} without completing a request. It also returns null, with bytes left in {@code in}, if the
   * memory gate refuses.
   *
   * @throws RequestTooLargeException once per oversized request, as soon as a header shows it;
   *     decoding can continue
   * @throws RespProtocolException if the input is malformed; decoding cannot continue
   */
  public byte @Nullable [][] decode(ByteBuf in) {
    while (in.isReadable()) {
      int startIndex = in.readerIndex();
      byte[][] request = remainingArgumentCount == 0 ? readRequestStart(in) : readArgument(in);
      if (request != null || in.readerIndex() == startIndex) {
        return request;
      }
    }
    return null;
  }

  /**
   * A web page can make a browser send HTTP, TLS or STUN to a loopback port, with lines of its
   * choice after the first. The latter two start with a control character.
   */
  private static void rejectOtherProtocols(byte[][] words) {
    boolean isBinary = words.length > 0 && words[0].length > 0 && (words[0][0] & 0xff) < ' ';
    boolean isHttp =
        words.length == 3
            && words[1].length > 0
            && words[1][0] == '/'
            && new String(words[2], ISO_8859_1).startsWith("HTTP/1.");
    if (isBinary || isHttp) {
      throw new RespProtocolException(
          "expected RESP, but got " + (isHttp ? "HTTP" : "TLS or another binary protocol"));
    }
  }

  private byte @Nullable [][] readRequestStart(ByteBuf in) {
    if (!reader.readLine(in)) {
      return null;
    }
    if (reader.getLineType() != '*') {
      byte[][] words = InlineCommandParser.parseArguments(reader.copyLine());
      reader.releaseLine();
      rejectOtherProtocols(words);
      return words.length == 0 ? null : words;
    }
    // Valkey ignores arrays with a count of zero or less.
    remainingArgumentCount = Math.max(0, reader.parseLineNumber("multibulk length"));
    reader.releaseLine();
    argumentCount = 0;
    requestBytes = 0;
    isDiscarding = false;
    checkLimit("argument count", remainingArgumentCount, limits.maxArgumentCount());
    arguments = new byte[(int) Math.min(remainingArgumentCount, INITIAL_ARGUMENT_CAPACITY)][];
    return null;
  }

  private byte @Nullable [][] readArgument(ByteBuf in) {
    if (argumentLength == NO_LENGTH && !readArgumentHeader(in)) {
      return null;
    }
    if (isDiscarding) {
      if (reader.skipPayload(in, argumentLength)) {
        finishArgument();
      }
      return null;
    }
    byte[] argument =
        in.isReadable() && tryReserve(0) ? reader.readPayload(in, (int) argumentLength) : null;
    if (argument == null) {
      return null;
    }
    if (argumentCount == arguments.length) {
      int growth = (int) Math.min(argumentCount, remainingArgumentCount);
      arguments = Arrays.copyOf(arguments, argumentCount + growth);
    }
    arguments[argumentCount++] = argument;
    finishArgument();
    if (remainingArgumentCount > 0) {
      return null;
    }
    byte[][] request = arguments;
    arguments = NO_ARGUMENTS;
    return request;
  }

  private boolean readArgumentHeader(ByteBuf in) {
    if (!reader.readLine(in)) {
      return false;
    }
    if (reader.getLineType() != '$') {
      throw new RespProtocolException("expected '$', got '" + reader.getLineType() + "'");
    }
    argumentLength = reader.parseLineNumber("bulk length");
    reader.releaseLine();
    if (argumentLength < 0) {
      throw new RespProtocolException("invalid bulk length");
    }
    if (!isDiscarding) {
      checkLimit("argument size in bytes", argumentLength, limits.maxArgumentBytes());
      requestBytes += argumentLength;
      checkLimit("request size in bytes", requestBytes, limits.maxRequestBytes());
    }
    return true;
  }

  private void finishArgument() {
    argumentLength = NO_LENGTH;
    remainingArgumentCount--;
  }

  private void checkLimit(String quantity, long value, int limit) {
    if (value > limit) {
      startDiscarding();
      throw new RequestTooLargeException(quantity + " " + value + " exceeds the limit of " + limit);
    }
  }

  private void startDiscarding() {
    isDiscarding = true;
    arguments = NO_ARGUMENTS;
    reader.releasePayload();
  }

  /** Asks for the declared size of the request so far, and for a line of {@code lineBytes}. */
  private boolean tryReserve(int lineBytes) {
    long argumentBytes =
        remainingArgumentCount == 0 || isDiscarding
            ? 0
            : requestBytes + (argumentCount + remainingArgumentCount) * ARGUMENT_OVERHEAD_BYTES;
    return memoryGate.test(argumentBytes + (long) lineBytes * HEAP_BYTES_PER_LINE_BYTE);
  }
}
