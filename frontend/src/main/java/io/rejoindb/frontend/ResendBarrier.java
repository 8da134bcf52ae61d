package io.rejoindb.frontend;

import io.netty.channel.Channel;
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

  private final Channel channel;
  private final ClientState client;
  private final Runnable onTimeout;
  private List<Exchange> heldExchanges = List.of();

  /** The resends that have passed a held exchange. */
  private List<Exchange> resentExchanges = List.of();

  private @Nullable ScheduledFuture<?> timer;

  /** The waits that have timed out since no resend was pending. */
  private int timeoutCount;

  /** {@code onTimeout} must call {@link #tryReleaseExchanges}. */
  ResendBarrier(Channel channel, ClientState client, Runnable onTimeout) {
    this.channel = channel;
    this.client = client;
    this.onTimeout = onTimeout;
  }

  boolean isActive() {
    return timer != null;
  }

  /** Returns whether the next reply of {@code writer} is that of a held exchange. */
  boolean blocksWriter(ReplyWriter writer) {
    return isActive() && writer.isNext(heldExchanges.getFirst());
  }

  /** Returns false if the caller must route {@code exchange}, which has a request, at once. */
  boolean tryHoldExchange(Exchange exchange) {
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
      timer = channel.eventLoop().schedule(onTimeout, timeoutMillis, TimeUnit.MILLISECONDS);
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
  boolean tryReleaseExchanges(RequestRouter<Exchange> router, boolean canDecodeInput) {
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
    for (Exchange exchange : removeExchanges()) {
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

  private List<Exchange> removeExchanges() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
    List<Exchange> exchanges = heldExchanges;
    heldExchanges = List.of();
    resentExchanges = List.of();
    return exchanges;
  }

  private static boolean hasFinalReply(Exchange exchange) {
    Reply reply = exchange.findReply();
    return reply != null && !RequestSequence.isRedirection(reply) && !exchange.isRedirectedToSelf();
  }
}
