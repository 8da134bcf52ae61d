/**
 * The write executor, which runs the requests of all connections in turn and builds log entries.
 */
package io.rejoindb.records.execution.write;
