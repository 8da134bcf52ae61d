package io.rejoindb.admin.status;

import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Reports the members whose wall clock differs from the median of their group. */
final class ClockSkew {
  private static final long MAX_HEALTHY_MILLIS = 1000;

  private ClockSkew() {}

  static @Nullable Long findMillis(@Nullable ReplicaStatus core) {
    return core == null || core.clockSkewMicros() == null
        ? null
        : TimeUnit.MICROSECONDS.toMillis(core.clockSkewMicros());
  }

  /** Returns one sentence for each member with a wrong clock. */
  static List<String> describeWrongClocks(List<MemberStatus> members) {
    return members.stream()
        .<String>mapMulti((member, sentences) -> {
          Long millis = member.clockSkewMillis();
          if (millis != null && Math.abs(millis) > MAX_HEALTHY_MILLIS) {
            sentences.accept(
                String.format(
                    Locale.ROOT,
                    "The clock of %s is %.1f s %s the group's.",
                    member.name(),
                    Math.abs(millis) / 1e3,
                    millis > 0 ? "ahead of" : "behind"));
          }
        })
        .toList();
  }
}
