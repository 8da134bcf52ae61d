package io.rejoindb.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the recursion of a caller that retries from a refused call's callback or future. One in
 * {@link #DEFERRAL_INTERVAL} of a thread's refusals is deferred to the I/O thread, which unwinds
 * the caller's stack. A depth counter would miss futures, whose dependent actions run after {@code
 * submit} has returned.
 */
final class InlineRefusals {
  /** Prime, so that a retry is deferred too if its callback also submits other refused calls. */
  static final int DEFERRAL_INTERVAL = 31;

  /** Limits the CPU usage of a caller that retries on a closed client without a bound. */
  private static final long CLOSED_DELAY_MILLIS = 10;

  private static final ThreadLocal<InlineRefusals> CURRENT =
      ThreadLocal.withInitial(InlineRefusals::new);

  private long refusalCount;

  private InlineRefusals() {}

  /** Counts a refusal, and returns whether the current thread may deliver it. */
  static boolean tryAcquire() {
    return ++CURRENT.get().refusalCount % DEFERRAL_INTERVAL != 0;
  }

  /** Fails {@code call} in the common pool, for a client whose I/O thread is unavailable. */
  static void deferFailure(Call<?> call, String reason, @Nullable Throwable cause) {
    CompletableFuture.delayedExecutor(CLOSED_DELAY_MILLIS, TimeUnit.MILLISECONDS)
        .execute(() -> call.fail(reason, cause));
  }
}
