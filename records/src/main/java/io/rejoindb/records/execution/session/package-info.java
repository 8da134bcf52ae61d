/** What the reads and the writes of one serving session share, and need from their host. */
package io.rejoindb.records.execution.session;
