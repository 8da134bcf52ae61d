/** The temporary clusters of the benchmarks. */
package io.rejoindb.benchmarks.cluster;
