package io.rejoindb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class KeySamplerTest {
  private static final int SAMPLE_COUNT = 200_000;
  private static final KeySpace KEYS =
      new KeySpace("a", 1_000, new ClusterLayout("a", 4, 5, 0), null);

  @Test
  void confinesKeysToOneGroup() {
    var keys = new KeySpace("a", 100, KEYS.layout(), new GroupId(2));

    assertThat(IntStream.range(0, 100).map(index -> HashSlots.computeSlot(keys.createKey(index))))
        .allMatch(slot -> KEYS.layout().getInitialOwner(slot).equals(new GroupId(2)));
    assertThat(IntStream.range(0, 100).mapToLong(keys::getKeyId)).doesNotHaveDuplicates();
  }

  @Test
  void followsZipfLaw() {
    double normalizer = IntStream.rangeClosed(1, 1_000).mapToDouble(r -> Math.pow(r, -0.8)).sum();
    for (int rank : new int[] {1, 2, 10}) {
      assertThat(measureShare(KeyDistribution.ZIPF, index -> index == rank - 1))
          .isCloseTo(Math.pow(rank, -0.8) / normalizer, withinPercentage(10));
    }
    assertThat(measureShare(KeyDistribution.ZIPF, index -> index == 999)).isPositive();
  }

  @Test
  void sendsHalfOfRequestsToHotKey() {
    assertThat(measureShare(KeyDistribution.HOT_KEY, index -> index == 0))
        .isCloseTo(0.5, withinPercentage(2));
  }

  @Test
  void weighsHotGroupTwentyTimes() {
    assertThat(measureShare(KeyDistribution.HOT_GROUP, index -> KEYS.getGroup(index) == 0))
        .isCloseTo(20.0 / 23, withinPercentage(2));
  }

  private static double measureShare(KeyDistribution distribution, IntPredicate isCounted) {
    KeySampler sampler = KeySampler.create(distribution, 0.8, KEYS);
    var random = new Random(1);
    return IntStream.generate(() -> sampler.drawKeyIndex(random))
            .limit(SAMPLE_COUNT)
            .filter(isCounted)
            .count()
        / (double) SAMPLE_COUNT;
  }
}
