package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.records.request.Request;
import java.util.HashSet;
import java.util.Set;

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
  private boolean isAskDue;

  /** One for each call of the count. The connection's next call can arrive before the resend. */
  private final Set<ResendDetector.Fingerprint> expectedResends = new HashSet<>(0);

  BlockedCalls(ClientSession session, ResendDetector resends) {
    this.session = session;
    this.resends = resends;
  }

  /** Takes the first blocked request of a call whose resend may come on another connection. */
  void expectResend(Request request) {
    if (expectedResends.stream().anyMatch(expected -> resends.wasResent(session, expected))) {
      restartCount();
    }
    expectedResends.add(resends.startSearch(session, request));
  }

  void countCall() {
    count++;
    isAskDue = !isAskDue;
  }

  /** Must also be called when the connection closes. */
  void reset() {
    restartCount();
    isAskDue = false;
  }

  private void restartCount() {
    expectedResends.forEach(expected -> resends.endSearch(session, expected));
    expectedResends.clear();
    count = 0;
  }

  boolean allowsImmediateReply() {
    return count <= MAX_IMMEDIATE_COUNT;
  }

  /**
   * Returns whether the current call gets {@code TRYAGAIN} instead of {@code ASK}. The asyncio
   * client of redis-py takes its connections in turn, so with an even number of them no {@code
   * ASKING} would reach this one, and every resend could.
   */
  boolean isTryAgainDue() {
    return !isAskDue;
  }

  boolean isLimitExceeded() {
    return count > MAX_COUNT;
  }
}
