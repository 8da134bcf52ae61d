package io.rejoindb.testbed.load;

import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link CheckedLoad} sends.
 *
 * @param keySpace the prefix of all keys, or null for the workload's default
 * @param keysPerGroup the number of keys or partitions, divided by the number of groups
 * @param onlyGroup the group that owns all keys, or null to spread them over all groups
 * @param preload whether to write every key once before the traffic starts
 * @param readsAllKeys whether the read-back includes keys that this run has not written
 * @param maxReadBackCount beyond this many keys, the read-back is an evenly spaced sample
 * @param warmUp how long the traffic runs, recorded and checked, before it is measured
 * @param startTime when the measurement starts; if not null, it replaces {@code warmUp}
 * @param seriesInterval the resolution of the time series
 * @param keepsTimelines whether to keep the times of stalls and slow requests, which a merge needs
 */
public record LoadOptions(
    WorkloadKind workload,
    Pacing pacing,
    @Nullable String keySpace,
    int keysPerGroup,
    @Nullable GroupId onlyGroup,
    KeyDistribution distribution,
    double zipfExponent,
    ValueSizes valueSizes,
    boolean preload,
    boolean readsAllKeys,
    int maxReadBackCount,
    Duration warmUp,
    @Nullable Instant startTime,
    Duration seriesInterval,
    boolean keepsTimelines) {

  public static final int DEFAULT_KEYS_PER_GROUP = 1_000;
  public static final double DEFAULT_ZIPF_EXPONENT = 0.8;

  private static final int MAX_KEY_COUNT = 1_000_000_000;
  private static final Pattern KEY_SPACE = Pattern.compile("[A-Za-z0-9_.-]{1,64}");

  /** The kinds of traffic. */
  public enum WorkloadKind {
    /**
     * Transactions and pages on order and shipment partitions. The default key space is a new one,
     * because the checker requires partitions to start empty.
     */
    ORDERS,
    /** {@code SET} and {@code GET}. Runs share the default key space, and so preloaded data. */
    KEY_VALUE;

    /** Returns the name on the command line. */
    @Override
    public String toString() {
      return this == ORDERS ? "orders" : "key-value";
    }
  }

  public LoadOptions {
    if (keySpace != null && !KEY_SPACE.matcher(keySpace).matches()) {
      throw new IllegalArgumentException(
          "the key space must match %s, but is \"%s\"".formatted(KEY_SPACE, keySpace));
    }
    if (keysPerGroup < 1) {
      throw new IllegalArgumentException("keys per group must be positive, but is " + keysPerGroup);
    }
    if (maxReadBackCount < 1) {
      throw new IllegalArgumentException(
          "the number of keys to read back must be positive, but is " + maxReadBackCount);
    }
    if (!(zipfExponent > 0 && zipfExponent < 1)) {
      throw new IllegalArgumentException(
          "the Zipf exponent must be above 0 and below 1, but is " + zipfExponent);
    }
    if (!seriesInterval.isPositive()) {
      throw new IllegalArgumentException("seriesInterval must be positive: " + seriesInterval);
    }
  }

  /** Returns the total number of keys, or throws {@link IllegalArgumentException} if too large. */
  public int computeKeyCount(int groupCount) {
    if (onlyGroup != null && onlyGroup.value() >= groupCount) {
      throw new IllegalArgumentException(
          "the group must be below %d, but is %s".formatted(groupCount, onlyGroup));
    }
    long keyCount = (long) keysPerGroup * groupCount;
    if (keyCount > MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "the number of keys must be at most %d, but is %d".formatted(MAX_KEY_COUNT, keyCount));
    }
    return onlyGroup == null ? (int) keyCount : keysPerGroup;
  }

  /** Returns how long the warm-up lasts from now. */
  Duration computeWarmUp() {
    return startTime == null ? warmUp : Duration.between(Instant.now(), startTime);
  }

  /** Returns a builder for the order workload at one group's rate, with Zipf-distributed keys. */
  public static Builder builder() {
    return new Builder();
  }

  /** See {@link LoadOptions} for the meaning of each option. */
  public static final class Builder {
    private WorkloadKind workload = WorkloadKind.ORDERS;
    private Pacing pacing = Pacing.OpenLoop.createPeakLoad(1);
    private @Nullable String keySpace;
    private int keysPerGroup = DEFAULT_KEYS_PER_GROUP;
    private KeyDistribution distribution = KeyDistribution.ZIPF;
    private double zipfExponent = DEFAULT_ZIPF_EXPONENT;
    private ValueSizes valueSizes = ValueSizes.MIXED;
    private @Nullable GroupId onlyGroup;
    private @Nullable Instant startTime;
    private boolean preload;
    private boolean keepsTimelines;
    private boolean readsAllKeys;
    private int maxReadBackCount = Integer.MAX_VALUE;
    private Duration warmUp = Duration.ZERO;
    private Duration seriesInterval = Duration.ofSeconds(1);

    private Builder() {}

    public Builder workload(WorkloadKind workload) {
      this.workload = workload;
      return this;
    }

    public Builder pacing(Pacing pacing) {
      this.pacing = pacing;
      return this;
    }

    /** Selects an open loop with these total rates. */
    public Builder rates(double writesPerSecond, double readsPerSecond) {
      return pacing(new Pacing.OpenLoop(writesPerSecond, readsPerSecond));
    }

    public Builder keySpace(@Nullable String keySpace) {
      this.keySpace = keySpace;
      return this;
    }

    public Builder keysPerGroup(int keysPerGroup) {
      this.keysPerGroup = keysPerGroup;
      return this;
    }

    public Builder onlyGroup(@Nullable GroupId onlyGroup) {
      this.onlyGroup = onlyGroup;
      return this;
    }

    public Builder startTime(@Nullable Instant startTime) {
      this.startTime = startTime;
      return this;
    }

    public Builder distribution(KeyDistribution distribution) {
      this.distribution = distribution;
      return this;
    }

    public Builder zipfExponent(double zipfExponent) {
      this.zipfExponent = zipfExponent;
      return this;
    }

    public Builder valueSizes(ValueSizes valueSizes) {
      this.valueSizes = valueSizes;
      return this;
    }

    public Builder preload(boolean preload) {
      this.preload = preload;
      return this;
    }

    public Builder readsAllKeys(boolean readsAllKeys) {
      this.readsAllKeys = readsAllKeys;
      return this;
    }

    public Builder maxReadBackCount(int maxReadBackCount) {
      this.maxReadBackCount = maxReadBackCount;
      return this;
    }

    public Builder warmUp(Duration warmUp) {
      this.warmUp = warmUp;
      return this;
    }

    public Builder seriesInterval(Duration seriesInterval) {
      this.seriesInterval = seriesInterval;
      return this;
    }

    public Builder keepsTimelines(boolean keepsTimelines) {
      this.keepsTimelines = keepsTimelines;
      return this;
    }

    public LoadOptions build() {
      return new LoadOptions(
          workload,
          pacing,
          keySpace,
          keysPerGroup,
          onlyGroup,
          distribution,
          zipfExponent,
          valueSizes,
          preload,
          readsAllKeys,
          maxReadBackCount,
          warmUp,
          startTime,
          seriesInterval,
          keepsTimelines);
    }
  }
}
