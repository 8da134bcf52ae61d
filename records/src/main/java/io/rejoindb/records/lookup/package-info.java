/** The rows of the indexes that are partitioned by value, and the state of their builds. */
package io.rejoindb.records.lookup;
