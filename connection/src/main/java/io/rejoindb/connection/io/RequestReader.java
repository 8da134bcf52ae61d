package io.rejoindb.connection.io;

import io.rejoindb.commands.script.ScriptSources;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.Exchange;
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
public final class RequestReader implements PendingInput {
  private static final Reply OVERLOAD_ERROR =
      OverloadErrors.createError("no memory is left for a request of this size; retry later");

  private static final int MAX_ANONYMOUS_COMMAND_COUNT = 100;

  /** Is reserved ahead of need, so that most small requests take no lock. */
  private static final int CREDIT_BYTES = 2 << 10;

  /** A request of this size takes its credit also from a full pool, whose lock all loops share. */
  private static final int MIN_LARGE_REQUEST_BYTES = 64 << 10;

  private final ClientSession session;
  private final InputQueue input;
  private final Runnable onMemoryAvailable;
  private final Backend backend;
  private final ScriptSources scripts;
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
  public RequestReader(
      ClientSession session,
      InputQueue input,
      Backend backend,
      ScriptSources scripts,
      Runnable onMemoryAvailable) {
    this.scripts = scripts;
    this.session = session;
    this.input = input;
    this.onMemoryAvailable = onMemoryAvailable;
    this.backend = backend;
    reservation = session.getMemory().requests().createReservation();
  }

  @Override
  public boolean hasInput() {
    return !input.isEmpty() || decodedArguments != null || isWaitOver;
  }

  @Override
  public boolean isBetweenRequests() {
    return !hasInput() && !decoder.hasPartialRequest();
  }

  /** Returns whether received bytes wait, and the budget has no room for more. */
  public boolean isInputFull() {
    return hasInput() && !input.tryReserveRead();
  }

  /** Returns the memory that the request which is being decoded has declared so far. */
  public long getPartialRequestBytes() {
    return reservation.getBytes();
  }

  @Override
  public boolean isWaitingForMemory() {
    return reservation.isWaiting();
  }

  /**
   * Makes the next {@link #readExchange} refuse the request that waits for memory. A transaction is
   * refused first, so that {@code MULTI}, {@code EXEC} and {@code DISCARD} always fit in the
   * allowance.
   */
  public void endWaitForMemory() {
    isWaitOver = !tryRefuseTransaction();
  }

  /** Frees the memory of the transaction, whose {@code EXEC} then fails. Returns false if none. */
  public boolean tryRefuseTransaction() {
    return backend.getTransaction().tryRefuse(OVERLOAD_ERROR);
  }

  /** Returns whether an incomplete request holds memory of the pool, and waits for the client. */
  public boolean isWaitingForLargeRequest() {
    return !hasInput()
        && decoder.hasPartialRequest()
        && reservation.getBytes() > MemoryUse.REQUESTS.getAllowanceBytes();
  }

  /** Makes the next {@link #readExchange} refuse the incomplete request. */
  public void refusePartialRequest() {
    isWaitOver = true;
  }

  /**
   * Returns the next exchange, or null if the input holds no complete request or memory is short.
   *
   * @param isOldest whether the connection has no earlier exchange, whose end would free memory
   */
  public @Nullable Exchange readExchange(
      boolean isOldest, long nowNanos, ConnectionMetrics metrics) {
    mayWaitForMemory = isOldest && session.isAuthenticated();
    decoder.setLimits(
        !session.isAuthenticated() ? RequestLimits.UNAUTHENTICATED : RequestLimits.DEFAULT);
    long sizeBytes = Exchange.OVERHEAD_BYTES;
    Exchange exchange;
    try {
      if (isWaitOver) {
        exchange = refuseWaitingRequest();
      } else {
        byte[][] arguments = decodedArguments != null ? decodedArguments : decodeRequest();
        decodedArguments = arguments;
        sizeBytes += arguments == null ? 0 : backend.computeSize(arguments);
        if (arguments == null || !tryReserve(sizeBytes)) {
          return null;
        }
        exchange = backend.interpretCommand(arguments);
      }
    } catch (RequestTooLargeException e) {
      exchange = refuseCommand(Reply.error("ERR " + e.getMessage()));
    } catch (RespProtocolException e) {
      metrics.addCount(ConnectionCounter.PROTOCOL_ERRORS, 1);
      session.quit();
      exchange = Exchange.ofReply(Reply.error("ERR " + e.getMessage()));
    }
    decodedArguments = null;
    anonymousCommandCount = !session.isAuthenticated() ? anonymousCommandCount + 1 : 0;
    if (anonymousCommandCount >= MAX_ANONYMOUS_COMMAND_COUNT) {
      session.quit();
    }
    exchange.admit(session, nowNanos, splitReservation(sizeBytes));
    return exchange;
  }

  /** Resolves scripts first, so that their sources count in the size of the request. */
  private byte @Nullable [][] decodeRequest() {
    byte[][] arguments = input.decodeRequest(decoder);
    if (arguments != null && session.isAuthenticated()) {
      scripts.resolveScripts(arguments);
    }
    return arguments;
  }

  public void discardInput() {
    input.discardAll();
    decodedArguments = null;
    isWaitOver = false;
    var _ = decoder.tryDiscardRequest();
    reservation.release();
  }

  private Exchange refuseWaitingRequest() {
    isWaitOver = false;
    if (!decoder.tryDiscardRequest()) {
      session.quit();
    }
    reservation.release();
    return refuseCommand(OVERLOAD_ERROR);
  }

  /** Answers a command that was not decoded, which aborts a transaction. */
  private Exchange refuseCommand(Reply error) {
    backend.getTransaction().markFailed();
    return Exchange.ofRefusal(error);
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
    Reservation part = session.getMemory().requests().createReservation();
    reservation.transferTo(part, sizeBytes);
    backend.getTransaction().settleReservation(part);
    return part;
  }
}
