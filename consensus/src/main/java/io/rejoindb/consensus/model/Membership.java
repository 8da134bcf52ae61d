package io.rejoindb.consensus.model;

import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The seats of a group, data members and witnesses. The number of data seats never changes. */
public record Membership(List<Seat> seats) {
  public Membership {
    seats = List.copyOf(seats);
    if (seats.stream().map(Seat::name).distinct().count() != seats.size()) {
      throw new IllegalArgumentException("membership names a member twice: " + seats);
    }
  }

  public @Nullable Seat findSeat(MemberName name) {
    for (Seat seat : seats) {
      if (seat.name().equals(name)) {
        return seat;
      }
    }
    return null;
  }

  /**
   * Returns whether this membership names exactly {@code generation} as a voter for {@code name}.
   */
  public boolean isVoter(MemberName name, GenerationId generation) {
    Seat seat = findSeat(name);
    return seat != null && seat.isVoter() && seat.isHeldBy(generation);
  }

  public int countSeats(Predicate<Seat> predicate) {
    int seatCount = 0;
    for (Seat seat : seats) {
      if (predicate.test(seat)) {
        seatCount++;
      }
    }
    return seatCount;
  }

  /**
   * Returns the rank of {@code seat} in {@code group}: the inverse of {@link GroupId#getSeatIndex}.
   */
  public int getRank(GroupId group, Seat seat) {
    int dataSeatCount = countSeats(candidate -> !candidate.isWitness());
    return Math.floorMod(seats.indexOf(seat) - group.getSeatIndex(0, dataSeatCount), dataSeatCount);
  }

  /** Returns this membership with the seat of {@code name} replaced by {@code replacement}. */
  public Membership replaceSeat(MemberName name, Seat replacement) {
    return new Membership(
        seats.stream().map(seat -> seat.name().equals(name) ? replacement : seat).toList());
  }

  /**
   * Marks the witnesses as {@link Seat#removable} if they are untrusted, the data voters are a bare
   * majority, and every other seat is absent or suspended. journal/witness-removal.md has the
   * argument.
   */
  public Membership markRemovableWitnesses(GroupFormat format, Timing timing) {
    boolean areRemovable =
        format.isAtLeast(GroupFormat.V7)
            && !timing.trustsWitness()
            && Quorum.needsEveryVoter(this)
            && seats.stream()
                .allMatch(seat ->
                    seat.isAbsent() || seat.suspended() || (seat.isVoter() && !seat.vacant()));
    return new Membership(
        seats.stream()
            .map(seat -> seat.withRemovable(areRemovable && seat.isWitness() && seat.isVoter()))
            .toList());
  }

  @Override
  public String toString() {
    return seats.toString();
  }
}
