package io.rejoindb.records.routing;

/**
 * Has other groups execute one connection's requests, which a {@link RequestRouter} would otherwise
 * redirect to them. The defaults relay nothing.
 */
public interface GroupRelay<E> {
  /** What becomes of a request for a slot of another group. */
  enum Route {
    RELAY,
    /** A write is redirected, and so are the later requests for its slot. */
    REDIRECT,
    /** Like {@link #REDIRECT}, also for a read, which a relayed write would otherwise pass. */
    REDIRECT_SLOT
  }

  default Route selectRoute(E exchange) {
    return Route.REDIRECT;
  }

  /** Starts a request whose route is {@link Route#RELAY}, behind the earlier ones of its slot. */
  default void relayRequest(E exchange) {
    throw new UnsupportedOperationException("this connection has no relay");
  }

  /**
   * Returns whether an earlier relayed request on a slot of {@code exchange} is unanswered. If so,
   * progress follows its reply.
   */
  default boolean isBehindRelayedRequest(E exchange) {
    return false;
  }
}
