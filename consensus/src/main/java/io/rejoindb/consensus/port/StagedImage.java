package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogSummary;

/** A verified copy of a peer's state machine and one unbroken log, ready to be installed. */
public record StagedImage(HistoryId historyId, LogSummary log) implements FetchResult {}
