package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.records.request.Request;
import org.jspecify.annotations.Nullable;

/**
 * Counts a connection's blocked calls in a row to which the client has not reacted. The count only
 * selects among errors: no value of it lets a request pass.
 */
final class BlockedCalls {
  /** Later ones last until a pause, so that the pieces of a long pipeline count as one call. */
  private static final int MAX_IMMEDIATE_COUNT = 3;

  /** A client without cluster support, which follows no {@code ASK}, reaches this count. */
  private static final int MAX_COUNT = 8;

  private final ClientSession session;
  private final ResendDetector resends;

  private int count;
  private ResendDetector.@Nullable Fingerprint expectedResend;

  BlockedCalls(ClientSession session, ResendDetector resends) {
    this.session = session;
    this.resends = resends;
  }

  /** Takes the first blocked request of a call whose resend may come on another connection. */
  void expectResend(Request request) {
    if (finishSearch()) {
      count = 0;
    }
    expectedResend = resends.startSearch(session, request);
  }

  void countCall() {
    count++;
  }

  /** Must also be called when the connection closes. */
  void reset() {
    finishSearch();
    count = 0;
  }

  boolean allowsImmediateReply() {
    return count <= MAX_IMMEDIATE_COUNT;
  }

  /**
   * Returns whether the current call gets {@code TRYAGAIN} instead of {@code ASK}. The asyncio
   * client of redis-py takes its connections in turn, so with two of them every {@code ASKING}
   * would go to the other one, and every resend to this one.
   */
  boolean isTryAgainDue() {
    return count % 2 == 0;
  }

  boolean isLimitExceeded() {
    return count > MAX_COUNT;
  }

  private boolean finishSearch() {
    boolean isResent = expectedResend != null && resends.finishSearch(session, expectedResend);
    expectedResend = null;
    return isResent;
  }
}
