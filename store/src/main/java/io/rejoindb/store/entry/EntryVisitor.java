package io.rejoindb.store.entry;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import org.jspecify.annotations.Nullable;

/** Receives the content of a log entry in order, including the changes that later ones replace. */
public interface EntryVisitor {
  void visitAnnotation(EntryAnnotation annotation);

  /** Receives a row's new {@code value}, which is null if the row is deleted. */
  void visitRow(RowKey key, byte @Nullable [] value);

  void visitDeletedRange(RowRange range);
}
