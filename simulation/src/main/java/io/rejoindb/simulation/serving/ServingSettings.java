package io.rejoindb.simulation.serving;

import io.rejoindb.frontend.FrontendOptions;
import io.rejoindb.records.keyspace.TokenPolicy;
import java.time.Duration;

/**
 * What the request paths of a run have in common. Limits are drawn low, so that light load reaches
 * them.
 *
 * @param missProbability the chance that a read which must not block finds its row only on the disk
 * @param stallProbability the chance that a thread waits for milliseconds before its next task
 * @param socketBufferBytes how many bytes of replies a socket holds for a client that does not read
 */
public record ServingSettings(
    FrontendOptions frontend,
    Duration maxQueueDelay,
    long maxLoopWorkBytes,
    TokenPolicy tokenPolicy,
    double missProbability,
    double stallProbability,
    int socketBufferBytes) {}
