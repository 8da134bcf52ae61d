package io.rejoindb.testbed.load;

/** Sends requests in the background, according to a {@link Pacing}. */
interface Driver {
  /** Stops sending. Returns at once. */
  void requestStop();

  /** Waits until sending has ended and every request has its result. */
  void awaitCompletion() throws InterruptedException;
}
