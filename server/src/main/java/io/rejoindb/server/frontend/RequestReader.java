package io.rejoindb.server.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestDecoder;
import io.rejoindb.resp.RequestLimits;
import io.rejoindb.resp.RequestTooLargeException;
import io.rejoindb.resp.RespProtocolException;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Turns the bytes that a connection has received into exchanges, one at a time. */
final class RequestReader {
  private static final RequestLimits OVERLOAD_LIMITS =
      new RequestLimits(MemoryBudget.ALLOWANCE_BYTES, 2 * MemoryBudget.ALLOWANCE_BYTES, 1 << 10);
  private static final Reply OVERLOAD_ERROR =
      OverloadErrors.createError("no memory is left for a request of this size; retry later");

  private static final int MAX_ANONYMOUS_COMMAND_COUNT = 100;

  private final ClientState client;
  private final CommandInterpreter interpreter;
  private final RequestDecoder decoder = new RequestDecoder(RequestLimits.UNAUTHENTICATED);
  private final ArrayDeque<ByteBuf> input = new ArrayDeque<>(2);

  private int anonymousCommandCount;

  RequestReader(ClientState client) {
    this.client = client;
    this.interpreter = new CommandInterpreter(client);
  }

  /** Takes ownership of {@code bytes}. */
  void addInput(ByteBuf bytes) {
    input.add(bytes);
  }

  /** Returns whether received bytes wait to be decoded. */
  boolean hasInput() {
    return !input.isEmpty();
  }

  /** Returns the memory of undecoded input, of an incomplete request and of a transaction. */
  long getBufferedBytes() {
    ByteBuf bytes = input.isEmpty() ? Unpooled.EMPTY_BUFFER : input.element();
    return (long) input.size() * bytes.capacity()
        + decoder.getPendingBytes()
        + client.transaction.getSizeBytes();
  }

  /** Returns the next exchange, or null if the input holds no further complete request. */
  @Nullable Exchange readExchange(long nowNanos, FrontendMetrics metrics) {
    RequestLimits limits = chooseLimits();
    decoder.setLimits(limits);
    Exchange exchange;
    long commandBytes = 0;
    try {
      byte[][] arguments = decodeRequest();
      if (arguments == null) {
        return null;
      }
      exchange = interpreter.interpretCommand(arguments);
      commandBytes = exchange.hasRequest() ? 0 : new LocalArguments(arguments).getSizeBytes();
    } catch (RequestTooLargeException e) {
      exchange =
          interpreter.rejectCommand(
              limits.equals(OVERLOAD_LIMITS)
                  ? OVERLOAD_ERROR
                  : Reply.error("ERR " + e.getMessage()));
    } catch (RespProtocolException e) {
      metrics.addCount(FrontendCounter.PROTOCOL_ERRORS, 1);
      client.isQuitting = true;
      exchange = Exchange.ofReply(Reply.error("ERR " + e.getMessage()));
    }
    anonymousCommandCount = client.role == null ? anonymousCommandCount + 1 : 0;
    client.isQuitting |= anonymousCommandCount >= MAX_ANONYMOUS_COMMAND_COUNT;
    exchange.stampArrival(client.version, nowNanos, commandBytes);
    return exchange;
  }

  void discardInput() {
    while (!input.isEmpty()) {
      input.remove().release();
    }
  }

  private RequestLimits chooseLimits() {
    if (client.role == null) {
      return RequestLimits.UNAUTHENTICATED;
    }
    return client.context.memoryBudget().isExhausted() ? OVERLOAD_LIMITS : RequestLimits.DEFAULT;
  }

  private byte @Nullable [][] decodeRequest() {
    byte[][] arguments = null;
    while (arguments == null && !input.isEmpty()) {
      arguments = decoder.decode(input.element());
      if (!input.element().isReadable()) {
        input.remove().release();
      }
    }
    return arguments;
  }
}
