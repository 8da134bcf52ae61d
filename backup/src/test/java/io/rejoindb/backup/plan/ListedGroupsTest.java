package io.rejoindb.backup.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ListedGroupsTest {
  private static final ClusterLayout INITIAL = new ClusterLayout("orders", 2, 3, 0);
  private static final SlotOwnership NO_SLOTS = SlotOwnership.createInitial(List.of());

  @Test
  void theLatestBallotAddsAndRemovesGroupsThatTheFilesLack() {
    SlotOwnership outdated = assignGroups(1, new GroupList(3, List.of()));
    SlotOwnership current = assignGroups(2, new GroupList(4, List.of(new GroupId(1))));

    assertThat(listGroups(INITIAL, Map.of(new GroupId(0), current, new GroupId(1), outdated)))
        .containsExactly(0, 2, 3);
  }

  @Test
  void aConfiguredAdditionCountsOnceItHasALog() {
    ClusterLayout configured = INITIAL.withAddedGroups(2);

    assertThat(listGroups(configured, Map.of(new GroupId(0), NO_SLOTS))).containsExactly(0, 1);
    assertThat(listGroups(configured, Map.of(new GroupId(2), NO_SLOTS)))
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void aCancelledGroupDoesNotListTheRestOfItsAddition() {
    ClusterLayout configured = INITIAL.withAddedGroups(2).withoutGroup(new GroupId(3));

    assertThat(listGroups(configured, Map.of(new GroupId(0), NO_SLOTS))).containsExactly(0, 1);
  }

  private static SlotOwnership assignGroups(int ballotNumber, GroupList groups) {
    return NO_SLOTS.withBallotState(new BallotState(SlotBallot.NONE, ballotNumber, groups, 0));
  }

  private static List<Integer> listGroups(
      ClusterLayout configured, Map<GroupId, SlotOwnership> logs) {
    return ListedGroups.resolveLayout(configured, 0, logs.entrySet()).getGroups().stream()
        .map(GroupId::value)
        .toList();
  }
}
