/**
 * Rules 1 and 3 as each process sees them: whether it is proven, what it reports, and when it
 * stops.
 *
 * <p>No local check can show that a volume was not rolled back. So every process starts as a new
 * generation that no membership names, and whatever it forgot was promised by a generation that it
 * cannot speak for. It counts again only after a quorum without it has committed its generation. To
 * the rest of the protocol a restart is therefore one permanent crash and one new member.
 */
package io.rejoindb.consensus.rejoin;
