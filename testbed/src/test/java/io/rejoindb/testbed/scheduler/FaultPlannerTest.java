package io.rejoindb.testbed.scheduler;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultPlannerTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 4, 5, 1);

  @Test
  void planDependsOnlyOnTheSeed() {
    assertThat(drawRounds(LAYOUT, _ -> "host", 1))
        .isEqualTo(drawRounds(LAYOUT, _ -> "host", 1))
        .isNotEqualTo(drawRounds(LAYOUT, _ -> "host", 2));
  }

  @Test
  void tenRoundsCoverEveryKindWithinTheBound() {
    assertThat(
            drawRounds(LAYOUT, _ -> "host", 1).stream()
                .limit(10)
                .flatMap(List::stream)
                .map(Fault::kind))
        .hasSameElementsAs(FaultKind.listWithinBound());
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "3, 1", "5, 0", "5, 1", "5, 2", "7, 2"})
  void noRoundDamagesHalfOfAGroup(int groupSize, int witnessCount) {
    ClusterLayout layout = new ClusterLayout("orders", 3, groupSize, witnessCount);
    for (List<Fault> round : drawRounds(layout, _ -> "host", groupSize)) {
      assertThat(listMembers(round.stream())).doesNotHaveDuplicates();
      List<MemberName> damaged =
          listMembers(round.stream().filter(fault -> fault.kind().causesDamage));
      for (GroupId group : layout.getGroups()) {
        assertThat(damaged)
            .filteredOn(name -> layout.getGroupsOf(name).contains(group))
            .hasSizeLessThanOrEqualTo(groupSize / 2);
      }
    }
  }

  @Test
  void planForManyMachinesSwapsOnlyWithinOneAndNeverAsksForTheLeader() {
    Function<MemberName, String> hostOf = name -> "host-" + Math.floorMod(name.hashCode(), 3);
    List<Fault> faults = drawRounds(LAYOUT, hostOf, 1).stream().flatMap(List::stream).toList();

    assertThat(faults).noneMatch(Fault::targetsLeader);
    assertThat(faults)
        .filteredOn(fault -> fault.members().size() == 2 && !fault.kind().needsProxies())
        .isNotEmpty()
        .allMatch(fault -> fault.members().stream().map(hostOf).distinct().count() == 1);
  }

  @Test
  void rollingRestartHasEveryProcessOnceAndOnePerGroupInARound() {
    List<List<Fault>> rounds =
        new FaultPlanner(LAYOUT, _ -> "host", 0, 1).planRollingRestart().toList();

    assertThat(listMembers(rounds.stream().flatMap(List::stream)))
        .containsExactlyInAnyOrderElementsOf(LAYOUT.getAllProcesses());
    assertThat(rounds)
        .allSatisfy(round ->
            assertThat(listMembers(round.stream()))
                .flatMap(LAYOUT::getGroupsOf)
                .doesNotHaveDuplicates());
  }

  @Test
  void rejectsALinkFaultWithoutProxies() {
    FaultPlanner planner = new FaultPlanner(LAYOUT, _ -> "host", 0, 1);
    MemberName member = new MemberName("orders-0-0");

    assertThatThrownBy(() -> planner.planEvent(FaultKind.ISOLATE, member, Duration.ZERO))
        .hasMessage("isolate is not possible for orders-0-0");
  }

  private static List<List<Fault>> drawRounds(
      ClusterLayout layout, Function<MemberName, String> hostOf, long seed) {
    return new FaultPlanner(layout, hostOf, 1, seed)
        .planChurn(FaultKind.listWithinBound())
        .limit(300)
        .toList();
  }

  private static List<MemberName> listMembers(Stream<Fault> faults) {
    return faults.flatMap(fault -> fault.members().stream()).toList();
  }
}
