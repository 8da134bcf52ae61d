package io.rejoindb.records.execution.read;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.feed.BatchBuilder;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.feed.StreamStarts;
import io.rejoindb.records.keyspace.MemoryShortageException;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.ChangeBatchCodec;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.store.state.RowView;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One execution of {@code RJ.CHANGES}. Its steps run one after another, on the feed's workers. */
public final class FeedRead {
  /**
   * A blocking request collects changes this long, so a busy group answers it 200 times a second.
   */
  private static final long BATCHING_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** After this wait, a request checks that its connection is still open. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final SessionContext context;
  private final TaskLoop loop;
  private final Request request;
  private final FeedRequest arguments;
  private final ReplyResources memory;
  private final Consumer<Request.Outcome> onFinished;
  private final long startNanos;

  private LogIndex commitIndex = LogIndex.ZERO;
  private boolean isBatchingOver;

  /** {@code onFinished} runs on {@code loop}. */
  public FeedRead(
      SessionContext context,
      TaskLoop loop,
      Request request,
      Consumer<Request.Outcome> onFinished) {
    this.context = context;
    this.loop = loop;
    this.request = request;
    this.onFinished = onFinished;
    arguments = requireNonNull(request.findFeedRequest());
    memory = request.getReplyMemory().getResources();
    startNanos = loop.getNanos();
  }

  /** A stream needs the barrier too: a deposed leader would report it as current. */
  public void start(ReadBarrier barrier) {
    memory.reset();
    barrier.addListener(isPassed -> {
      if (!isPassed) {
        finish(Request.Outcome.NOT_LEADER);
      } else if (arguments.cursor() instanceof FeedCursor.Stream cursor) {
        readSnapshot(LogIndex.ZERO, snapshot -> resumeStream(cursor, snapshot));
      } else if (arguments.cursor() instanceof FeedCursor.Handoff handoff) {
        readSnapshot(LogIndex.ZERO, snapshot -> resolveHandoff(handoff, snapshot));
      } else {
        readSnapshot(
            LogIndex.ZERO,
            snapshot ->
                startStream(
                    snapshot,
                    snapshot.getAppliedIndex(),
                    snapshot.getValue(RowKeys.STAGED_VALUES)));
      }
    });
  }

  private void resumeStream(FeedCursor.Stream cursor, RowView snapshot) {
    Timeline timeline = Timeline.readSince(snapshot, cursor.mark());
    if (timeline.isTooOld(cursor.mark())) {
      throw new CommandException(
          "CURSOREXPIRED the cursor is from over %d leaders of group %s ago"
              .formatted(Timeline.MAX_EARLIER_WRITER_COUNT, arguments.group()));
    }
    if (!timeline.contains(cursor.mark())) {
      throw createOtherHistoryError();
    }
    BatchBuilder batch = new BatchBuilder(cursor, arguments.copySlot(), memory);
    batch.setCheckpoint(snapshot);
    queryEntries(batch);
  }

  private void resolveHandoff(FeedCursor.Handoff handoff, RowView snapshot) {
    ChangeBatch batch =
        StreamStarts.resolveHandoff(handoff, context.session().history().id(), snapshot);
    if (batch.state() == ChangeBatch.State.PENDING && getRemainingNanos() > 0) {
      loop.scheduleTask(
          BATCHING_NANOS, () -> readSnapshot(LogIndex.ZERO, next -> resolveHandoff(handoff, next)));
    } else {
      sendBatch(batch);
    }
  }

  /**
   * Waits for the end of the staging that was under way at {@code firstIndex}, since its start is
   * unknown, and for the entry with which a first leader raises an earlier format.
   */
  private void startStream(
      RowView snapshot, LogIndex firstIndex, byte @Nullable [] firstStagedRow) {
    if (!GroupState.read(snapshot).format().isAtLeast(GroupFormat.EARLIEST_WRITTEN)
        || (firstStagedRow != null
            && Arrays.equals(firstStagedRow, snapshot.getValue(RowKeys.STAGED_VALUES)))) {
      readSnapshot(
          snapshot.getAppliedIndex().next(), next -> startStream(next, firstIndex, firstStagedRow));
    } else {
      sendBatch(StreamStarts.startAtSnapshot(arguments, context.session(), snapshot, firstIndex));
    }
  }

  private void queryEntries(BatchBuilder batch) {
    long waitNanos =
        !batch.hasReadEntries() && !batch.isCopying()
            ? Math.clamp(getRemainingNanos(), 0, MAX_WAIT_NANOS)
            : 0;
    context
        .port()
        .queryEntries(
            context.session(),
            batch.createQuery(waitNanos),
            result -> runStep(reserveResult(batch, result)));
  }

  /** Returns the next step. Entries wait for a worker only within the reply's reservation. */
  private Runnable reserveResult(BatchBuilder batch, EntryQueryResult result) {
    try {
      if (result instanceof EntryQueryResult.Entries entries) {
        memory.reserveBytes(
            entries.entries().stream().mapToLong(LogEntry::estimateByteCount).sum());
      }
      return () -> handleResult(batch, result);
    } catch (MemoryShortageException shortage) {
      return () -> {
        throw shortage;
      };
    }
  }

  private void handleResult(BatchBuilder batch, EntryQueryResult result) {
    switch (result) {
      case EntryQueryResult.Entries entries -> {
        commitIndex = entries.commitIndex();
        batch.addEntries(entries.entries());
        continueBatch(batch);
      }
      case EntryQueryResult.Failure.UNAVAILABLE -> finish(Request.Outcome.NOT_LEADER);
      case EntryQueryResult.Failure.COMPACTED ->
          throw new CommandException(
              "CURSOREXPIRED no reachable member of group %s still has the changes after the cursor"
                  .formatted(arguments.group()));
      case EntryQueryResult.Failure.OTHER_HISTORY -> throw createOtherHistoryError();
    }
  }

  private CommandException createOtherHistoryError() {
    return new CommandException(
        "CURSORINVALID the cursor is from another cluster, or from before a forced recovery, restore or rollback of group "
            + arguments.group());
  }

  private void continueBatch(BatchBuilder batch) {
    long batchingNanos =
        Math.min(BATCHING_NANOS, arguments.blockNanos()) - (loop.getNanos() - startNanos);
    if (batch.isFull()) {
      finishBatch(batch);
    } else if (batch.needsEntries(commitIndex)) {
      queryEntries(batch);
    } else if (batch.isCopying()) {
      readSnapshot(
          commitIndex,
          snapshot -> {
            batch.readPage(snapshot);
            continueBatch(batch);
          });
    } else if (!batch.hasReadEntries() && getRemainingNanos() > 0) {
      queryEntries(batch);
    } else if (batchingNanos > 0 && !isBatchingOver) {
      isBatchingOver = true;
      loop.scheduleTask(batchingNanos, () -> queryEntries(batch));
    } else {
      finishBatch(batch);
    }
  }

  private long getRemainingNanos() {
    return request.isAbandoned() ? 0 : arguments.blockNanos() - (loop.getNanos() - startNanos);
  }

  /**
   * Runs {@code step} on a snapshot that has applied {@code minIndex}, within the session. The
   * router admits a request once the confirmation of the slots is proposed, and resubmits it if the
   * snapshot still has the unconfirmed ones.
   */
  private void readSnapshot(LogIndex minIndex, Consumer<RowView> step) {
    Runnable read =
        () -> {
          try (RowView snapshot = context.store().tryOpenSnapshot()) {
            if (snapshot == null
                || context.applySignal().isClosed()
                || OwnershipRows.readOwnership(snapshot, List.of()).needsConfirmation()) {
              finish(Request.Outcome.NOT_LEADER);
            } else {
              step.accept(snapshot);
            }
          }
        };
    context.applySignal().subscribe(minIndex, () -> runStep(read));
  }

  private void runStep(Runnable step) {
    Runnable guardedStep =
        () -> {
          try {
            step.run();
          } catch (CommandException error) {
            request.refuseExecution(error.toReply());
            finish(Request.Outcome.REPLIED);
          } catch (MemoryShortageException shortage) {
            request.defer(shortage);
            finish(Request.Outcome.REPLIED);
          } catch (RuntimeException | Error failure) {
            finish(Request.Outcome.NOT_LEADER);
            context.failureHandler().accept(failure);
          }
        };
    context.workers().executeTask(Workers.Pool.CHANGE_FEED, guardedStep);
  }

  private void finishBatch(BatchBuilder builder) {
    ChangeBatch batch = builder.buildBatch(commitIndex);
    sendBatch(
        arguments.reportsProgress()
            ? batch.withProgress(
                new ChangeBatch.Progress(builder.getLastIndex().value(), commitIndex.value()))
            : batch);
  }

  private void sendBatch(ChangeBatch batch) {
    request.setComputedReply(ChangeBatchCodec.encodeBatch(batch));
    finish(Request.Outcome.REPLIED);
  }

  private void finish(Request.Outcome outcome) {
    loop.execute(() -> onFinished.accept(outcome));
  }
}
