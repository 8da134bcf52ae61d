package io.rejoindb.simulation.history;

import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.Variable.VersionOrigin;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The versions that clients see in a slot are distinct, and grow along every history and across
 * moves.
 */
final class VersionsNeverRepeat {
  private final Map<String, Set<Long>> versionsByPartition = new HashMap<>();
  private final Map<VersionOrigin, Long> observedVersions = new HashMap<>();

  /** For a write whose version no reply has shown, the least observed version of a later one. */
  private final Map<VersionOrigin, Long> upperBounds = new HashMap<>();

  /** Records the first reply that shows the version with {@code origin}. */
  void addVersion(VersionOrigin origin, long version, Operation operation) {
    observedVersions.put(origin, version);
    VersionOrigin earlier = origin.previous;
    for (; earlier != null && !observedVersions.containsKey(earlier); earlier = earlier.previous) {
      upperBounds.merge(earlier, version, Math::min);
    }
    if (!versionsByPartition.computeIfAbsent(origin.partition, _ -> new HashSet<>()).add(version)
        || version <= observedVersions.getOrDefault(earlier, 0L)
        || version >= upperBounds.getOrDefault(origin, Long.MAX_VALUE)) {
      throw Violation.createFor(
          this, operation + " shows version " + version + ", which is repeated or out of order");
    }
  }
}
