package io.rejoindb.frontend;

/**
 * Recognizes the end of a call of redis-py, which RESP does not mark.
 *
 * <p>That library gives a connection to one call at a time, and reads all replies before it reuses
 * the connection. It writes a pipeline in pieces of over 6,000 bytes. So input that is shorter than
 * a TCP segment, or is a single request, and is followed by silence, is the end of a call.
 *
 * <p>Other libraries share a connection, or send a pipeline while the application builds it.
 */
final class CallEndDetector {
  /** Less than a TCP segment, so the network has not split the input. */
  private static final int MAX_UNSPLIT_BYTES = 1_024;

  private final ClientState client;

  // A burst is the input between two times at which every request had been answered.
  private long burstBytes;
  private long burstStartCommandCount;

  CallEndDetector(ClientState client) {
    this.client = client;
  }

  /** Returns whether the client is redis-py. Frameworks append their own name to that name. */
  boolean isSupportedLibrary() {
    return client.session.getLibraryName().startsWith("redis-py");
  }

  /** Returns whether the input so far is a whole call, provided that it ends with a request. */
  boolean isWholeCall() {
    return burstBytes <= MAX_UNSPLIT_BYTES
        || client.session.getCommandCount() - burstStartCommandCount == 1;
  }

  /**
   * Records {@code byteCount} received bytes, and returns whether they start a new call.
   *
   * @param isIdle whether all earlier input has been answered
   */
  boolean recordInput(int byteCount, boolean isIdle) {
    boolean startsCall = isIdle && isSupportedLibrary() && isWholeCall();
    if (isIdle) {
      burstBytes = 0;
      burstStartCommandCount = client.session.getCommandCount();
    }
    burstBytes += byteCount;
    return startsCall;
  }
}
