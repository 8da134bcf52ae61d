package io.rejoindb.consensus.model;

/** A position that {@code witness} has reported. A majority of the data seats once held it. */
public record WitnessPosition(MemberName witness, HistoryId historyId, LogPosition position) {}
