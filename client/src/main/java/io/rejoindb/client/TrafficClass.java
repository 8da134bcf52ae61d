package io.rejoindb.client;

/**
 * The kind of traffic on a connection. Replies arrive in request order, so a read would otherwise
 * wait for an unrelated write's commit, and a small request for a large one's transfer.
 */
enum TrafficClass {
  READ,
  WRITE,
  LARGE;

  private static final int LARGE_REQUEST_BYTES = 64 << 10;

  static TrafficClass selectTrafficClass(Command<?> command) {
    long requestBytes = 0;
    for (byte[] argument : command.arguments) {
      requestBytes += argument.length;
    }
    if (command.hasLargeReply || requestBytes >= LARGE_REQUEST_BYTES) {
      return LARGE;
    }
    return command.kind == Command.Kind.READ ? READ : WRITE;
  }
}
