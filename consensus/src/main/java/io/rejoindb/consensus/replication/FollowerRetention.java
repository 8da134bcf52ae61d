package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes a follower retain the log that its peers report to lack, as {@link Replicator} does for a
 * leader. Otherwise a snapshot that is being copied would be too old for the next leader's log.
 */
public final class FollowerRetention {
  private final ReplicaState state;
  private final PeerTable peers;
  private final ReplicaStorage storage;
  private final ReplicatedLog log;

  /** The peers that have needed a snapshot, until they have caught up. */
  private final Set<Peer> laggingPeers = new HashSet<>();

  private @Nullable LogIndex retainedIndex;

  /** False if a leader's request may be in effect instead of {@code retainedIndex}. */
  private boolean isRequested = true;

  public FollowerRetention(
      ReplicaState state, PeerTable peers, ReplicaStorage storage, ReplicatedLog log) {
    this.state = state;
    this.peers = peers;
    this.storage = storage;
    this.log = log;
    state.addRoleListener(_ -> isRequested = false);
  }

  public void onReport(Peer sender, Report report) {
    if (report.lastPosition().index().isAtLeast(log.getCommitIndex())) {
      laggingPeers.remove(sender);
    }
  }

  /** Updates the request. A member that {@code isCopyingImage} needs the space itself. */
  public void tick(boolean isCopyingImage) {
    if (state.isLeader()) {
      return;
    }
    LogIndex firstIndex = isCopyingImage ? null : findFirstNeededIndex();
    if (!isRequested || !Objects.equals(firstIndex, retainedIndex)) {
      isRequested = true;
      retainedIndex = firstIndex;
      storage.retainLog(firstIndex);
    }
  }

  private @Nullable LogIndex findFirstNeededIndex() {
    List<PeerTable.PeerReport> members =
        peers.listRecentReports().stream()
            .filter(other ->
                other.report().kind() == MemberKind.DATA && other.report().representsMember())
            .toList();
    laggingPeers.retainAll(peers.getConnectedPeers());
    for (PeerTable.PeerReport other : members) {
      if (log.getBase().index().isAfter(other.report().lastPosition().index())) {
        laggingPeers.add(other.peer());
      }
    }
    return members.stream()
        .filter(other -> laggingPeers.contains(other.peer()))
        .map(other -> other.report().lastPosition().index().max(log.getBase().index()).next())
        .min(Comparator.naturalOrder())
        .orElse(null);
  }
}
