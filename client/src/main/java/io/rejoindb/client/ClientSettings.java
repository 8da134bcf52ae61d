package io.rejoindb.client;

import io.netty.handler.ssl.SslContext;
import io.rejoindb.resp.RespVersion;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link ClientBuilder} that I/O threads use.
 *
 * @param isProxy whether the calls are those of unrelated clients. The caller then applies
 *     backpressure, so that none is refused for load.
 * @param usesRollbackProofs whether a group stores a loss that a watermark shows, and is refused
 *     while it stores one
 */
record ClientSettings(
    Supplier<? extends Collection<String>> seedSupplier,
    @Nullable Supplier<byte[][]> authRequest,
    @Nullable Supplier<Optional<SslContext>> sslContext,
    Duration timeout,
    int maxQueuedCalls,
    boolean isProxy,
    RespVersion version,
    long maxReplyBytes,
    boolean usesRollbackProofs) {

  /** Half the server's default token window, so that no retry outlives its token. */
  static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

  ClientSettings(
      Supplier<? extends Collection<String>> seedSupplier,
      @Nullable Supplier<byte[][]> authRequest,
      @Nullable Supplier<Optional<SslContext>> sslContext,
      Duration timeout,
      int maxQueuedCalls) {
    this(
        seedSupplier,
        authRequest,
        sslContext,
        timeout,
        maxQueuedCalls,
        false,
        RespVersion.RESP2,
        Long.MAX_VALUE,
        false);
  }

  static Duration checkTimeout(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout must be positive and at most " + MAX_TIMEOUT + ", got " + timeout);
    }
    return timeout;
  }
}
