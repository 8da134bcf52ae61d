package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotExpiryScan;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Drives one move at its source, from any committed step until the target has acquired the slots.
 */
final class Exporter implements CopyStream.Listener {
  /** The slots freeze once the target lags by less than a limit, which rises while it does not. */
  private static final long INITIAL_LAG_LIMIT_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final long MAX_LAG_LIMIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Below the server's hold timeout of 1.5 s, after which held requests get NOTAPPLIED. */
  private static final long MAX_FREEZE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1200);

  /** A lag of several such intervals raises the limit as much as that many batches do. */
  private static final long RAISE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A freeze ends after this multiple of the lag limit. */
  private static final int FREEZE_TIMEOUT_FACTOR = 4;

  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final MoveContext context;
  private final AtomicLong copiedBytes = new AtomicLong();

  /** The committed state. */
  private SlotMove move;

  /** The index of an entry that has {@link #move}. */
  private LogIndex moveIndex;

  private @Nullable CopyStream stream;

  /** Counts the calls of {@link #stop}, to invalidate earlier replies and timers. */
  private long attemptNumber;

  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  private long lagLimitNanos = INITIAL_LAG_LIMIT_NANOS;
  private boolean isFreezeRequested;

  /** The format that the target has shown to have, in its reply to an import request. */
  private @Nullable GroupFormat targetFormat;

  /** Whether no rollback of this group can undo the release any more. */
  private boolean isReleaseSynced;

  Exporter(MoveContext context, SlotMove move) {
    this.context = context;
    this.move = move;
    moveIndex = context.getCommittedIndex();
  }

  /** Passes the request that starts the target's side of {@code move} to {@code callback}. */
  static void createImportRequest(
      MoveContext context, SlotMove move, boolean isDryRun, Consumer<MoveRequest> callback) {
    SlotMove imported =
        new SlotMove(
            move.id(),
            move.slots(),
            context.group,
            move.sourceHistory(),
            move.epoch(),
            SlotMove.Step.IMPORTING,
            0);
    long windowMillis = context.writer.getKeyspace().getTokens().getPolicy().window().toMillis();
    GroupFormat minFormat = context.findMinTargetFormat();
    context.writer.readSnapshot(
        LogIndex.ZERO,
        _ ->
            new MoveRequest.Import(
                imported,
                context.port.estimateBytes(move.slots()),
                windowMillis,
                isDryRun,
                minFormat),
        callback);
  }

  /** Ends an undecided {@code move}. A target that misses the news learns it by a survey. */
  static void abortMove(MoveContext context, SlotMove move, String reason) {
    KeyspaceWriter keyspace = context.writer.getKeyspace();
    keyspace.setOwnership(keyspace.getOwnership().withAbort(move, reason), move.slots());
    context.runAfterCommit(
        () -> context.sendRequest(move.peer(), new MoveRequest.Discard(move.id(), null), _ -> {}));
  }

  /** Any thread may call it. */
  long getCopiedBytes() {
    return copiedBytes.get();
  }

  void start() {
    if (move.step() == SlotMove.Step.FROZEN) {
      scheduleThaw(move);
    }
    contactTarget();
  }

  void onCommitted(SlotMove committed) {
    if (committed.equals(move)) {
      return;
    }
    move = committed;
    moveIndex = context.getCommittedIndex();
    isFreezeRequested = false;
    switch (move.step()) {
      case FROZEN -> resumeStream();
      case RELEASED -> contactTarget();
      // After a thaw, the slots are served for longer than they were frozen.
      default -> retryAfter(2 * getFreezeTimeoutNanos());
    }
  }

  void stop() {
    attemptNumber++;

    if (stream != null) {
      stream.close();
      stream = null;
    }
  }

  @Override
  public void onCopied(long sizeBytes) {
    copiedBytes.addAndGet(sizeBytes);
    retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  }

  @Override
  public void onCaughtUp(long lagNanos) {
    if (move.step() != SlotMove.Step.EXPORTING || isFreezeRequested) {
      return;
    }
    if (lagNanos <= lagLimitNanos) {
      isFreezeRequested = true;
      SlotMove exporting = move;
      // Released slots are unavailable until the observers answer, so those must be running.
      context.writer.syncCommitPosition(() ->
          freezeSlots(
              context.writer.openQueue(),
              exporting,
              new SlotExpiryScan(context.writer.getKeyspace(), exporting.slots())));
    } else {
      raiseLagLimit(Math.clamp(1 + 0.05 * (double) lagNanos / RAISE_INTERVAL_NANOS, 1.05, 2));
    }
  }

  @Override
  public void onReady(MoveReply.Importing state) {
    SlotMove frozen = move;
    if (frozen.step() == SlotMove.Step.RELEASED) {
      contactTarget();
    } else if (frozen.step() == SlotMove.Step.FROZEN
        && state.readyFreezeNumber() == frozen.freezeNumber()) {

      context.updateMove(
          frozen, keyspace -> SlotTransfers.releaseSlots(keyspace, frozen, state.keyCount()));
    }
  }

  @Override
  public void onRejected(MoveReply reply) {
    SlotMove current = move;
    if (reply instanceof MoveReply.Refused(String reason) && current.isUndecided()) {
      context.updateMove(current, _ -> abortMove(context, current, reason));
    }
    retryAfter(retryDelayNanos);
    retryDelayNanos = Math.min(MAX_RETRY_DELAY_NANOS, retryDelayNanos + retryDelayNanos / 8);
  }

  @Override
  public void onPositionLost(CopyPosition position) {
    stop();
    sendRequest(new MoveRequest.Discard(move.id(), position), attemptNumber);
  }

  private void contactTarget() {
    stop();
    long attempt = attemptNumber;
    if (move.step() != SlotMove.Step.RELEASED) {
      createImportRequest(context, move, false, request -> sendRequest(request, attempt));
    } else if (isReleaseSynced) {
      sendRequest(new MoveRequest.Acquire(move), attempt);
    } else {
      context.writer.syncCommitPosition(() -> {
        isReleaseSynced = true;
        if (attempt == attemptNumber) {
          contactTarget();
        }
      });
    }
  }

  private void sendRequest(MoveRequest request, long attempt) {
    if (attempt == attemptNumber) {
      context.sendRequest(
          move.peer(),
          request,
          reply -> {
            if (attempt == attemptNumber) {
              if (request instanceof MoveRequest.Import start
                  && reply instanceof MoveReply.Importing) {
                targetFormat = start.minFormat();
              }
              handleReply(reply);
            }
          });
    }
  }

  private void handleReply(MoveReply reply) {
    SlotMove current = move;
    if (reply instanceof MoveReply.Importing state) {
      stream = new CopyStream(context, current, state.position(), targetFormat, this);
      resumeStream();
    } else if (reply == MoveReply.Status.ACQUIRED && current.step() == SlotMove.Step.RELEASED) {
      startDrop(current);

    } else {
      onRejected(reply);
    }
  }

  private void startDrop(SlotMove released) {
    context.updateMove(
        released,
        keyspace -> SlotTransfers.putMove(keyspace, released.withStep(SlotMove.Step.DROPPING)));
  }

  private void resumeStream() {
    if (stream != null) {
      stream.setFreeze(move.step() == SlotMove.Step.EXPORTING ? 0 : move.freezeNumber(), moveIndex);
      stream.readNextBatch();
    }
  }

  private void retryAfter(long delayNanos) {
    stop();
    long attempt = attemptNumber;
    context.writer.scheduleTask(
        delayNanos,
        () -> {
          if (attempt == attemptNumber) {
            contactTarget();
          }
        });
  }

  /**
   * Freezes the slots in an entry in which they have no expired key left. The target's clock may be
   * behind, and would bring such a key back.
   */
  private void freezeSlots(WriterHandle.TaskQueue queue, SlotMove exporting, SlotExpiryScan scan) {
    queue.addTask(keyspace -> {
      if (!exporting.equals(keyspace.getOwnership().findMove(exporting.id()))) {
        scan.close();
        return;
      }
      if (scan.mayHaveExpiredKeys()) {
        long clockMillis = keyspace.getLoggedClockMillis();
        queue.addTask(_ -> {
          List<byte[]> keys = scan.findExpiredKeys(clockMillis);
          keys.forEach(queue::addLookup);
          if (keys.isEmpty() && scan.mayHaveExpiredKeys()) {
            skipOtherSlots(scan, () -> freezeSlots(queue, exporting, scan));
          } else {
            freezeSlots(queue, exporting, scan);
          }
        });
        return;
      }
      keyspace.getChunks().endStagingIn(exporting.slots());
      SlotMove frozen = exporting.withStep(SlotMove.Step.FROZEN, exporting.freezeNumber() + 1);
      SlotTransfers.putMove(keyspace, frozen);
      scan.close();
      context.runAfterCommit(() -> {});
      scheduleThaw(frozen);
    });
  }

  /** The writer's loop reads the index more slowly than the keys of other slots can expire. */
  private void skipOtherSlots(SlotExpiryScan scan, Runnable onSkipped) {
    Function<RowReader, RowKey> reader = scan.startSkip();
    context.runAfterCommit(() ->
        context.writer.readSnapshot(
            context.getCommittedIndex(),
            reader,
            firstKey -> {
              scan.finishSkip(firstKey);
              onSkipped.run();
            }));
  }

  private void scheduleThaw(SlotMove frozen) {
    Consumer<KeyspaceWriter> thaw =
        keyspace -> {
          SlotTransfers.putMove(keyspace, frozen.withStep(SlotMove.Step.EXPORTING));
          raiseLagLimit(1.25);
        };
    context.writer.scheduleTask(getFreezeTimeoutNanos(), () -> context.updateMove(frozen, thaw));
  }

  private long getFreezeTimeoutNanos() {
    return Math.min(MAX_FREEZE_TIMEOUT_NANOS, FREEZE_TIMEOUT_FACTOR * lagLimitNanos);
  }

  private void raiseLagLimit(double factor) {
    lagLimitNanos = Math.min(MAX_LAG_LIMIT_NANOS, Math.round(factor * (double) lagLimitNanos));
  }
}
