package io.rejoindb.frontend.state;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.ProgressMessages;
import java.util.concurrent.TimeUnit;

/** Sends the {@link ProgressMessages} of one connection. */
final class ProgressPusher {
  private static final PushMessage SERVING = PushMessage.ofRouterMessage(ProgressMessages.SERVING);
  private static final PushMessage RUNNING = PushMessage.ofRouterMessage(ProgressMessages.RUNNING);

  private final Connection connection;
  private final RequestSequence sequence;
  private boolean hasSubmittedRequest;

  ProgressPusher(Connection connection, RequestSequence sequence) {
    this.connection = connection;
    this.sequence = sequence;
  }

  void onRequestSubmitted() {
    if (!hasSubmittedRequest) {
      hasSubmittedRequest = true;
      connection.push(SERVING);
    }
  }

  /** Reports the request with {@code number} while it delays the others. Thread-safe. */
  void watchLongRequest(long number) {
    connection.execute(() -> scheduleCheck(number, ProgressMessages.MAX_DELAY_NANOS));
  }

  private void scheduleCheck(long number, long delayNanos) {
    Runnable task = () -> connection.execute(() -> checkRequest(number));
    var _ = connection.getLoop().getEventLoop().schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void checkRequest(long number) {
    Exchange oldest = connection.getReplies().findNextExchange();
    if (oldest == null || oldest.getSequenceNumber() > number) {
      return;
    }
    if (oldest.getSequenceNumber() < number) {
      scheduleCheck(number, ProgressMessages.MAX_DELAY_NANOS);
    } else if (oldest.findReply() == null) {
      sequence.withdrawLaterRequests(number);
      connection.push(RUNNING);
      scheduleCheck(number, ProgressMessages.INTERVAL_NANOS);
    }
  }
}
