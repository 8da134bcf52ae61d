package io.rejoindb.testbed.report;

/**
 * What a local cluster consumed while it was measured.
 *
 * @param serverCores CPU seconds per second, summed over all replicas and witnesses
 * @param generatorCores the same for the load generator's process
 * @param meanMemoryMib anonymous resident memory, which excludes mapped files, per process
 */
public record ResourceUsage(
    double serverCores, double generatorCores, double meanMemoryMib, double maxMemoryMib) {

  double computeCpuMicrosPerOperation(PhaseSummary summary) {
    double operationsPerSecond = summary.writesPerSecond() + summary.readsPerSecond();
    return operationsPerSecond == 0
        ? Double.POSITIVE_INFINITY
        : serverCores * 1e6 / operationsPerSecond;
  }
}
