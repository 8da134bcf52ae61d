/** Computes the replies of the change feed. A consumer's whole state is in its cursor. */
package io.rejoindb.records.feed;
