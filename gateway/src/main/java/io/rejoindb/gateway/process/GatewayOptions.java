package io.rejoindb.gateway.process;

import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.gateway.ordering.CommandOrder;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The command line of a gateway.
 *
 * @param listenAddress the client port; HTTP is two ports above it, as on a replica
 * @param addressFile replaces the configured address file
 * @param namespace null for the keys of the whole cluster
 * @param timeout how long a command is retried
 */
public record GatewayOptions(
    Address listenAddress,
    @Nullable Path addressFile,
    @Nullable Namespace namespace,
    CommandOrder order,
    Duration timeout,
    int threadCount) {}
