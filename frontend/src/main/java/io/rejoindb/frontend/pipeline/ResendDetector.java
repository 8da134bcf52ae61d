package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.records.request.Request;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Notices that a client has sent a blocked request again on another connection to this process,
 * which shows that it follows redirections. A wrong result lets no request pass. Thread-safe.
 */
public final class ResendDetector {
  /** The same for a request and its resend. */
  record Fingerprint(String host, int argumentsHash) {
    static Fingerprint of(ClientSession session, Request request) {
      String address = session.getRemoteAddress();
      return new Fingerprint(
          address.substring(0, address.lastIndexOf(':') + 1),
          Arrays.deepHashCode(request.listArguments().toArray()));
    }
  }

  /** Has a few entries for each connection. */
  private final ConcurrentHashMap<Fingerprint, Long> blockingSessionIds = new ConcurrentHashMap<>();

  /** Starts to look for a resend of {@code request}, until {@link #endSearch}. */
  Fingerprint startSearch(ClientSession session, Request request) {
    Fingerprint fingerprint = Fingerprint.of(session, request);
    blockingSessionIds.put(fingerprint, session.getId());
    return fingerprint;
  }

  /** Returns whether another connection has received the request since {@link #startSearch}. */
  boolean wasResent(ClientSession session, Fingerprint fingerprint) {
    return !Objects.equals(blockingSessionIds.get(fingerprint), session.getId());
  }

  void endSearch(ClientSession session, Fingerprint fingerprint) {
    blockingSessionIds.remove(fingerprint, session.getId());
  }

  void recordRequest(ClientSession session, Request request) {
    if (!blockingSessionIds.isEmpty()) {
      blockingSessionIds.computeIfPresent(
          Fingerprint.of(session, request), (_, id) -> id == session.getId() ? id : null);
    }
  }
}
