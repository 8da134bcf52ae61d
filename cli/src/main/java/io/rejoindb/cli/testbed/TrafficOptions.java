package io.rejoindb.cli.testbed;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.config.Quantities;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.bench.Scenario;
import io.rejoindb.testbed.load.KeyDistribution;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.load.LoadOptions.WorkloadKind;
import io.rejoindb.testbed.load.Pacing;
import io.rejoindb.testbed.load.ValueSizes;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code bench} that say what is sent, and how fast. */
final class TrafficOptions {
  private static final double DEFAULT_READ_SHARE = 0.8;

  @Option(
      names = "--workload",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  WorkloadKind workload = WorkloadKind.ORDERS;

  @Option(
      names = "--writes-per-second",
      paramLabel = "N",
      description = "Total for all groups (default: the scenario's; mostly 150 per group).")
  @Nullable Double writesPerSecond;

  @Option(
      names = "--reads-per-second",
      paramLabel = "N",
      description = "Total for all groups (default: the scenario's; mostly 625 per group).")
  @Nullable Double readsPerSecond;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Run a closed loop with N outstanding requests, to measure top throughput.")
  @Nullable Integer concurrency;

  @Option(
      names = "--read-share",
      paramLabel = "FRACTION",
      description = "The fraction of reads in a closed loop (default: 0.8).")
  @Nullable Double readShare;

  @Option(
      names = "--distribution",
      paramLabel = "NAME",
      description = "${COMPLETION-CANDIDATES} (default: zipf; hot-group for overload).")
  @Nullable KeyDistribution distribution;

  @Option(
      names = "--zipf-exponent",
      paramLabel = "S",
      description = "Above 0 and below 1 (default: ${DEFAULT-VALUE}).")
  double zipfExponent = LoadOptions.DEFAULT_ZIPF_EXPONENT;

  @Option(
      names = "--keys-per-group",
      paramLabel = "N",
      description = "Keys, or order and shipment partitions (default: ${DEFAULT-VALUE}).")
  int keysPerGroup = LoadOptions.DEFAULT_KEYS_PER_GROUP;

  @Option(names = "--only-group", paramLabel = "ID", description = "Use only this group's keys.")
  @Nullable GroupId onlyGroup;

  @Option(
      names = "--key-space",
      paramLabel = "NAME",
      description = "The prefix of all keys (default: a new one for orders, 'bench' otherwise).")
  @Nullable String keySpace;

  @Option(
      names = "--value-size",
      paramLabel = "SIZE",
      description = "Such as 100B or 1KiB (default: mixed, from 100B to 16KiB).")
  @Nullable String valueSize;

  @Option(names = "--preload", description = "Write every key once before the traffic starts.")
  boolean preload;

  @Option(
      names = "--read-all-keys",
      description = "Read back every key at the end, also those that only other runs wrote.")
  boolean readsAllKeys;

  @Option(
      names = "--max-read-back-keys",
      paramLabel = "N",
      description = "Read back only a sample of this size (default: all keys).")
  int maxReadBackCount = Integer.MAX_VALUE;

  /** Returns the options; invalid ones cause an {@link IllegalArgumentException}. */
  LoadOptions.Builder createBuilder(Scenario scenario, int groupCount) {
    return LoadOptions.builder()
        .workload(workload)
        .pacing(createPacing(scenario.getDefaultPacing(groupCount)))
        .distribution(requireNonNullElse(distribution, scenario.getDefaultDistribution()))
        .zipfExponent(zipfExponent)
        .keysPerGroup(keysPerGroup)
        .onlyGroup(onlyGroup)
        .keySpace(keySpace)
        .valueSizes(
            valueSize == null
                ? ValueSizes.MIXED
                : new ValueSizes.Fixed(Quantities.parseByteCount(valueSize)))
        .preload(preload)
        .readsAllKeys(readsAllKeys)
        .maxReadBackCount(maxReadBackCount);
  }

  private Pacing createPacing(Pacing.OpenLoop defaults) {
    if (concurrency == null) {
      if (readShare != null) {
        throw new IllegalArgumentException("--read-share needs --concurrency");
      }
      return new Pacing.OpenLoop(
          requireNonNullElse(writesPerSecond, defaults.writesPerSecond()),
          requireNonNullElse(readsPerSecond, defaults.readsPerSecond()));
    }
    if (writesPerSecond != null || readsPerSecond != null) {
      throw new IllegalArgumentException("--concurrency cannot be combined with a rate");
    }
    return new Pacing.ClosedLoop(concurrency, requireNonNullElse(readShare, DEFAULT_READ_SHARE));
  }
}
