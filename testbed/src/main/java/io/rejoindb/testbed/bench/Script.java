package io.rejoindb.testbed.bench;

import java.io.IOException;

/** The steps of one run of a {@link Scenario}. */
interface Script {
  /** Runs before the measured load starts. */
  default void prepare(BenchCluster cluster, BulkLoader bulkLoader, BenchPlan plan)
      throws IOException, InterruptedException {}

  /** Runs under the measured load, and leaves every member running. */
  void execute(ScenarioRun run) throws IOException, InterruptedException;
}
