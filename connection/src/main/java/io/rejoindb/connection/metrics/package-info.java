/** Counts the events and latencies of connections. */
package io.rejoindb.connection.metrics;
