package io.rejoindb.consensus.status;

import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.Peer;
import org.jspecify.annotations.Nullable;

/**
 * One data member's health, as the reporting process sees it.
 *
 * @param degradedReason why the member is much slower than the others; null if it is not
 */
public record MemberHealth(Peer peer, Latencies latencies, @Nullable String degradedReason) {}
