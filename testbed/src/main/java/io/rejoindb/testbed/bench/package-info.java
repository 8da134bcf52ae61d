/** Benchmark runs: checked load, the events that happen to a cluster under it, and the result. */
package io.rejoindb.testbed.bench;
