package io.rejoindb.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** An earlier release stored a yielded move with its history and the epoch of the peer. */
class SlotMoveTest {
  private final SlotMove earlierYield = createRelease(2, 0);

  @Test
  void yieldOfAnEarlierReleaseIsOlderThanACopyForThePeersEpoch() {
    SlotMove release = createRelease(2, 1);

    assertThat(earlierYield.hasNewerRowsThan(release)).isFalse();
    assertThat(release.hasNewerRowsThan(earlierYield)).isTrue();
    assertThat(earlierYield.mayHaveNewerRowsThan(release)).isFalse();
  }

  @Test
  void yieldOfAnEarlierReleaseHasNoOrderWithACopyForALowerEpoch() {
    SlotMove release = createRelease(1, 1);

    assertThat(earlierYield.hasNewerRowsThan(release)).isFalse();
    assertThat(release.hasNewerRowsThan(earlierYield)).isFalse();
    assertThat(earlierYield.mayHaveNewerRowsThan(release)).isTrue();
    assertThat(release.mayHaveNewerRowsThan(earlierYield)).isTrue();
  }

  private static SlotMove createRelease(long epoch, int freezeNumber) {
    return new SlotMove(
        new UUID(epoch, freezeNumber),
        SlotSet.ofRange(0, 9),
        new GroupId(1),
        new HistoryId(new UUID(1, 1)),
        epoch,
        SlotMove.Step.RELEASED,
        freezeNumber);
  }
}
