package io.rejoindb.simulation.serving;

/** Paths of the request path that a run reached, apart from the tasks of each worker pool. */
public enum ServingPath {
  APPLIED_DURING_READ,
  FORK_ONLY_READ,
  FEED_CURSOR_REFUSED,
  FEED_READ_FROM_PEER,
  FEED_FOLLOWED_MOVE,
  CONNECTION_EVICTED
}
