package io.rejoindb.consensus.status;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Role;

/**
 * A leader's view of one process.
 *
 * @param role the role of the seat that the process holds; {@code ABSENT} if it holds none
 * @param responsive whether it answers, can write to its volume and has not announced its shutdown
 */
public record FollowerStatus(
    Peer peer, Role role, LogIndex matchIndex, boolean responsive, boolean needsSnapshot) {}
