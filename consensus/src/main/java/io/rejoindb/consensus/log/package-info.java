/** The core's view of the log: positions, memberships and the entries in flight. */
package io.rejoindb.consensus.log;
