package io.rejoindb.topology;

import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.topology.GossipMessage.Seats;
import io.rejoindb.topology.GossipMessage.VolumeState;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The members of one observer group that have answered a round. A name that {@code replace-member}
 * has retired may still answer, so only those in the latest reported membership count. Each
 * replacement has committed on a majority of the seats, so a majority of an outdated membership
 * includes a log with a later one.
 */
final class AnsweredSeats {
  private final Set<MemberName> answeredNames = new HashSet<>();
  private final Set<MemberName> namesWithoutVolume = new HashSet<>();
  private final Set<MemberAddress> reportedPeers = new LinkedHashSet<>();
  private @Nullable Seats latestSeats;

  void recordSeats(Seats seats) {
    reportedPeers.addAll(seats.peers());
    if (!seats.holders().isEmpty() && (latestSeats == null || seats.hasLaterLogThan(latestSeats))) {
      latestSeats = seats;
    }
  }

  void recordAnswer(MemberName name, VolumeState volumeState) {
    if (volumeState == VolumeState.OPEN) {
      answeredNames.add(name);
    } else if (volumeState == VolumeState.UNAVAILABLE) {
      namesWithoutVolume.add(name);
    }
  }

  boolean hasAnswered(MemberName name) {
    return answeredNames.contains(name);
  }

  /** Counts the answers towards a majority of the seats of all observer groups. */
  int countAnswers() {
    Set<MemberName> names = new HashSet<>(answeredNames);
    names.addAll(namesWithoutVolume);
    if (latestSeats != null) {
      names.retainAll(latestSeats.holders());
    }
    return names.size();
  }

  /**
   * Counts the answers towards a majority of this group. A process without its volume could not
   * show that a reported membership is outdated. If none is reported, as by empty volumes and
   * earlier releases, every name counts.
   */
  int countVerifiedAnswers() {
    return latestSeats == null
        ? countAnswers()
        : (int) latestSeats.holders().stream().filter(answeredNames::contains).count();
  }

  /** Returns the holders of the seats, or an empty list if no answer had a membership. */
  List<MemberName> listHolders() {
    return latestSeats == null ? List.of() : latestSeats.holders();
  }

  List<MemberAddress> listReportedPeers() {
    return List.copyOf(reportedPeers);
  }
}
