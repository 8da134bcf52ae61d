/** Raft's elections with pre-vote, among proven voters only. */
package io.rejoindb.consensus.election;
