package io.rejoindb.records.keyspace;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The rows of partitioned indexes that the current request needs, or no longer needs. Other groups
 * store them, and the request may commit only after its required rows have.
 */
public final class RemoteRowChanges {
  /** The most that {@link #estimateHeapBytes} of one request's required rows may total. */
  public static final int MAX_REQUIRED_BYTES = 4 << 20;

  private static final int ROW_OVERHEAD_BYTES = 256;

  private final Consumer<Runnable> undoLog;
  private List<RowKey> requiredRows = new ArrayList<>();
  private List<RowKey> obsoleteRows = new ArrayList<>();
  private long requiredBytes;
  private long obsoleteBytes;
  private boolean hasRowsOfLaterStep;
  private boolean refusesRowsOfLaterStep;
  private boolean isLoading;

  RemoteRowChanges(Consumer<Runnable> undoLog) {
    this.undoLog = undoLog;
  }

  /** Returns roughly the memory that a leader needs to track {@code row}. */
  public static int estimateHeapBytes(RowKey row) {
    return ROW_OVERHEAD_BYTES + row.bytes().length;
  }

  public void addRequiredRow(RowKey row) {
    if (requiredBytes + estimateHeapBytes(row) > MAX_REQUIRED_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR the request adds more than %d values to partitioned indexes; split it"
              .formatted(requiredRows.size()));
    }
    requiredRows.add(row);
    requiredBytes += estimateHeapBytes(row);
    undoLog.accept(() -> requiredBytes -= estimateHeapBytes(requiredRows.removeLast()));
  }

  /** Ignores {@code row} if there are too many, which leaves it to the periodic sweep. */
  public void addObsoleteRow(RowKey row) {
    if (obsoleteBytes < MAX_REQUIRED_BYTES) {
      obsoleteRows.add(row);
      obsoleteBytes += estimateHeapBytes(row);
      undoLog.accept(() -> obsoleteBytes -= estimateHeapBytes(obsoleteRows.removeLast()));
    }
  }

  /**
   * Follows each command of a batch but the first.
   *
   * @param earlierRowCount the number of required rows before that command
   * @throws CommandException if the batch must end before it
   */
  public void checkLaterStep(int earlierRowCount) {
    if (requiredRows.size() > earlierRowCount) {
      if (refusesRowsOfLaterStep) {
        throw CommandException.ofRefusal("the command needs rows of a partitioned index");
      }
      hasRowsOfLaterStep = true;
    }
  }

  /** Returns whether a shorter batch would require fewer rows. */
  public boolean hasRowsOfLaterStep() {
    return hasRowsOfLaterStep;
  }

  /** Applies to the requests from now on; see {@link #checkLaterStep}. */
  public void setRefusesRowsOfLaterStep(boolean refusesRows) {
    refusesRowsOfLaterStep = refusesRows;
  }

  /** Runs {@code change}, which loads a record that may have existed before its indexes. */
  public void runAsLoad(Runnable change) {
    isLoading = true;
    try {
      change.run();
    } finally {
      isLoading = false;
    }
  }

  public boolean isLoading() {
    return isLoading;
  }

  /** The list changes with the request. */
  public List<RowKey> getRequiredRows() {
    return requiredRows;
  }

  public List<RowKey> getObsoleteRows() {
    return obsoleteRows;
  }

  public boolean isEmpty() {
    return requiredRows.isEmpty() && obsoleteRows.isEmpty();
  }

  void addChangesOf(RemoteRowChanges fork) {
    hasRowsOfLaterStep |= fork.hasRowsOfLaterStep;
    fork.requiredRows.forEach(this::addRequiredRow);
    fork.obsoleteRows.forEach(this::addObsoleteRow);
  }

  void beginRequest() {
    hasRowsOfLaterStep = false;
    if (!isEmpty()) {
      requiredRows = new ArrayList<>();
      obsoleteRows = new ArrayList<>();
      requiredBytes = 0;
      obsoleteBytes = 0;
    }
  }
}
