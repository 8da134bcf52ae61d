package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/**
 * All that a witness knows of the log: one position, with its membership and commit index.
 *
 * @param lineage the last recovery up to {@code position}; null before group format 6
 */
public record WitnessRecord(
    LogPosition position,
    MembershipEntry membership,
    LogIndex commitIndex,
    @Nullable MembershipEntry committedMembership,
    @Nullable Lineage lineage) {}
