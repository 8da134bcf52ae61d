package io.rejoindb.topology;

import static java.util.stream.Collectors.toCollection;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a replica tells other groups about its own.
 *
 * @param watermark null while the volume has no history
 * @param servedSeats the group's seats if this replica is the serving leader, else empty
 * @param silentNames the holders of those seats that do not answer this leader
 * @param format the highest one in its log
 */
public record OwnStatus(
    @Nullable Watermark watermark,
    Term term,
    List<Seat> servedSeats,
    Set<MemberName> silentNames,
    GroupFormat format) {
  /** The status of a process that runs no core on its own volume. */
  public static final OwnStatus NONE =
      new OwnStatus(null, Term.ZERO, List.of(), Set.of(), GroupFormat.INITIAL);

  /** Creates a status of the latest format, in which every member answers. */
  public OwnStatus(@Nullable Watermark watermark, Term term, List<Seat> servedSeats) {
    this(watermark, term, servedSeats, Set.of(), GroupFormat.LATEST);
  }

  /** Returns whether the group has admitted any of {@code servedSeats} more than once. */
  boolean hasRestartedMember() {
    return servedSeats.stream()
        .map(Seat::generation)
        .anyMatch(generation -> generation != null && generation.number() > 1);
  }

  static OwnStatus convert(@Nullable ReplicaStatus status) {
    if (status == null) {
      return NONE;
    }
    MembershipEntry membership = status.membership();
    List<Seat> seats =
        status.serving() && membership != null ? membership.membership().seats() : List.of();
    Set<MemberName> silentNames =
        seats.stream().map(Seat::name).collect(toCollection(HashSet::new));
    status.followers().stream()
        .filter(FollowerStatus::responsive)
        .forEach(follower -> silentNames.remove(follower.peer().name()));
    silentNames.remove(status.report().leader());
    return new OwnStatus(
        status.findWatermark(),
        status.report().term(),
        seats,
        silentNames,
        status.report().format());
  }
}
