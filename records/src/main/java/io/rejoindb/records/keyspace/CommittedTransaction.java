package io.rejoindb.records.keyspace;

import java.util.List;

/**
 * The result of one request, or the expiry of one key.
 *
 * @param timeMillis the logged clock of its entry
 * @param changes in order and not empty; a flush is the first, and a write is the last of its key
 */
public record CommittedTransaction(long timeMillis, List<KeyChange> changes) {}
