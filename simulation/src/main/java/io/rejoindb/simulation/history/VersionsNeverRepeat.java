package io.rejoindb.simulation.history;

import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.Variable;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The versions that clients see in a slot are distinct, and grow along every history and across
 * moves.
 */
final class VersionsNeverRepeat {
  private record Observation(long ordinal, CommittedPath path) {}

  private final Map<String, NavigableMap<Long, Observation>> observationsByPartition =
      new HashMap<>();

  private final SlotsHaveOneOwner owners;

  VersionsNeverRepeat(SlotsHaveOneOwner owners) {
    this.owners = owners;
  }

  /** Records the first reply that shows the version with {@code origin}. */
  void addVersion(
      CommittedPath path, Variable.VersionOrigin origin, long version, Operation operation) {
    var observations =
        observationsByPartition.computeIfAbsent(origin.partition(), _ -> new TreeMap<>());
    var lower = observations.lowerEntry(version);
    var higher = observations.higherEntry(version);
    if (observations.put(version, new Observation(origin.ordinal(), path)) != null
        || (lower != null
            && isComparable(lower.getValue(), path)
            && lower.getValue().ordinal > origin.ordinal())
        || (higher != null
            && isComparable(higher.getValue(), path)
            && higher.getValue().ordinal < origin.ordinal())) {
      throw Violation.createFor(
          this, operation + " shows version " + version + ", which is repeated or out of order");
    }
  }

  /** Ordinals go back in a forced history, from which a move carries them into other paths. */
  private boolean isComparable(Observation other, CommittedPath path) {
    return path.hasOtherGroups ? !owners.hasForcedHistory() : other.path.equals(path);
  }
}
