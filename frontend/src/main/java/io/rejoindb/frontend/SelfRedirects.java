package io.rejoindb.frontend;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.connection.session.Exchange;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Lets ioredis prove that it has read a refusal or redirection, so that it keeps its connection.
 *
 * <p>When a connection ends, that library resends each unanswered command to a random primary,
 * which reorders them. So a request that would pass an unread error gets {@code ASK} to this
 * replica. From version 6.2 on, the library resends it on the same connection behind {@code
 * ASKING}, and has then read all earlier replies. A request that would pass one that has yet to be
 * resent waits in {@link ResendBarrier}, or else gets {@code ASK} too.
 */
final class SelfRedirects {
  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})\\..*");

  /** A client that has not followed an {@code ASK} within this time needs the close. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClientState client;
  private final PendingResends pendingResends = new PendingResends();

  /** The command count at which a request follows {@code ASKING}. */
  private long resendCommandCount;

  /** Whether the error that awaits its proof concerns all slots. */
  private boolean areAllSlotsBlocked;

  /** The number of pending resends whose {@code ASK} may precede that error. They prove nothing. */
  private int staleResendCount;

  /** The number of pending resends whose {@code ASK} has been encoded. */
  private int sentRedirectionCount;

  /** The number of resends that must arrive before {@link #deadlineNanos}. */
  private int dueResendCount;

  /** The arrival time of the last request that got {@code ASK}. */
  private long redirectedArrivalNanos;

  /** Whether a resend has arrived since the last {@link #startRedirection}. */
  private boolean hasReadErrors;

  private long deadlineNanos;
  private boolean hasTimedOut;

  SelfRedirects(ClientState client) {
    this.client = client;
  }

  Reply executeAsking() {
    // The count does not include this command yet.
    resendCommandCount = client.session.getCommandCount() + 2;
    return Reply.OK;
  }

  /** Must be called for each exchange when it is decoded. */
  void recordExchange(Exchange decoded) {
    if (client.session.getCommandCount() != resendCommandCount || sentRedirectionCount == 0) {
      return;
    }
    if (client.transaction.isOpen()) {
      // ASKING precedes MULTI, and applies to EXEC.
      resendCommandCount++;
    } else if (decoded instanceof RecordExchange exchange
        && pendingResends.tryRemove(exchange.getRequest(), getNanos())) {
      sentRedirectionCount--;
      dueResendCount--;
      renewDeadline();
      if (staleResendCount > 0) {
        staleResendCount--;
      } else {
        areAllSlotsBlocked = false;
        hasReadErrors = true;
        exchange.markResent();
      }
    }
  }

  boolean hasPendingResend(int slot) {
    return pendingResends.containsSlot(slot);
  }

  boolean hasPendingResends() {
    return pendingResends.getCount() > 0;
  }

  /**
   * Returns whether {@code exchange} should wait for the pending resends. It should not if it is
   * behind a refusal, or arrived together with a redirected request, whose resend may depend on its
   * reply.
   */
  boolean shouldAwaitResends(RecordExchange exchange) {
    return isBlocked(exchange)
        && !client.sequence.hasOpenRefusal()
        && exchange.getArrivalNanos() != redirectedArrivalNanos;
  }

  /**
   * Returns the {@code ASK} for a request that would pass an unread error, or null. With it, this
   * object stops the later requests, and the sequence forgets that error.
   */
  @Nullable Reply startRedirection(RecordExchange exchange) {
    RequestSequence sequence = client.sequence;
    Request request = exchange.getRequest();
    // The rest of a pipeline gets the error of its start, which needs no close.
    if (hasTimedOut
        || sequence.hasOpenRefusal()
        || sequence.areAllSlotsRedirected()
        || request.isWatchedTransaction()
        || !isSupportedLibrary()) {
      return null;
    }
    int slot = request.getOrderingSlot();
    if (sequence.refusesAllWrites() || exchange.isResent() || hasPendingResend(slot)) {
      areAllSlotsBlocked = true;
      staleResendCount = pendingResends.getCount();
    }
    hasReadErrors = false;
    sequence.clearUnreadRefusal(slot);
    return redirectRequest(exchange);
  }

  /** Returns the reply for a request that must not be executed before a resend, or null. */
  @Nullable Reply continueRedirection(RecordExchange exchange) {
    Request request = exchange.getRequest();
    if (!isBlocked(exchange)) {
      return null;
    }
    if (dueResendCount > 0 && getNanos() - deadlineNanos >= 0 && !exchange.precedesResend()) {
      abandonResends();
      return null;
    }
    int slot = request.getOrderingSlot();
    if (areAllSlotsBlocked
        && !request.isWatchedTransaction()
        && !hasPendingResend(slot)
        && !client.sequence.refusesAllWrites()) {
      // This resend also proves that the client has read a redirection of its slot.
      client.sequence.clearUnreadRefusal(slot);
    }
    return redirectRequest(exchange);
  }

  /**
   * Returns what to encode for {@code exchange}, whose reply is {@code reply}. A resend must not
   * pass a refusal, and ioredis has an unhandled rejection if its {@code ASKING} gets no reply.
   */
  Reply finishReply(RecordExchange exchange, Reply reply) {
    if (!exchange.isRedirectedToSelf()) {
      return reply;
    }
    RequestSequence sequence = client.sequence;
    Reply refusal =
        sequence.hasOpenRefusal() || sequence.refusesAllWrites()
            ? sequence.findRefusal(exchange.getSequenceNumber())
            : null;
    if (refusal == null && !client.session.isQuitting() && !hasTimedOut) {
      sentRedirectionCount++;
      pendingResends.recordSentRedirection(exchange.getRequest(), getNanos());
      renewDeadline();
      return reply;
    }
    pendingResends.tryRemove(exchange.getRequest(), getNanos());
    staleResendCount = Math.min(staleResendCount, pendingResends.getCount());
    // Later writes to other slots may have been executed, so only a refusal permits NOTAPPLIED.
    int slot = exchange.getRequest().getOrderingSlot();
    return refusal != null
        ? refusal
        : requireNonNullElse(sequence.findLastRedirection(slot), createMoved(slot));
  }

  private boolean isBlocked(RecordExchange exchange) {
    return areAllSlotsBlocked
        || (!exchange.isResent() && pendingResends.blocksRequest(exchange.getRequest()));
  }

  /** Returns the reply for {@code exchange}, which is not executed, and expects its resend. */
  Reply redirectRequest(RecordExchange exchange) {
    if (exchange.getRequest().isWatchedTransaction()) {
      // The library would resend it without its WATCH.
      return Reply.NULL_ARRAY;
    }
    redirectedArrivalNanos = exchange.getArrivalNanos();
    exchange.markRedirectedToSelf();
    pendingResends.addRequest(exchange.getRequest());
    return Redirections.convertToAsk(
        (Reply.SimpleError) createMoved(exchange.getRequest().getOrderingSlot()));
  }

  /** Makes the sequence stop every further request, so that {@link PipelineRefusal} closes. */
  private void abandonResends() {
    hasTimedOut = true;
    areAllSlotsBlocked = false;
    pendingResends.clear();
    client.sequence.addSlotRedirection(Request.NO_SLOT, this::createMoved);
    client.sequence.endRedirection();
  }

  /**
   * Ends the wait for overdue resends without a close, for a client that has resent another
   * request. It has reported those {@code ASK}s as errors, as for a command sent to a given node.
   */
  void clearOverdueResends() {
    if (hasReadErrors && sentRedirectionCount == pendingResends.getCount()) {
      pendingResends.removeStalledRequests(getNanos() - TIMEOUT_NANOS);
      sentRedirectionCount = pendingResends.getCount();
      dueResendCount = Math.min(dueResendCount, sentRedirectionCount);
    }
  }

  private void renewDeadline() {
    if (dueResendCount == 0) {
      dueResendCount = sentRedirectionCount;
      deadlineNanos = getNanos() + TIMEOUT_NANOS;
    }
  }

  private long getNanos() {
    return client.context.connections().getNanos();
  }

  private Reply createMoved(int slot) {
    Topology topology = client.context.topology();
    return TopologyLocator.createRedirection(topology, topology.getSelf().address()).apply(slot);
  }

  private boolean isSupportedLibrary() {
    Matcher version = VERSION.matcher(client.session.getLibraryVersion());
    if (!client.session.getLibraryName().startsWith("ioredis") || !version.matches()) {
      return false;
    }
    int majorVersion = Integer.parseInt(version.group(1));
    return majorVersion > 6 || (majorVersion == 6 && Integer.parseInt(version.group(2)) >= 2);
  }
}
