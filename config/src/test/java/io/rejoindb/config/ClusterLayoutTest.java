package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterLayoutTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 7, 400, 16_383, 16_384})
  void assignsEverySlotToExactlyOneContiguousRange(int groupCount) {
    ClusterLayout layout = new ClusterLayout("orders", groupCount, 5, 0);

    int nextSlot = 0;
    for (GroupId group : layout.getGroups()) {
      SlotRange range = layout.getInitialSlots(group).getFirst();
      assertThat(range.first()).isEqualTo(nextSlot);
      assertThat(layout.getInitialOwner(range.first())).isEqualTo(group);
      assertThat(layout.getInitialOwner(range.last())).isEqualTo(group);
      nextSlot = range.last() + 1;
    }
    assertThat(nextSlot).isEqualTo(ClusterLayout.SLOT_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"4, 1, 1", "51, 1, 2", "400, 1, 8", "400, 2, 16", "400, 0, 0"})
  void givesEachWitnessProcessAtMostFiftyGroups(
      int groupCount, int witnessesPerGroup, int expectedProcessCount) {
    ClusterLayout layout = new ClusterLayout("orders", groupCount, 5, witnessesPerGroup);

    assertThat(layout.getAllWitnesses())
        .hasSize(expectedProcessCount)
        .allSatisfy(witness -> assertThat(layout.getGroupsOf(witness)).hasSizeBetween(1, 50));
    assertThat(layout.getGroups())
        .allSatisfy(group ->
            assertThat(layout.getWitnesses(group))
                .hasSize(witnessesPerGroup)
                .doesNotHaveDuplicates());
  }

  @Test
  void findsTheGroupOfOriginalAndReplacementMembers() {
    ClusterLayout layout = new ClusterLayout("eu-1", 20, 5, 1);

    assertThat(layout.findGroup(new MemberName("eu-1-17-2"))).contains(new GroupId(17));
    assertThat(layout.findGroup(new MemberName("eu-1-17-9"))).contains(new GroupId(17));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "orders-20-0",
        "orders-01-0",
        "orders-1",
        "orders-witness-1",
        "orders2-1-0",
        "parcel-1-0"
      })
  void findsNoGroupForOtherNames(String name) {
    assertThat(new ClusterLayout("orders", 20, 5, 1).getGroupsOf(new MemberName(name))).isEmpty();
  }
}
