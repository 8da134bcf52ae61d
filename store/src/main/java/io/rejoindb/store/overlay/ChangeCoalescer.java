package io.rejoindb.store.overlay;

import io.rejoindb.store.RowFamily;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.RowChange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects the content of a log entry from the changes of its transactions.
 *
 * <p>The store gets only the last change to each row, and none that precedes a deletion of its
 * family: RocksDB's time and memory grow with the product of overlapping range deletions. A change
 * that another transaction replaces stays as an annotation, so each transaction keeps its result.
 * Rank nodes are no part of a result, so the transactions of an entry share the cost of a path.
 */
final class ChangeCoalescer {
  private ChangeCoalescer() {}

  static List<RowChange> coalesceChanges(List<PendingRow> rows) {
    List<RowChange> selected = new ArrayList<>(rows.size());
    Map<Byte, Long> deletingTransactionsByFamily = new HashMap<>();
    int recordChangeCount = 0;
    boolean hasMessages = false;
    for (int index = rows.size() - 1; index >= 0; index--) {
      PendingRow row = rows.get(index);
      RowChange change = row.change;
      byte family = change.key().bytes()[0];
      hasMessages |= EntryAnnotation.isMessage(change);
      boolean isRecord = family == RowFamily.RECORD.getPrefix();
      Long deletingTransaction = deletingTransactionsByFamily.get(family);
      boolean isIntermediate =
          (deletingTransaction != null && deletingTransaction == row.transactionNumber)
              || row.isIntermediate();
      boolean isSuperseded = deletingTransaction != null || row.isReplaced();
      if (!isIntermediate && !(isSuperseded && family == RowFamily.RANK_NODE.getPrefix())) {
        selected.add(isSuperseded ? EntryAnnotation.wrapSuperseded(change) : change);
        recordChangeCount += isRecord ? 1 : 0;
      }
      if (change.isFamilyDeletion()) {
        deletingTransactionsByFamily.put(family, row.transactionNumber);
      }
      if (index == 0 || rows.get(index - 1).transactionNumber != row.transactionNumber) {
        if (recordChangeCount > 1) {
          selected.add(
              new EntryAnnotation(EntryAnnotation.Kind.TRANSACTION, recordChangeCount).toChange());
        }
        recordChangeCount = 0;
      }
    }
    Collections.reverse(selected);
    if (hasMessages) {
      // The sort is stable.
      selected.sort(Comparator.comparing(change -> !EntryAnnotation.isMessage(change)));
    }
    return selected;
  }
}
