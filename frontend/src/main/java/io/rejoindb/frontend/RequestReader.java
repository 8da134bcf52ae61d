package io.rejoindb.frontend;

import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestDecoder;
import io.rejoindb.resp.RequestLimits;
import io.rejoindb.resp.RequestTooLargeException;
import io.rejoindb.resp.RespProtocolException;
import org.jspecify.annotations.Nullable;

/** Turns the bytes that a connection has received into exchanges, as far as memory is reserved. */
final class RequestReader {
  private static final Reply OVERLOAD_ERROR =
      OverloadErrors.createError("no memory is left for a request of this size; retry later");

  private static final int MAX_ANONYMOUS_COMMAND_COUNT = 100;

  /** Is reserved ahead of need, so that most small requests take no lock. */
  private static final int CREDIT_BYTES = 2 << 10;

  /** A request of this size takes its credit also from a full pool, whose lock all loops share. */
  private static final int MIN_LARGE_REQUEST_BYTES = 64 << 10;

  private final ClientState client;
  private final InputQueue input;
  private final Runnable onMemoryAvailable;
  private final CommandInterpreter interpreter;
  private final RequestDecoder decoder =
      new RequestDecoder(RequestLimits.UNAUTHENTICATED, this::tryReserve);

  /** Covers the request that is being decoded. */
  private final Reservation reservation;

  /** A decoded request that waits for the memory of its exchange. */
  private byte @Nullable [][] decodedArguments;

  private boolean mayWaitForMemory;
  private boolean isWaitOver;
  private int anonymousCommandCount;

  /** {@code onMemoryAvailable} runs on any thread, and must schedule a {@link #readExchange}. */
  RequestReader(
      ClientState client,
      InputQueue input,
      CommandInterpreter interpreter,
      Runnable onMemoryAvailable) {
    this.client = client;
    this.input = input;
    this.onMemoryAvailable = onMemoryAvailable;
    this.interpreter = interpreter;
    reservation = client.memory.requests().createReservation();
  }

  /** Returns whether received bytes, or the refusal of a request, wait to become an exchange. */
  boolean hasInput() {
    return !input.isEmpty() || decodedArguments != null || isWaitOver;
  }

  /** Returns whether every received byte belongs to an exchange. */
  boolean isBetweenRequests() {
    return !hasInput() && !decoder.hasPartialRequest();
  }

  /** Returns the memory that the request which is being decoded has declared so far. */
  long getPartialRequestBytes() {
    return reservation.getBytes();
  }

  boolean isWaitingForMemory() {
    return reservation.isWaiting();
  }

  /**
   * Makes the next {@link #readExchange} refuse the request that waits for memory. A transaction is
   * refused first, so that {@code MULTI}, {@code EXEC} and {@code DISCARD} always fit in the
   * allowance.
   */
  void endWaitForMemory() {
    isWaitOver = !client.transaction.tryRefuse(OVERLOAD_ERROR);
  }

  /** Returns whether an incomplete request holds memory of the pool, and waits for the client. */
  boolean isWaitingForLargeRequest() {
    return !hasInput()
        && decoder.hasPartialRequest()
        && reservation.getBytes() > MemoryUse.REQUESTS.getAllowanceBytes();
  }

  /** Makes the next {@link #readExchange} refuse the incomplete request. */
  void refusePartialRequest() {
    isWaitOver = true;
  }

  /**
   * Returns the next exchange, or null if the input holds no complete request or memory is short.
   *
   * @param isOldest whether the connection has no earlier exchange, whose end would free memory
   */
  @Nullable Exchange readExchange(boolean isOldest, long nowNanos, FrontendMetrics metrics) {
    mayWaitForMemory = isOldest && client.role != null;
    decoder.setLimits(client.role == null ? RequestLimits.UNAUTHENTICATED : RequestLimits.DEFAULT);
    long sizeBytes = Exchange.OVERHEAD_BYTES;
    Exchange exchange;
    try {
      if (isWaitOver) {
        exchange = refuseWaitingRequest();
      } else {
        byte[][] arguments =
            decodedArguments != null ? decodedArguments : input.decodeRequest(decoder);
        decodedArguments = arguments;
        sizeBytes += arguments == null ? 0 : CommandInterpreter.computeSize(arguments);
        if (arguments == null || !tryReserve(sizeBytes)) {
          return null;
        }
        boolean isInTransaction = client.transaction.isRequested();
        exchange = interpreter.interpretCommand(arguments);
        exchange.setInTransaction(isInTransaction);
      }
    } catch (RequestTooLargeException e) {
      exchange = interpreter.refuseCommand(Reply.error("ERR " + e.getMessage()));
    } catch (RespProtocolException e) {
      metrics.addCount(FrontendCounter.PROTOCOL_ERRORS, 1);
      client.isQuitting = true;
      exchange = Exchange.ofReply(Reply.error("ERR " + e.getMessage()));
    }
    decodedArguments = null;
    anonymousCommandCount = client.role == null ? anonymousCommandCount + 1 : 0;
    client.isQuitting |= anonymousCommandCount >= MAX_ANONYMOUS_COMMAND_COUNT;
    exchange.admit(client, nowNanos, splitReservation(sizeBytes));
    return exchange;
  }

  void discardInput() {
    input.discardAll();
    decodedArguments = null;
    isWaitOver = false;
    var _ = decoder.tryDiscardRequest();
    reservation.release();
  }

  private Exchange refuseWaitingRequest() {
    isWaitOver = false;
    client.isQuitting |= !decoder.tryDiscardRequest();
    reservation.release();
    return interpreter.refuseCommand(OVERLOAD_ERROR);
  }

  private boolean tryReserve(long bytes) {
    long requiredBytes = bytes < MIN_LARGE_REQUEST_BYTES ? bytes : bytes + CREDIT_BYTES;
    return bytes <= reservation.getBytes()
        || reservation.tryResize(bytes + CREDIT_BYTES)
        || (mayWaitForMemory
            ? reservation.resizeOrWait(requiredBytes, onMemoryAvailable)
            : reservation.tryResize(requiredBytes));
  }

  /** Returns the reservation of a new exchange, less what the transaction keeps of the command. */
  private Reservation splitReservation(long sizeBytes) {
    reservation.forceResize(
        Math.clamp(reservation.getBytes(), sizeBytes, sizeBytes + CREDIT_BYTES));
    Reservation part = client.memory.requests().createReservation();
    reservation.transferTo(part, sizeBytes);
    client.transaction.settleReservation(part);
    return part;
  }
}
