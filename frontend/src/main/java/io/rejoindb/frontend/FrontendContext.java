package io.rejoindb.frontend;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.topology.Topology;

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
