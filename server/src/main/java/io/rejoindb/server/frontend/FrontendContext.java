package io.rejoindb.server.frontend;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.records.memory.MemoryBudget;
import io.rejoindb.records.serving.RequestService;
import io.rejoindb.server.gossip.Topology;

/** What all connections of a process share. Every part is thread-safe. */
record FrontendContext(
    FrontendOptions options,
    ClusterId clusterId,
    Authenticator authenticator,
    Topology topology,
    LocalReplica replica,
    RequestService requests,
    TopologyReplies topologyReplies,
    MemoryBudget memoryBudget,
    RequestCountLimit requestCountLimit,
    Diagnostics diagnostics,
    ConnectionLoops loops,
    RequestMirror mirror,
    HandoverState handover) {}
