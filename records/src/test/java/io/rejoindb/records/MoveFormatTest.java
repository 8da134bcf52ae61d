package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.RowView;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Moves while {@code finalize-upgrade} has reached the source, but not the target. */
class MoveFormatTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES, GroupFormat.V6);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);

  @Test
  void moveToALowerFormatIsRefusedAndOneToAHigherIsNot() {
    finalizeUpgrade(target);
    source.moveSlots(SLOTS, target);

    assertThat(target.startMove(SLOTS, source).detail()).endsWith("run finalize-upgrade");
  }

  @Test
  void runningMoveSendsNoRowUntilItsTargetHasTheNewFormat() {
    cluster.startMoveAndHold(SLOTS, MoveRequest.Copy.class::isInstance);
    finalizeUpgrade(source);
    source.call("SET {t} new");
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(target.replica.countRows(RowFamily.RECORD)).isZero();
    assertThat(source.call("GET {t}")).isEqualTo("new");

    finalizeUpgrade(target);
    cluster.finishMoves();

    assertThat(target.call("GET {t}")).isEqualTo("new");
  }

  private static void finalizeUpgrade(Group group) {
    GroupSettings settings;
    try (RowView rows = group.replica.store.tryOpenSnapshot()) {
      settings = GroupState.read(rows).settings();
    }
    group.replica.service.requestGroupState(new GroupState(GroupFormat.LATEST, settings));
    group.replica.runUntilIdle();
  }
}
