package io.rejoindb.consensus.message;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Term;
import org.jspecify.annotations.Nullable;

/** A message with its sender's history, generation and term at the time of sending. */
public record Envelope(
    @Nullable HistoryId historyId, GenerationId generation, Term term, Message message) {}
