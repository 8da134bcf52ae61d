package io.rejoindb.consensus.port;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Term;

/**
 * An unbroken period in which a leader accepts requests. Its proposals get consecutive log
 * positions apart from the leader's own entries, and if one is not applied then no later one is.
 *
 * @param number distinguishes the sessions of one core
 * @param startIndex the last entry before the session, which is committed. A host that computes
 *     effects from its state first waits until this entry is applied.
 */
public record ServingSession(long number, History history, Term term, LogIndex startIndex) {}
