package io.rejoindb.simulation.gateway;

/** What a run with a gateway has reached. */
enum GatewayPath {
  REPLICA_CONNECTION_RESET,
  WRITE_ACKNOWLEDGED,
  WRITE_NOT_APPLIED,
  WRITE_OUTCOME_UNKNOWN,
  WATCH_CONFLICT,
  CLIENT_CONNECTION_CLOSED,
  SCAN_FINISHED,
  FLUSH_FINISHED,
  FLUSH_FAILED
}
