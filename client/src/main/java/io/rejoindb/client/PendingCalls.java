package io.rejoindb.client;

import org.jspecify.annotations.Nullable;

/**
 * The incomplete calls of one I/O thread, in whichever queue they wait. A call that an exception
 * has removed from its queue is still here, and so ends at its deadline. The links are fields of
 * the calls, so no method allocates or throws.
 */
final class PendingCalls {
  private @Nullable Call<?> first;
  private @Nullable Call<?> last;

  /** Returns the oldest call. {@link Call#nextPending} leads to the others. */
  @Nullable Call<?> findFirst() {
    return first;
  }

  void add(Call<?> call) {
    call.pendingCalls = this;
    call.previousPending = last;
    if (last == null) {
      first = call;
    } else {
      last.nextPending = call;
    }
    last = call;
  }

  void remove(Call<?> call) {
    if (call.previousPending == null) {
      first = call.nextPending;
    } else {
      call.previousPending.nextPending = call.nextPending;
    }
    if (call.nextPending == null) {
      last = call.previousPending;
    } else {
      call.nextPending.previousPending = call.previousPending;
    }
    call.previousPending = null;
    call.nextPending = null;
  }
}
