package io.rejoindb.server.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.gossip.MemberAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancePolicyTest {
  private static final MemberAddress SELF = createMember("self", 0);
  private static final MemberAddress NEIGHBOR = createMember("neighbor", 0);
  private static final MemberAddress CANDIDATE = createMember("candidate", 1);

  @Test
  void movesOnlyIfTheDifferenceIsAtLeastTwo() {
    assertThat(BalancePolicy.chooseTarget(SELF, List.of(CANDIDATE), List.of(SELF))).isEmpty();
    assertThat(BalancePolicy.chooseTarget(SELF, List.of(CANDIDATE), List.of(SELF, NEIGHBOR)))
        .contains(CANDIDATE.name());
  }

  @Test
  void neverMovesWithinAMachine() {
    assertThat(BalancePolicy.chooseTarget(SELF, List.of(NEIGHBOR), Collections.nCopies(9, SELF)))
        .isEmpty();
  }

  @Test
  void spreadsTheLeadersOfAFleetAndThenStops() {
    Random random = new Random(1);
    List<List<MemberAddress>> groups = new ArrayList<>();
    for (int group = 0; group < 400; group++) {
      String prefix = "g" + group + "-";
      IntStream machines = random.ints(0, 100).distinct().limit(5).sorted();
      groups.add(machines.mapToObj(machine -> createMember(prefix + machine, machine)).toList());
    }
    List<MemberAddress> leaders = new ArrayList<>(groups.stream().map(List::getFirst).toList());
    assertThat(countMostLeadersOnOneMachine(leaders)).isGreaterThan(15);

    int moveCount = 0;
    for (int roundIndex = 0; roundIndex < 5; roundIndex++) {
      moveCount += runRound(groups, leaders);
    }

    assertThat(runRound(groups, leaders)).isZero();
    assertThat(countMostLeadersOnOneMachine(leaders)).isLessThanOrEqualTo(5);
    assertThat(moveCount).isLessThan(groups.size());
  }

  /** Lets each leader decide once, and returns the number of moves. */
  private static int runRound(List<List<MemberAddress>> groups, List<MemberAddress> leaders) {
    int moveCount = 0;
    for (int group = 0; group < groups.size(); group++) {
      List<MemberAddress> members = groups.get(group);
      Optional<MemberName> target =
          BalancePolicy.chooseTarget(leaders.get(group), members, leaders);
      for (MemberAddress member : members) {
        if (target.equals(Optional.of(member.name()))) {
          leaders.set(group, member);
          moveCount++;
        }
      }
    }
    return moveCount;
  }

  private static long countMostLeadersOnOneMachine(List<MemberAddress> leaders) {
    return Collections.max(
        leaders.stream()
            .collect(Collectors.groupingBy(MemberAddress::address, Collectors.counting()))
            .values());
  }

  private static MemberAddress createMember(String name, int machine) {
    return new MemberAddress(new MemberName(name), new Address("machine-" + machine, 7000));
  }
}
