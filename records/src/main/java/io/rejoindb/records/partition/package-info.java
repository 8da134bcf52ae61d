/**
 * The protocol by which leaders maintain the indexes that are partitioned by value; see
 * docs/indexes.md. It runs on the write executor, and has no thread, clock or socket of its own.
 */
package io.rejoindb.records.partition;
