package io.rejoindb.frontend;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the new requests of a connection until the resends that {@link SelfRedirects} expects have
 * been executed. If they got {@code ASK} too, a busy slot would always have a pending resend, and
 * ioredis has an unhandled rejection if the connection breaks during one.
 *
 * <p>A resend thus runs ahead of requests whose replies precede its own. Those reach the router
 * only after it has finished, so the router's requests are always in the order of their replies.
 */
final class ResendBarrier {
  /** ioredis resends a pipeline with a transaction only when it has all its replies. */
  private static final long TIMEOUT_MILLIS = 500;

  /**
   * Exceeds the timeout of a resend. A missing resend is thus detected even if other requests of
   * its slot are resent after each shorter wait.
   */
  private static final long LONG_TIMEOUT_MILLIS = 3_000;

  private static final int MAX_SHORT_TIMEOUT_COUNT = 5;

  private final Connection connection;
  private final ClientState client;

  private List<RecordExchange> heldExchanges = List.of();

  /** The resends that have passed a held exchange. */
  private List<RecordExchange> resentExchanges = List.of();

  private @Nullable ScheduledFuture<?> timer;

  /** The waits that have timed out since no resend was pending. */
  private int timeoutCount;

  ResendBarrier(Connection connection, ClientState client) {
    this.connection = connection;
    this.client = client;
  }

  boolean isActive() {
    return timer != null;
  }

  /** Returns whether the next reply of {@code writer} is that of a held exchange. */
  boolean blocksWriter(PendingReplies writer) {
    return isActive() && writer.isNext(heldExchanges.getFirst());
  }

  /** Returns false if the caller must route {@code exchange}, which has a request, at once. */
  boolean tryHoldExchange(RecordExchange exchange) {
    if (!client.selfRedirects.hasPendingResends()) {
      timeoutCount = 0;
    }
    if (!isActive()) {
      if (!client.selfRedirects.shouldAwaitResends(exchange)) {
        return false;
      }
      heldExchanges = new ArrayList<>();
      resentExchanges = new ArrayList<>();
      long timeoutMillis =
          timeoutCount < MAX_SHORT_TIMEOUT_COUNT ? TIMEOUT_MILLIS : LONG_TIMEOUT_MILLIS;
      timer =
          connection
              .getLoop()
              .getEventLoop()
              .schedule(connection::advance, timeoutMillis, TimeUnit.MILLISECONDS);
    }
    (exchange.isResent() ? resentExchanges : heldExchanges).add(exchange);
    return !exchange.isResent();
  }

  /**
   * Routes the held exchanges if their wait has ended, and returns whether it did. Those that would
   * still pass a resend get {@code ASK}.
   *
   * @param canDecodeInput whether a further resend could be decoded
   */
  boolean tryReleaseExchanges(RequestRouter<RecordExchange> router, boolean canDecodeInput) {
    if (timer == null) {
      return false;
    }
    boolean awaitsResend = canDecodeInput && client.selfRedirects.hasPendingResends();
    if ((awaitsResend || !router.isIdle()) && timer.getDelay(TimeUnit.NANOSECONDS) > 0) {
      return false;
    }
    boolean areResendsFinished = resentExchanges.stream().allMatch(ResendBarrier::hasFinalReply);
    boolean hasResends = !resentExchanges.isEmpty();
    client.selfRedirects.clearOverdueResends();
    timeoutCount += awaitsResend ? 1 : 0;
    for (RecordExchange exchange : removeExchanges()) {
      exchange.setPrecedesResend(hasResends);
      // The old sequence number finds the refusals of earlier requests, the new one of the resends.
      if (exchange.getRequest().refuseIfBehindRefusal()) {
        continue;
      }
      exchange.appendToSequence(client.sequence);
      if (areResendsFinished) {
        router.addExchange(exchange);
      } else {
        exchange.setReply(client.selfRedirects.redirectRequest(exchange));
      }
    }
    return true;
  }

  /** Answers the held exchanges with an error. Must be called when the router is closed. */
  void refuseExchanges() {
    removeExchanges().forEach(exchange -> exchange.setReply(RequestRouter.SHUTDOWN_ERROR));
  }

  private List<RecordExchange> removeExchanges() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    List<RecordExchange> exchanges = heldExchanges;
    heldExchanges = List.of();
    resentExchanges = List.of();
    return exchanges;
  }

  private static boolean hasFinalReply(RecordExchange exchange) {
    Reply reply = exchange.findReply();
    return reply != null && !RequestSequence.isRedirection(reply) && !exchange.isRedirectedToSelf();
  }
}
