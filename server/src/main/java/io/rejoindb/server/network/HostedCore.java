package io.rejoindb.server.network;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Peer;

/**
 * A core that a process hosts.
 *
 * @param number addresses the core in frames; a process never reuses one
 */
record HostedCore(int number, GroupId group, Peer peer) {}
