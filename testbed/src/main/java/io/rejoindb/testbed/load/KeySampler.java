package io.rejoindb.testbed.load;

import static io.rejoindb.testbed.load.KeyDistribution.HOT_GROUP_WEIGHT;

import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws key indexes from a {@link KeyDistribution}. */
interface KeySampler {
  int drawKeyIndex(RandomGenerator random);

  static KeySampler create(KeyDistribution distribution, double zipfExponent, KeySpace keys) {
    int keyCount = keys.keyCount();
    return switch (distribution) {
      case UNIFORM -> random -> random.nextInt(keyCount);
      case ZIPF -> createZipf(keyCount, zipfExponent);
      case HOT_KEY -> random -> random.nextBoolean() ? 0 : random.nextInt(keyCount);
      case HOT_GROUP -> createHotGroup(keys, zipfExponent);
    };
  }

  /**
   * Inverts the integral of the continuous power law, in which rank r spans r - 0.5 to r + 0.5. The
   * share of rank 1 is then at most 10% above the discrete law's, and no table is needed.
   */
  private static KeySampler createZipf(int keyCount, double exponent) {
    double power = 1 - exponent;
    double lower = Math.pow(0.5, power);
    double upper = Math.pow(keyCount + 0.5, power);
    return random ->
        Math.clamp(
            (long) (Math.pow(random.nextDouble(lower, upper), 1 / power) - 0.5), 0, keyCount - 1);
  }

  private static KeySampler createHotGroup(KeySpace keys, double exponent) {
    int groupCount = keys.layout().initialGroupCount();
    int[] hotIndexes =
        IntStream.range(0, keys.keyCount()).filter(index -> keys.getGroup(index) == 0).toArray();
    int[] otherIndexes =
        IntStream.range(0, keys.keyCount()).filter(index -> keys.getGroup(index) != 0).toArray();
    if (hotIndexes.length == 0 || otherIndexes.length == 0) {
      return createZipf(keys.keyCount(), exponent);
    }
    KeySampler hotRanks = createZipf(hotIndexes.length, exponent);
    KeySampler otherRanks = createZipf(otherIndexes.length, exponent);
    return random ->
        random.nextInt(HOT_GROUP_WEIGHT + groupCount - 1) < HOT_GROUP_WEIGHT
            ? hotIndexes[hotRanks.drawKeyIndex(random)]
            : otherIndexes[otherRanks.drawKeyIndex(random)];
  }
}
