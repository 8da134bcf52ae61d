package io.rejoindb.consensus.model;

/** What {@code init} creates a group from: a history id and the generations that it found empty. */
public record BootstrapPlan(HistoryId historyId, Membership membership) {}
