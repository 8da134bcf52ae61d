package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;

/** One index in the log of one history. */
public record Slot(HistoryId history, LogIndex index) {}
