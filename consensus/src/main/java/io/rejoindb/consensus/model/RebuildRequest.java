package io.rejoindb.consensus.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to rebuild a group of which no volume has a log.
 *
 * @param members the names of the data seats, in order
 * @param minEpoch an epoch that the lost group is known to have reached
 * @param imageSource has the snapshot from which the group continues; null for an empty group
 */
public record RebuildRequest(
    List<MemberName> members,
    List<MemberName> witnesses,
    int minEpoch,
    @Nullable Peer imageSource) {
  public RebuildRequest {
    members = List.copyOf(members);
    witnesses = List.copyOf(witnesses);
  }
}
