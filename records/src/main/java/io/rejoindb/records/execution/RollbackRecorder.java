package io.rejoindb.records.execution;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.execution.session.CommittedState;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.RollbackProof;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the changes of one session's {@link RollbackProof}. Any thread may call it. */
public final class RollbackRecorder {
  private static final Logger LOG = LoggerFactory.getLogger(RollbackRecorder.class);

  private final CommittedState committed;

  /** The changes that precede the start of the writer. */
  private final List<Consumer<WriterHandle>> earlyChanges = new ArrayList<>();

  private @Nullable WriterHandle writer;

  RollbackRecorder(CommittedState committed) {
    this.committed = committed;
  }

  synchronized void start(WriterHandle handle) {
    writer = handle;
    earlyChanges.forEach(change -> change.accept(handle));
    earlyChanges.clear();
  }

  /**
   * Stores {@code error}, or with null accepts the loss. Before group format 7 nothing is stored.
   *
   * @param onCommitted runs on the writer's loop, unless the session ends first
   */
  public synchronized void setError(@Nullable String error, Runnable onCommitted) {
    WriterHandle handle = writer;
    if (handle == null) {
      earlyChanges.add(started -> addTask(started, error, onCommitted));
    } else {
      handle.execute(() -> addTask(handle, error, onCommitted));
    }
  }

  private void addTask(WriterHandle handle, @Nullable String error, Runnable onCommitted) {
    handle
        .openQueue()
        .addTask(keyspace -> {
          boolean isStored = keyspace.getFormat().isAtLeast(GroupFormat.V7);
          if (isStored) {
            RollbackProof.writeError(keyspace, committed.getHistory().id(), error);
          }
          handle.addCommitAction(_ -> {
            if (isStored) {
              publishError(error);
            }
            onCommitted.run();
          });
        });
  }

  private void publishError(@Nullable String error) {
    if (!Objects.equals(error, committed.findRollbackError())) {
      LOG.error("{}", error != null ? error : "the administrator has accepted the rollback");
      committed.setRollbackError(error);
    }
  }
}
