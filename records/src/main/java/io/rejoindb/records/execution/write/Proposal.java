package io.rejoindb.records.execution.write;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One log entry of the write executor, and what waits for it. */
final class Proposal {
  private final List<Part> parts = new ArrayList<>(2);
  private final List<Runnable> applyActions = new ArrayList<>(2);
  private final List<Consumer<LogIndex>> commitActions = new ArrayList<>(0);

  /** Whether the entry is proposed even if it changes no row. */
  boolean isRequired;

  /** Whether the entry has the effects of a fork. */
  boolean hasMerge;

  /** The memory that its changes take in the overlay. */
  long sizeBytes;

  @Nullable LogIndex committedIndex;

  private record Part(WriteQueue queue, List<Request> requests) {}

  /** Withholds the reply of {@code request} until the entry commits. */
  void addRequest(WriteQueue queue, Request request) {
    if (parts.isEmpty() || !parts.getLast().queue.equals(queue)) {
      parts.add(new Part(queue, new ArrayList<>()));
    }
    parts.getLast().requests.add(request);
    isRequired |= queue.listener != null;
  }

  /** Runs {@code action} on the executor's loop once the entry is applied, or dropped as empty. */
  void addApplyAction(Runnable action) {
    applyActions.add(action);
  }

  /** Runs {@code action} on the executor's loop once the entry has committed. */
  void addCommitAction(Consumer<LogIndex> action) {
    isRequired = true;
    commitActions.add(action);
  }

  void runCommitActions(LogIndex index) {
    commitActions.forEach(action -> action.accept(index));
  }

  void runApplyActions() {
    applyActions.forEach(Runnable::run);
  }

  /** Hands the requests back. Once the entry is proposed, only the core's thread calls it. */
  void reportResult(WriteResult result) {
    parts.forEach(part -> part.queue.reportResult(part.requests, result));
    parts.clear();
  }
}
