package io.rejoindb.consensus.model;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * All quorum arithmetic. Every quorum contains a majority of the data seats, so any two overlap.
 */
public final class Quorum {
  private Quorum() {}

  /** Returns a majority of the data seats, however many of them are voters. */
  public static int getDataMajority(Membership membership) {
    return membership.countSeats(seat -> !seat.isWitness()) / 2 + 1;
  }

  /** Returns the number of voters that a commit, an election and a read confirmation need. */
  public static int getSize(Membership membership) {
    return getDataMajority(membership)
        + membership.countSeats(seat -> seat.isWitness() && !seat.isAbsent());
  }

  /**
   * Returns how many more voters satisfy {@code agrees} than a quorum needs; negative if too few.
   */
  public static int countSpareVoters(Membership membership, Predicate<Seat> agrees) {
    return membership.countSeats(seat -> seat.isVoter() && agrees.test(seat)) - getSize(membership);
  }

  /** Returns whether the data voters are a bare majority, so that a quorum is all voters. */
  public static boolean needsEveryVoter(Membership membership) {
    return membership.countSeats(seat -> seat.isVoter() && !seat.isWitness())
        == getDataMajority(membership);
  }

  public static boolean isReached(Membership membership, Predicate<Seat> agrees) {
    return countSpareVoters(membership, agrees) >= 0;
  }

  /** Returns the highest value that a quorum of voters has reached, or 0. */
  public static long findAgreedValue(Membership membership, ToLongFunction<Seat> getValue) {
    return selectValue(membership, getSize(membership), getValue);
  }

  /**
   * Returns the highest value that data voters in a majority of the data seats have reached, or 0.
   */
  public static long findDataMajorityValue(Membership membership, ToLongFunction<Seat> getValue) {
    return selectValue(
        membership,
        getDataMajority(membership),
        seat -> seat.isWitness() ? 0 : getValue.applyAsLong(seat));
  }

  private static long selectValue(
      Membership membership, int voterCount, ToLongFunction<Seat> getValue) {
    List<Seat> seats = membership.seats();
    long[] values = new long[seats.size()];
    for (int i = 0; i < values.length; i++) {
      Seat seat = seats.get(i);
      values[i] = seat.isVoter() ? getValue.applyAsLong(seat) : 0;
    }
    Arrays.sort(values);
    return values[values.length - voterCount];
  }
}
