package io.rejoindb.topology;

import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells other groups about its own.
 *
 * @param watermark null while the volume has no history
 * @param servedSeats the group's seats if this replica is the serving leader, else empty
 */
public record OwnStatus(@Nullable Watermark watermark, Term term, List<Seat> servedSeats) {
  /** The status of a process that runs no core on its own volume. */
  public static final OwnStatus NONE = new OwnStatus(null, Term.ZERO, List.of());

  static OwnStatus convert(@Nullable ReplicaStatus status) {
    if (status == null) {
      return NONE;
    }
    MembershipEntry membership = status.membership();
    return new OwnStatus(
        status.findWatermark(),
        status.report().term(),
        status.serving() && membership != null ? membership.membership().seats() : List.of());
  }
}
