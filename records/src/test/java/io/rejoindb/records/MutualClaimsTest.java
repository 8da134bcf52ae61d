package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.ServingOptions;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Resolves the disputes of a group that is the claimant in one and the old owner in another. */
class MutualClaimsTest {
  private static final SlotSet T_SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final SlotSet S_SLOTS = SteppedCluster.getSlotOfTag("s");

  private final SteppedCluster cluster =
      new SteppedCluster(3, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group first = cluster.groups.get(0);
  private final Group second = cluster.groups.get(1);
  private final Group third = cluster.groups.get(2);

  MutualClaimsTest() {
    first.call("SET {t} old");
    first.call("SET {s} old");
    first.moveSlots(T_SLOTS, second);
    claimTag(first, "t", second);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void keepsBothClaimedCopies(int claimantIndex, boolean areGroupsRecovered) {
    Group claimant = cluster.groups.get(claimantIndex);
    claimTag(claimant, "s", first);
    if (areGroupsRecovered) {
      cluster.isolateGroups(first);
      second.forceRecover(second.replica.log.size());
      assertThat(second.claimSlots(SlotSet.EMPTY, first.id).accepted()).isTrue();
      cluster.isolateGroups();
      first.forceRecover(first.replica.log.size());
      exchangeHints();
    }

    assertThat(resolveDisputes(first, null).detail()).contains("--slots");
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(2);

    assertThat(resolveDisputes(first, S_SLOTS).accepted()).isTrue();
    assertThat(resolveDisputes(second, T_SLOTS).accepted()).isTrue();
    assertThat(first.call("GET {t}")).isEqualTo("claimed");
    assertThat(claimant.call("GET {s}")).isEqualTo("claimed");
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
  }

  @Test
  void refusesToResolveTwoDisputesOfWhichItServesNeither() {
    claimTag(second, "s", first);
    assertThat(resolveDisputes(second, T_SLOTS).accepted()).isTrue();
    claimTag(second, "t", first);
    assertThat(first.call("GET {t}")).contains("NOTAPPLIED");

    assertThat(resolveDisputes(first, null).detail()).contains("different disputes");
    assertThat(resolveDisputes(first, SlotSet.ALL).accepted()).isTrue();
    assertThat(second.call("GET {s}")).isEqualTo("claimed");
  }

  @Test
  void keepsTheRowsOfDisputedSlotsThatAreNotSelected() {
    assertThat(resolveDisputes(second, null).accepted()).isTrue();
    claimTag(third, "s", first);
    claimTag(third, "t", first);

    assertThat(resolveDisputes(first, T_SLOTS).accepted()).isTrue();
    assertThat(first.replica.countRows(RowFamily.RECORD)).isEqualTo(1);
    assertThat(first.call("GET {s}")).isNotEqualTo("old");
  }

  private void claimTag(Group claimant, String tag, Group owner) {
    cluster.isolateGroups(owner);
    assertThat(claimant.claimSlots(SteppedCluster.getSlotOfTag(tag), owner.id).accepted()).isTrue();
    assertThat(claimant.call("SET {%s} claimed".formatted(tag))).isEqualTo("OK");
    cluster.isolateGroups();
    exchangeHints();
  }

  private RequestResult resolveDisputes(Group group, @Nullable SlotSet slots) {
    RequestResult result =
        cluster.awaitResult(callback -> group.mover.resolveDisputes(List.of(), slots, callback));
    exchangeHints();
    return result;
  }

  private void exchangeHints() {
    cluster.runFor(Duration.ofSeconds(1));
    cluster.groups.forEach(Group::publishHints);
    cluster.runFor(Duration.ofSeconds(3));
  }
}
