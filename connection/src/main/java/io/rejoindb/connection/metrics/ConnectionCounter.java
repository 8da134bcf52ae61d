package io.rejoindb.connection.metrics;

/** The events that client connections count. */
public enum ConnectionCounter {
  CONNECTIONS_ACCEPTED("Client connections accepted."),
  CONNECTIONS_REJECTED("Client connections closed because too many were open."),
  CONNECTIONS_EVICTED("Client connections closed because they kept scarce memory unused."),
  CONNECTIONS_ABORTED("Client connections closed because a forwarded write got no reply."),
  COMMANDS("Commands received."),
  HOLDS("Times that a connection held its requests until a leader was known."),
  REQUESTS_FORWARDED("Requests that the next leader answered for this replica."),
  REPLIES_MOVED("Requests redirected with MOVED."),
  REPLIES_NOT_APPLIED("Requests refused with NOTAPPLIED."),
  REPLIES_UNKNOWN_OUTCOME("Writes answered with UNKNOWNOUTCOME."),
  AUTHENTICATION_FAILURES("Wrong credentials received."),
  PROTOCOL_ERRORS("Client connections closed because of malformed input.");

  private final String description;

  ConnectionCounter(String description) {
    this.description = description;
  }

  public String getDescription() {
    return description;
  }
}
