/**
 * Everything between a parsed command and the consensus log. {@link
 * io.rejoindb.records.RecordService} is the entry point.
 */
package io.rejoindb.records;
