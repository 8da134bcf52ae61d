package io.rejoindb.client;

/**
 * Bounds the recursion of a caller that retries from a refused call's callback or future. One in
 * {@link #DEFERRAL_INTERVAL} of a thread's refusals is deferred to the I/O thread, which unwinds
 * the caller's stack. A depth counter would miss futures, whose dependent actions run after {@code
 * submit} has returned.
 */
final class InlineRefusals {
  /** Prime, so that a retry is deferred too if its callback also submits other refused calls. */
  static final int DEFERRAL_INTERVAL = 31;

  private static final ThreadLocal<InlineRefusals> CURRENT =
      ThreadLocal.withInitial(InlineRefusals::new);

  private long refusalCount;

  private InlineRefusals() {}

  /** Counts a refusal, and returns whether the current thread may deliver it. */
  static boolean tryAcquire() {
    return ++CURRENT.get().refusalCount % DEFERRAL_INTERVAL != 0;
  }
}
