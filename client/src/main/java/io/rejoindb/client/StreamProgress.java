package io.rejoindb.client;

import io.rejoindb.resp.feed.ChangeBatch;
import org.jspecify.annotations.Nullable;

/**
 * Up to which time a consumer has the changes of one stream.
 *
 * @param reachedNanos it has all that had committed at this time; null if none is known
 * @param target the next time that it will reach, even if it never catches up with the writers
 */
record StreamProgress(@Nullable Long reachedNanos, @Nullable Target target) {
  static final StreamProgress NONE = new StreamProgress(null, null);

  /** No entry after {@code commitIndex} had committed at {@code nanos}. */
  record Target(long nanos, long commitIndex) {}

  boolean hasReached(long nanoTime) {
    return reachedNanos != null && reachedNanos - nanoTime >= 0;
  }

  /** Returns the progress after {@code batch}, which was requested at {@code requestNanos}. */
  StreamProgress advancePast(ChangeBatch batch, long requestNanos) {
    return switch (batch.state()) {
      case CURRENT, PENDING -> new StreamProgress(requestNanos, null);
      case BEHIND -> advanceWhileBehind(batch.progress(), requestNanos);
      case COPYING, ENDED -> NONE;
    };
  }

  private StreamProgress advanceWhileBehind(
      ChangeBatch.@Nullable Progress progress, long requestNanos) {
    if (progress == null || (target != null && progress.cursorIndex() < target.commitIndex)) {
      return this;
    }
    return new StreamProgress(
        target == null ? reachedNanos : Long.valueOf(target.nanos),
        new Target(requestNanos, progress.commitIndex()));
  }
}
