/** The confirmation of reads, and their execution on workers. */
package io.rejoindb.records.execution.read;
