package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Term;

/**
 * A verified copy of a peer's state machine and one unbroken log, ready to be installed.
 *
 * @param maxRecoveryTerm no entry of a later term that the state machine has applied was written by
 *     a recovery
 * @param conflictsWithStore whether the receiver's store or log has a committed entry that the
 *     image is known to lack
 */
public record StagedImage(
    HistoryId historyId, LogSummary log, Term maxRecoveryTerm, boolean conflictsWithStore)
    implements FetchResult {}
