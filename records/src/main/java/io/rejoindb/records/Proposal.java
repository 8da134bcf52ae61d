package io.rejoindb.records;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log entry of the write executor, and the requests whose replies wait for it. */
final class Proposal implements ProposalCallback {
  private final Runnable onCommit;
  private final Runnable onFailure;
  private final List<Part> parts = new ArrayList<>();
  private volatile @Nullable LogIndex committedIndex;

  /** Whether the entry stages a chunk. Only the executor's thread uses it. */
  boolean hasChunk;

  private record Part(WriteJob.Listener listener, List<Request> requests) {}

  Proposal(Runnable onCommit, Runnable onFailure) {
    this.onCommit = onCommit;
    this.onFailure = onFailure;
  }

  void addRequests(WriteJob.Listener listener, List<Request> requests) {
    parts.add(new Part(listener, requests));
  }

  boolean hasRequests() {
    return !parts.isEmpty();
  }

  /** Returns the entry's index once it has committed. */
  @Nullable LogIndex getCommittedIndex() {
    return committedIndex;
  }

  @Override
  public void onCommitted(LogPosition position) {
    committedIndex = position.index();
    reportResult(WriteResult.COMMITTED);
    onCommit.run();
  }

  @Override
  public void onNotApplied() {
    onFailure.run();
    reportResult(WriteResult.NOT_LEADER);
  }

  @Override
  public void onOutcomeUnknown() {
    onFailure.run();
    reportResult(WriteResult.UNKNOWN);
  }

  private void reportResult(WriteResult result) {
    for (Part part : parts) {
      part.listener.onResult(part.requests, result);
    }
    parts.clear();
  }
}
