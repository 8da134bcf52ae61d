package io.rejoindb.consensus.model;

/**
 * Proof that the group has committed entries which this log lacks and can never get. The group
 * stays stopped for as long as it has the history {@code historyId}.
 *
 * @param evidence who knows of which position, for the operator
 */
public record Divergence(HistoryId historyId, String evidence) {}
