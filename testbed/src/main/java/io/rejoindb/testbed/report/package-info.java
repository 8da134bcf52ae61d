/**
 * Latency and throughput statistics, and their presentation as text, JSON and SVG. Latency runs
 * from a request's intended send time to its final answer; a failed request is infinitely slow.
 */
package io.rejoindb.testbed.report;
