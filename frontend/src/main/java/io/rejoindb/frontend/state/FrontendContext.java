package io.rejoindb.frontend.state;

import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.frontend.cluster.TopologyReplies;
import io.rejoindb.frontend.diagnostics.Diagnostics;
import io.rejoindb.frontend.pipeline.ResendDetector;
import io.rejoindb.frontend.relay.RelayEngines;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.topology.Topology;
import java.time.Duration;

/**
 * What all connections of a replica share. Every part is thread-safe.
 *
 * @param holdTimeout how long requests wait for a leader before they get {@code NOTAPPLIED}
 */
public record FrontendContext(
    Duration holdTimeout,
    ConnectionContext connections,
    ClusterId clusterId,
    Topology topology,
    LocalReplica replica,
    RequestService requests,
    TopologyReplies topologyReplies,
    Diagnostics diagnostics,
    HandoverState handover,
    MessageHub messageHub,
    RelayEngines relayEngines,
    ResendDetector resends) {}
