package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import java.util.List;

/** Work for a {@link MergingWorker}. {@code onDone} runs on the core's executor. */
sealed interface Task {
  Runnable onDone();

  /** Entries to append or apply. */
  record Entries(List<LogEntry> entries, Runnable onDone) implements Task {}

  /** Any other operation, which keeps its position in the order. */
  record Action(StorageSupervisor.Operation operation, Runnable onDone) implements Task {}
}
