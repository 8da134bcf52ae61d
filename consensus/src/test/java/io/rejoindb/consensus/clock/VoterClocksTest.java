package io.rejoindb.consensus.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Groups of five, in which the correct offset is 0. */
class VoterClocksTest {
  private static final long HOUR_MICROS = 3_600_000_000L;
  private static final long DELAY_MICROS = 20_000;

  @Test
  void networkDelayDoesNotEnterTheCurrentTimeOfSynchronizedClocks() {
    assertThat(createClocks(0, 0, 0).findAgreedOffsets())
        .isEqualTo(new OffsetRange(-DELAY_MICROS, 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MICROS, -HOUR_MICROS})
  void threeCorrectClocksOutvoteTheLeaderAndAFollower(long skew) {
    assertThat(createClocks(skew, skew, 0, 0, 0).findAgreedOffsets())
        .isEqualTo(new OffsetRange(-DELAY_MICROS, DELAY_MICROS));
  }

  @Test
  void leaderWaitsForMoreThanAMajorityOnlyIfThatDisagrees() {
    VoterClocks agreeing = createClocks(0, 0, 0);
    VoterClocks disagreeing = createClocks(HOUR_MICROS, 0, 0);
    agreeing.addVoter(null);
    disagreeing.addVoter(null);

    assertThat(agreeing.findAgreedOffsets()).isNotNull();
    assertThat(disagreeing.findAgreedOffsets()).isNull();
  }

  private static VoterClocks createClocks(long ownOffset, long... followerOffsets) {
    VoterClocks clocks = new VoterClocks(3, ownOffset);
    for (long offset : followerOffsets) {
      clocks.addVoter(new OffsetRange(offset - DELAY_MICROS, offset + DELAY_MICROS));
    }
    return clocks;
  }
}
