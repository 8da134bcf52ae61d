package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.frontend.FrontendOptions;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.serving.ServingSettings;
import java.time.Duration;
import java.util.List;

/**
 * The load of one seed. Most seeds are light, so that heavy ones are affordable.
 *
 * @param burstInterval the mean time between two bursts of requests to one leader
 * @param maxPipelineLength the most operations that a client sends at once
 * @param maxOperationCount after this many operations, the load is light
 * @param initialFormat the format that the first leader activates; later ones follow during the run
 */
public record WorkloadPlan(
    long burstInterval,
    int clientCount,
    int maxPipelineLength,
    int maxOperationCount,
    int partitionCount,
    ValueSize valueSize,
    GroupFormat initialFormat,
    ServingSettings serving,
    boolean retriesTokens,
    boolean hasCollections,
    boolean hasScripts) {

  /** The largest values of a seed. Most of its values are still short. */
  public enum ValueSize {
    SHORT(100),
    /**
     * Enough to split a hash into rows, to stream a reply, and to exhaust a small memory budget.
     */
    STREAMED(5_000),
    CHUNKED(300_000);

    private final int maxBytes;

    ValueSize(int maxBytes) {
      this.maxBytes = maxBytes;
    }

    public int getMaxBytes() {
      return maxBytes;
    }
  }

  public static WorkloadPlan draw(SeededRandom random, boolean isHeavy) {
    ValueSize valueSize =
        isHeavy && random.drawChance(0.3)
            ? ValueSize.CHUNKED
            : random.nextBoolean() ? ValueSize.STREAMED : ValueSize.SHORT;
    boolean isUpgraded = random.drawChance(valueSize == ValueSize.CHUNKED ? 0.6 : 0.15);
    return new WorkloadPlan(
        random.drawLogUniform(25 * MILLISECOND, 300 * MILLISECOND) / (isHeavy ? 5 : 1),
        isHeavy ? random.nextInt(2, 7) : 2,
        isHeavy ? random.drawElement(List.of(4, 12, 40)) : 3,
        valueSize == ValueSize.CHUNKED ? 500 : 1_500,
        random.nextInt(1, ModelState.PARTITIONS.size() + 1),
        valueSize,
        isUpgraded
            ? new GroupFormat(
                random.nextInt(GroupFormat.EARLIEST_WRITTEN.number(), GroupFormat.LATEST.number()))
            : GroupFormat.LATEST,
        drawServingSettings(random, valueSize),
        true,
        false,
        false);
  }

  /**
   * Returns a plan for groups that lose entries. Another group may remember the token of a lost
   * write, so none is retried.
   */
  public WorkloadPlan withLostEntries() {
    return new WorkloadPlan(
        burstInterval,
        clientCount,
        maxPipelineLength,
        maxOperationCount,
        partitionCount,
        valueSize,
        GroupFormat.LATEST,
        serving,
        false,
        hasCollections,
        hasScripts);
  }

  /** Returns a plan in which most commands are on lists, sets and sorted sets. */
  public WorkloadPlan withCollections() {
    return new WorkloadPlan(
        burstInterval,
        clientCount,
        maxPipelineLength,
        maxOperationCount,
        partitionCount,
        valueSize,
        GroupFormat.LATEST,
        serving,
        retriesTokens,
        true,
        hasScripts);
  }

  /** Returns a plan in which half of the writes are scripts. */
  public WorkloadPlan withScripts() {
    return new WorkloadPlan(
        burstInterval,
        clientCount,
        maxPipelineLength,
        maxOperationCount,
        partitionCount,
        valueSize,
        initialFormat,
        serving,
        retriesTokens,
        hasCollections,
        true);
  }

  private static ServingSettings drawServingSettings(SeededRandom random, ValueSize valueSize) {
    boolean isMemoryScarce = random.drawChance(0.5);
    FrontendOptions frontend =
        new FrontendOptions(
            Duration.ofMillis(random.drawElement(List.of(50, 1_500, 1_500))),
            new ConnectionOptions(
                Duration.ofSeconds(10),
                Duration.ofMillis(isMemoryScarce && random.drawChance(0.3) ? 300 : 10_000),
                Integer.MAX_VALUE,
                isMemoryScarce ? random.nextLong(8L * valueSize.maxBytes) : 512 << 20),
            random.nextInt(3));
    TokenPolicy tokenPolicy =
        random.drawChance(0.25)
            ? new TokenPolicy(
                Duration.ofMillis(random.drawLogUniform(200, 3_000)),
                random.drawLogUniform(500, 100_000))
            : TokenPolicy.DEFAULT;
    return new ServingSettings(
        frontend,
        Duration.ofMillis(random.drawElement(List.of(20, 200, 1_000, 1_000))),
        random.drawChance(0.4)
            ? random.drawLogUniform(2_000, 10_000 + 2L * valueSize.maxBytes)
            : ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES,
        tokenPolicy,
        random.drawElement(List.of(0.0, 0.05, 0.5, 1.0)),
        random.drawElement(List.of(0.0, 0.01, 0.1)),
        random.nextBoolean() ? 4 << 20 : Math.max(256, valueSize.maxBytes / 4));
  }

  /** Returns whether tokens are forgotten, or refused, within a run. */
  boolean hasSmallTokenTable() {
    return !serving.tokenPolicy().equals(TokenPolicy.DEFAULT);
  }
}
