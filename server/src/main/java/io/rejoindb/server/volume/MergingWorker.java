package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Runs tasks in order on one thread. Queued tasks with consecutive entries become one operation and
 * one hand-off to the core: for the log, that is group commit.
 */
final class MergingWorker implements AutoCloseable {
  /** Beyond this size a larger write is no faster per byte, and delays its first entries. */
  private static final int MAX_MERGED_BYTES = 1 << 20;

  /** Appends or applies entries. It may be repeated after a full disk. */
  interface EntrySink {
    void accept(List<LogEntry> entries) throws IOException;
  }

  private final StorageSupervisor supervisor;
  private final Executor callbackExecutor;
  private final EntrySink sink;
  private final Runnable reclaimSpace;
  private final BatchWorker<Task> worker;

  MergingWorker(
      String threadName,
      StorageSupervisor supervisor,
      Executor callbackExecutor,
      EntrySink sink,
      Runnable reclaimSpace) {
    this.callbackExecutor = callbackExecutor;
    this.supervisor = supervisor;
    this.sink = sink;
    this.reclaimSpace = reclaimSpace;
    this.worker = new BatchWorker<>(threadName, this::runTasks);
  }

  void submit(Task task) {
    worker.submit(task);
  }

  @Override
  public void close() {
    worker.close();
  }

  private void runTasks(List<Task> tasks) {
    int start = 0;
    while (start < tasks.size()) {
      int end = start + 1;
      StorageSupervisor.Operation operation;
      if (tasks.get(start) instanceof Task.Action action) {
        operation = action.operation();
      } else {
        List<LogEntry> merged = new ArrayList<>();
        end = mergeEntries(tasks, start, merged);
        operation = () -> sink.accept(merged);
      }
      List<Task> completed = List.copyOf(tasks.subList(start, end));
      supervisor.run(() -> supervisor.retryWhileDiskFull(operation, reclaimSpace));
      supervisor.deliver(callbackExecutor, () -> runCallbacks(completed));
      start = end;
    }
  }

  private void runCallbacks(List<Task> completed) {
    for (Task task : completed) {
      task.onDone().run();
    }
  }

  /** Adds the entries of the tasks from {@code start} on, and returns the first task left out. */
  private static int mergeEntries(List<Task> tasks, int start, List<LogEntry> merged) {
    long byteCount = 0;
    int end = start;
    while (end < tasks.size()
        && byteCount < MAX_MERGED_BYTES
        && tasks.get(end) instanceof Task.Entries(List<LogEntry> entries, Runnable _)
        && isContinuedBy(merged, entries)) {
      for (LogEntry entry : entries) {
        merged.add(entry);
        byteCount += entry.estimateByteCount();
      }
      end++;
    }
    return end;
  }

  private static boolean isContinuedBy(List<LogEntry> merged, List<LogEntry> next) {
    return merged.isEmpty()
        || next.isEmpty()
        || next.getFirst().index().equals(merged.getLast().index().next());
  }
}
