package io.rejoindb.admin.status;

import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.MemberHealth;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A data member's measured latencies.
 *
 * @param slowReason why most of the members that measure it find it degraded; null if they do not
 */
public record MemberSpeed(Latencies latencies, @Nullable String slowReason) {
  /** Returns null if no member measures {@code name}. */
  static @Nullable MemberSpeed findSpeed(List<GroupView.Responder> responders, MemberName name) {
    // The member's own report is the most recent.
    List<MemberHealth> reports =
        responders.stream()
            .sorted(Comparator.comparing(responder -> !responder.name().equals(name)))
            .flatMap(responder -> responder.core().health().stream())
            .filter(health -> health.peer().name().equals(name))
            .toList();
    List<MemberHealth> degraded =
        reports.stream().filter(health -> health.degradedReason() != null).toList();
    if (2 * degraded.size() > reports.size()) {
      return new MemberSpeed(degraded.getFirst().latencies(), degraded.getFirst().degradedReason());
    }
    return reports.isEmpty() ? null : new MemberSpeed(reports.getFirst().latencies(), null);
  }
}
