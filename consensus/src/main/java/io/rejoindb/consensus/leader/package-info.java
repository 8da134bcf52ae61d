/** The leader's role: it commits, serves, and hands over. */
package io.rejoindb.consensus.leader;
