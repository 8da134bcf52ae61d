package io.rejoindb.resp.feed;

import java.util.List;

/**
 * The result of one request, the expiry of one key, or a page of existing records.
 *
 * @param index that of its entry in the group's log. An entry can hold many transactions.
 * @param timeMillis the logged clock of that entry
 * @param isCopy whether it lists existing records, as they were after that entry
 * @param changes in order and not empty; a flush is the first, and a write is the last of its key
 */
public record CommittedTransaction(
    long index, long timeMillis, boolean isCopy, List<Change> changes) {
  public CommittedTransaction withChanges(List<Change> newChanges) {
    return new CommittedTransaction(index, timeMillis, isCopy, newChanges);
  }
}
