package io.rejoindb.consensus.model;

/** A position that a group is known to have committed, kept outside the group. */
public record Watermark(HistoryId historyId, int epoch, LogPosition position) {}
