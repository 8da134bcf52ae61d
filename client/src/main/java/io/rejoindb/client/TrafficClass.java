package io.rejoindb.client;

/**
 * The kind of traffic on a connection. Replies arrive in request order, so a read would otherwise
 * wait for an unrelated write's commit.
 */
enum TrafficClass {
  READ,
  WRITE,

  /** No calls: only the refreshes of a watermark, while the other connections are busy. */
  REFRESH;

  static TrafficClass selectTrafficClass(Command<?> command) {
    return command.kind == Command.Kind.READ ? READ : WRITE;
  }
}
