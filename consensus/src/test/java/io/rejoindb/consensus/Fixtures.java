package io.rejoindb.consensus;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Small, readable values for tests. Member {@code W} is a witness; generation n has id n. Every
 * process trusts the witness.
 */
public final class Fixtures {
  public static final History HISTORY = History.createInitial(new HistoryId(new UUID(7, 7)));
  public static final Address ADDRESS = new Address("localhost", 7000);

  private Fixtures() {}

  public static GenerationId createGenerationId(String member, int number) {
    return new GenerationId(new UUID(member.hashCode(), number));
  }

  public static LogPosition createPosition(long term, long index) {
    return new LogPosition(new Term(term), new LogIndex(index));
  }

  /** Creates a membership from the one-letter names in each role, all in generation 1. */
  public static Membership createMembership(String voters, String learners, String absent) {
    List<Seat> seats = new ArrayList<>();
    addSeats(seats, voters, Role.VOTER);
    addSeats(seats, learners, Role.LEARNER);
    addSeats(seats, absent, Role.ABSENT);
    seats.sort(Comparator.comparing(Seat::name));
    return new Membership(seats);
  }

  /** Creates the report of a restarted process whose volume lists generations 1 and 2. */
  public static Report createIntactReport(String member, LogPosition lastPosition) {
    return createReport(
        member,
        HISTORY,
        List.of(createGenerationId(member, 1), createGenerationId(member, 2)),
        lastPosition,
        null);
  }

  public static Report createEmptyReport(String member) {
    return createReport(
        member, null, List.of(createGenerationId(member, 2)), LogPosition.ZERO, null);
  }

  public static Report createReport(
      String member,
      @Nullable History history,
      List<GenerationId> generations,
      LogPosition lastPosition,
      @Nullable HistoryId planId) {
    return new Report(
        getKind(member),
        VolumeUse.OWN,
        ADDRESS,
        history,
        generations,
        lastPosition.term(),
        lastPosition,
        null,
        planId,
        null,
        List.of(),
        Set.of(),
        null,
        null,
        false,
        true,
        List.of(),
        List.of(),
        false,
        false,
        null,
        null,
        null,
        LogPosition.ZERO,
        GroupFormat.LATEST,
        false,
        0);
  }

  private static void addSeats(List<Seat> seats, String names, Role role) {
    names
        .chars()
        .mapToObj(Character::toString)
        .forEach(name ->
            seats.add(
                Seat.createAbsent(new MemberName(name), getKind(name))
                    .admit(role, createGenerationId(name, 1), ADDRESS)));
  }

  private static MemberKind getKind(String member) {
    return member.equals("W") ? MemberKind.WITNESS : MemberKind.DATA;
  }
}
