/** The stream of committed entries, for slot moves and the change feed. */
package io.rejoindb.consensus.stream;
