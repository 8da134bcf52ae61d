package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import org.jspecify.annotations.Nullable;

/** Sends consecutive batches of one move from the target's position on, until one of them fails. */
final class CopyStream {
  /** The exporter. It is not called after {@link #close}. */
  interface Listener {
    void onCopied(long sizeBytes);

    /** The target has everything that the source had committed {@code lagNanos} ago. */
    void onCaughtUp(long lagNanos);

    void onReady(MoveReply.Importing state);

    /** The target did not take a batch. */
    void onRejected(MoveReply reply);

    /** The source's log no longer has the entries after {@code position}. */
    void onPositionLost(CopyPosition position);
  }

  private final MoveContext context;
  private final SlotMove move;
  private final @Nullable GroupFormat targetFormat;
  private final Listener listener;
  private final CopyWindow window = new CopyWindow();
  private final CopyCredit credit;
  private @Nullable CopyPosition position;
  private LogIndex freezeIndex = LogIndex.ZERO;
  private int freezeNumber;
  private boolean isReading;
  private boolean isCaughtUp;
  private boolean hasSentLastBatch;
  private boolean isClosed;

  CopyStream(
      MoveContext context,
      SlotMove move,
      @Nullable CopyPosition position,
      @Nullable GroupFormat targetFormat,
      Listener listener) {
    this.targetFormat = targetFormat;
    this.context = context;
    this.move = move;
    this.position = position;
    this.listener = listener;
    credit = new CopyCredit(context.writer.createWriteCredit());
  }

  /** Ends the stream at or after {@code index}, from which on the slots do not change. */
  void setFreeze(int number, LogIndex index) {
    freezeNumber = number;
    freezeIndex = index;
  }

  void close() {
    isClosed = true;
    credit.cancel();
  }

  void readNextBatch() {
    boolean canSend = isCaughtUp ? freezeNumber > 0 || window.isEmpty() : window.hasCapacity();
    if (isClosed || isReading || hasSentLastBatch || !canSend) {
      return;
    }
    isReading = true;
    long startNanos = context.writer.getNanos();
    CopyPosition from = position;
    EntryQuery query =
        from == null
            ? new EntryQuery(context.getHistory(), null, CopyCredit.MAX_BATCH_LOG_BYTES, 0)
            : new EntryQuery(from.history(), from.logPosition(), CopyCredit.MAX_BATCH_LOG_BYTES, 0);
    context.writer.queryEntries(
        query,
        result -> {
          if (isClosed) {
            return;
          }
          if (result instanceof EntryQueryResult.Entries entries) {
            readRows(from, entries, startNanos);
          } else if (from == null || result == EntryQueryResult.Failure.UNAVAILABLE) {
            listener.onRejected(MoveReply.Status.UNAVAILABLE);
          } else {
            listener.onPositionLost(from);
          }
        });
  }

  private void readRows(
      @Nullable CopyPosition from, EntryQueryResult.Entries entries, long startNanos) {
    LogIndex lastIndex = entries.getLastPosition().index();
    boolean hasAllEntries = lastIndex.isAtLeast(entries.commitIndex());
    // Changes go first, or the position could fall out of the log.
    boolean advancesScan = hasAllEntries && (from == null || !from.isScanComplete());
    long logBytes =
        entries.entries().stream()
            .mapToLong(entry -> entry instanceof DataEntry data ? data.payload().length : 0)
            .sum();
    HistoryId history = context.getHistory();
    context.writer.readSnapshot(
        advancesScan ? lastIndex : LogIndex.ZERO,
        snapshot ->
            new RowBatchReader(move.slots(), from, context.port.getScanBytes())
                .readBatch(history, entries, snapshot, advancesScan),
        batch -> {
          if (!isClosed) {
            isCaughtUp = hasAllEntries && batch.end().isScanComplete();
            sendBatch(batch, logBytes, hasAllEntries, startNanos);
          }
        });
  }

  private void sendBatch(RowBatch batch, long logBytes, boolean hasAllEntries, long startNanos) {
    GroupFormat minFormat = context.findMinTargetFormat();
    if (minFormat != null && !minFormat.equals(targetFormat)) {
      // The source's format has risen, and the batch may have rows that the target cannot read.
      listener.onRejected(MoveReply.Status.UNAVAILABLE);
      return;
    }
    CopyPosition end = batch.end();
    hasSentLastBatch =
        freezeNumber > 0
            && end.isScanComplete()
            && end.logPosition().index().isAtLeast(freezeIndex);
    MoveRequest request =
        new MoveRequest.Copy(move.id(), position, batch, hasSentLastBatch ? freezeNumber : 0);
    boolean catchesUp = isCaughtUp;
    long sizeBytes = batch.computeSizeBytes();
    long sendNanos = context.writer.getNanos();
    position = end;
    window.addBatch(sizeBytes);
    context.sendRequest(
        move.peer(),
        request,
        reply -> {
          if (isClosed) {
            return;
          }
          if (!(reply instanceof MoveReply.Importing state) || !end.equals(state.position())) {
            listener.onRejected(reply);
            return;
          }
          long nowNanos = context.writer.getNanos();
          window.removeBatch(sizeBytes, nowNanos - sendNanos);
          if (hasSentLastBatch) {
            credit.cancel();
          } else {
            credit.recordAcknowledgement(logBytes, sizeBytes, hasAllEntries, nowNanos - startNanos);
          }
          listener.onCopied(sizeBytes);
          if (state.readyFreezeNumber() > 0) {
            listener.onReady(state);
          } else if (catchesUp) {
            listener.onCaughtUp(nowNanos - startNanos);
          }
          readNextBatch();
        });
    isReading = false;
    readNextBatch();
  }
}
