package io.rejoindb.resp;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Incrementally decodes the requests of one connection: arrays of bulk strings, and inline
 * commands. It keeps partial input itself, so the caller needs no cumulation buffer. Not
 * thread-safe.
 */
public final class RequestDecoder {
  private static final int INITIAL_ARGUMENT_CAPACITY = 64;
  private static final long NO_LENGTH = -1;
  private static final byte[][] NO_ARGUMENTS = new byte[0][];

  private final FrameReader reader = new FrameReader(/* preallocationLimit= */ 0);
  private RequestLimits limits;

  private byte[][] arguments = NO_ARGUMENTS;
  private int argumentCount;
  private long remainingArgumentCount;
  private long argumentLength = NO_LENGTH;
  private long requestBytes;
  private boolean isDiscarding;

  public RequestDecoder(RequestLimits limits) {
    this.limits = limits;
  }

  /** Replaces the limits, for example after authentication. */
  public void setLimits(RequestLimits limits) {
    this.limits = limits;
  }

  /** Returns the declared size of the arguments of the incomplete request, or 0 if none is held. */
  public long getPendingBytes() {
    return remainingArgumentCount == 0 || isDiscarding ? 0 : requestBytes;
  }

  /**
   * Returns the arguments of the next request (at least one), or null after consuming all of {@code
   * in} without completing a request.
   *
   * @throws RequestTooLargeException once per oversized request, as soon as a header shows it;
   *     decoding can continue
   * @throws RespProtocolException if the input is malformed; decoding cannot continue
   */
  public byte @Nullable [][] decode(ByteBuf in) {
    while (in.isReadable()) {
      byte[][] request = remainingArgumentCount == 0 ? readRequestStart(in) : readArgument(in);
      if (request != null) {
        return request;
      }
    }
    return null;
  }

  private byte @Nullable [][] readRequestStart(ByteBuf in) {
    if (!reader.readLine(in)) {
      return null;
    }
    if (reader.getLineType() != '*') {
      byte[][] words = InlineCommandParser.parseArguments(reader.copyLine());
      return words.length == 0 ? null : words;
    }
    // Valkey ignores arrays with a count of zero or less.
    remainingArgumentCount = Math.max(0, reader.parseLineNumber("multibulk length"));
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
    byte[] argument = reader.readPayload(in, (int) argumentLength);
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
      isDiscarding = true;
      arguments = NO_ARGUMENTS;
      throw new RequestTooLargeException(quantity + " " + value + " exceeds the limit of " + limit);
    }
  }
}
