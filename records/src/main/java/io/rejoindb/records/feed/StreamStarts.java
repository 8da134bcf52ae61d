package io.rejoindb.records.feed;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.feed.ChangeDecoder.DecodedEntry;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.store.state.RowView;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Creates the first cursor of a stream. A stream starts when a group without slots acquires some,
 * and a row records where.
 */
public final class StreamStarts {
  private StreamStarts() {}

  /** {@code position} precedes the stream's first entry, which replaces {@code previous}. */
  private record Start(HistoryId historyId, LogPosition position, SlotOwnership previous) {
    long getRevision() {
      return previous.revision() + 1;
    }
  }

  /** Must precede each acquisition of slots. {@code committedIndex} is any of {@code session}. */
  public static void prepareAcquisition(
      KeyspaceWriter keyspace, ServingSession session, LogIndex committedIndex) {
    SlotOwnership previous = keyspace.getOwnership();
    if (previous.getOwnedSlots().isEmpty()) {
      SlotRows.insertRow(
          keyspace,
          OwnershipRows.createStreamStartKey(previous.revision()),
          Encoder.encode(
              previous,
              (out, ownership) -> {
                ValueCodec.writeHistoryId(out, session.history().id());
                ValueCodec.writePosition(out, new LogPosition(session.term(), committedIndex));
                OwnershipRows.encodeOwnership(out, ownership);
              }));
    }
  }

  /** Returns a batch that lists the slots of {@code snapshot}, and continues after it. */
  public static ChangeBatch startAtSnapshot(
      FeedRequest request, ServingSession session, RowView snapshot, LogIndex stagingStart) {
    SlotOwnership ownership = OwnershipRows.readOwnership(snapshot, SlotSet.ALL.ranges());
    Start start = findLatestStart(snapshot, _ -> true);
    Integer copySlot = request.copySlot();
    FeedCursor.Stream cursor =
        new FeedCursor.Stream(
            request.group(),
            start == null ? 0 : start.getRevision(),
            session.history().id(),
            new LogPosition(session.term(), snapshot.getAppliedIndex()),
            Timeline.readLastMark(snapshot),
            new LogPosition(session.term(), stagingStart),
            ownership.getOwnedSlots(),
            copySlot == null ? null : CopyPosition.ofSlot(copySlot));
    if (cursor.slots().isEmpty()) {
      return createBatch(cursor, ChangeBatch.State.ENDED, List.of());
    }
    long timeMillis = new KeyspaceReader(snapshot, new ReadTime(() -> null)).getLoggedClockMillis();
    List<Change> acquires = OwnershipChange.compare(SlotSet.EMPTY, 0, ownership).listAcquires();
    return createBatch(
        cursor,
        copySlot == null ? ChangeBatch.State.CURRENT : ChangeBatch.State.COPYING,
        List.of(
            new CommittedTransaction(
                snapshot.getAppliedIndex().value(), timeMillis, false, acquires)));
  }

  /** Returns an empty batch at the start of the stream that {@code handoff} leads to. */
  public static ChangeBatch resolveHandoff(
      FeedCursor.Handoff handoff, HistoryId historyId, RowReader snapshot) {
    SlotOwnership ownership = OwnershipRows.readOwnership(snapshot, SlotSet.ALL.ranges());
    if (ownership.getEpoch(handoff.slot()).toLong() < handoff.epoch()) {
      // The import committed before the release that issued the cursor.
      SlotMove move = ownership.findImport(handoff.slot());
      if (move == null || move.epoch().toLong() != handoff.epoch()) {
        throw new CommandException(
            "CURSORINVALID group %s has lost its import of slot %d in a forced recovery or restore"
                .formatted(handoff.group(), handoff.slot()));
      }
      return new ChangeBatch(
          FeedCursorCodec.formatCursor(handoff),
          handoff.group().value(),
          "",
          ChangeBatch.State.PENDING,
          List.of());
    }
    Start start =
        findLatestStart(
            snapshot, previous -> previous.getEpoch(handoff.slot()).toLong() < handoff.epoch());
    GroupSettings settings = GroupState.read(snapshot).settings();
    // The consumer relies on the acquisition, which follows the cursor's position.
    EntryMark mark = Timeline.readLastMark(snapshot);
    FeedCursor.Stream cursor =
        start != null
            ? new FeedCursor.Stream(
                handoff.group(),
                start.getRevision(),
                start.historyId,
                start.position,
                mark,
                start.position,
                SlotSet.EMPTY,
                null)
            : new FeedCursor.Stream(
                handoff.group(),
                0,
                historyId,
                LogPosition.ZERO,
                mark,
                LogPosition.ZERO,
                settings == null ? SlotSet.ALL : new SlotSet(settings.ownedSlots()),
                null);
    return createBatch(cursor, ChangeBatch.State.BEHIND, List.of());
  }

  static ChangeBatch createBatch(
      FeedCursor.Stream cursor, ChangeBatch.State state, List<CommittedTransaction> transactions) {
    int group = cursor.group().value();
    return new ChangeBatch(
        FeedCursorCodec.formatCursor(cursor),
        group,
        group + "." + cursor.streamRevision(),
        state,
        transactions);
  }

  /**
   * Returns the part of {@code entry} that belongs to the stream of {@code streamRevision}. One
   * entry can release a group's last slots and start its next stream. Its transactions then belong
   * to that one, since the released slots were frozen.
   */
  static DecodedEntry limitToStream(DecodedEntry entry, long streamRevision) {
    byte[] row = entry.streamStartRow();
    Start start = row == null ? null : decodeStart(row);
    return start == null || start.getRevision() <= streamRevision
        ? entry
        : new DecodedEntry(
            entry.timeMillis(),
            entry.mark(),
            List.of(),
            entry.changesStaging(),
            start.previous,
            null);
  }

  private static Start decodeStart(byte[] row) {
    return Decoder.decode(
        ByteBuffer.wrap(row),
        in ->
            new Start(
                ValueCodec.readHistoryId(in),
                ValueCodec.readPosition(in),
                OwnershipRows.decodeOwnership(in)));
  }

  private static @Nullable Start findLatestStart(
      RowReader rows, Predicate<SlotOwnership> previousFilter) {
    try (RowCursor starts = rows.openCursor(OwnershipRows.STREAM_STARTS, ScanOrder.DESCENDING)) {
      while (starts.advance()) {
        Start start = decodeStart(starts.getValue());
        if (previousFilter.test(start.previous)) {
          return start;
        }
      }
    }
    return null;
  }
}
