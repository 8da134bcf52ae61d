package io.rejoindb.server.network;

import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.transport.HandshakeException;
import io.rejoindb.transport.PeerTransport;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;

/** Remembers the latest rejection by a running peer, for the status. Any thread may read it. */
final class HandshakeFailures {
  /** The dialer retries at least once a second while the cause lasts. */
  private static final long MAX_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A stopping peer may fail one attempt. */
  private static final int MIN_ATTEMPT_COUNT = 3;

  private record Failure(long timeNanos, String description) {}

  private volatile @Nullable Failure latestFailure;

  void recordDialFailure(MemberAddress target, Throwable cause, int attemptCount) {
    Throwable rejection = attemptCount < MIN_ATTEMPT_COUNT ? null : findRejection(cause);
    if (rejection != null) {
      latestFailure =
          new Failure(
              System.nanoTime(), "cannot connect to " + target + ": " + rejection.getMessage());
    }
  }

  Optional<String> findDescription() {
    return Optional.ofNullable(latestFailure)
        .filter(failure -> System.nanoTime() - failure.timeNanos() < MAX_AGE_NANOS)
        .map(Failure::description);
  }

  /** An address that now belongs to another process is normal while a scheduler moves members. */
  private static @Nullable Throwable findRejection(@Nullable Throwable cause) {
    return switch (cause) {
      case null -> null;
      case HandshakeException rejected ->
          rejected.getRejection().isRecycledAddress() || PeerTransport.isSameProcess(rejected)
              ? null
              : rejected;
      case SSLHandshakeException rejected -> rejected;
      default -> findRejection(cause.getCause());
    };
  }
}
