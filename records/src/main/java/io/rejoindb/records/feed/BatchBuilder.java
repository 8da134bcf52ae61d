package io.rejoindb.records.feed;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances a cursor over committed entries, and collects their transactions. While the consumer
 * copies the existing records, a page of a snapshot follows the last entry of that snapshot.
 *
 * <p>A method throws a {@link MemoryShortageException} if the batch outgrows its memory.
 */
public final class BatchBuilder {
  /** A batch ends after the entry that reaches this size, not counting a page. */
  private static final int MAX_BATCH_BYTES = 2 << 20;

  private final FeedCursor.Stream start;
  private final ReplyResources memory;
  private final List<CommittedTransaction> transactions = new ArrayList<>();

  private LogPosition position;
  private EntryMark mark;
  private LogPosition stagingStart;
  private SlotSet slots;
  private @Nullable CopyPosition copy;

  private ChangeDecoder decoder = new ChangeDecoder();

  /**
   * Is before {@link #position} while the decoder collects chunks that earlier batches have passed.
   */
  private LogPosition decoderPosition;

  private @Nullable CopyPage page;
  private boolean hasRewound;
  private long batchBytes;
  private boolean isFull;
  private LogIndex checkpointIndex = LogIndex.ZERO;
  private EntryMark checkpointMark = EntryMark.NONE;

  /**
   * With a {@code copySlot}, the copy of the existing records starts at that slot at the latest.
   */
  public BatchBuilder(FeedCursor.Stream start, @Nullable Integer copySlot, ReplyResources memory) {
    this.start = start;
    this.memory = memory;
    position = start.position();
    mark = start.mark();
    decoderPosition = position;
    stagingStart = start.stagingStart();
    slots = start.slots();
    copy = start.copy();
    if (copySlot != null) {
      CopyPosition requested = CopyPosition.ofSlot(copySlot);
      copy = copy == null ? requested : copy.rewindTo(requested.recordKey());
    }
  }

  /** Returns the query for the argument of the next {@link #addEntries}. */
  public EntryQuery createQuery(long waitNanos) {
    return new EntryQuery(start.historyId(), decoderPosition, MAX_BATCH_BYTES / 4, waitNanos);
  }

  /** Returns the index of the last entry that the batch covers. */
  public LogIndex getLastIndex() {
    return position.index();
  }

  public boolean isFull() {
    return isFull;
  }

  public boolean hasReadEntries() {
    return batchBytes > 0 || hasRewound;
  }

  public boolean isCopying() {
    return copy != null;
  }

  /** Returns whether the batch is behind {@code commitIndex} or its page. */
  public boolean needsEntries(LogIndex commitIndex) {
    return page != null || commitIndex.isAfter(decoderPosition.index());
  }

  /** Reads the next page. The snapshot must have applied the entries that were added so far. */
  public void readPage(RowView snapshot) {
    // The rows of other slots may be half imported or half dropped. Their release discards the
    // page.
    SlotSet ownedSlots =
        OwnershipRows.readOwnership(snapshot, SlotSet.ALL.ranges()).getOwnedSlots();
    page = CopyPage.readPage(snapshot, slots.intersect(ownedSlots), requireNonNull(copy), memory);
    addPageIfDue();
  }

  public void addEntries(List<LogEntry> entries) {
    try {
      for (Iterator<LogEntry> remaining = entries.iterator(); !isFull && remaining.hasNext(); ) {
        addEntry(remaining.next());
      }
    } catch (ChangeDecoder.MissingChunkException missing) {
      if (hasRewound) {
        throw new CommandException("CURSORINVALID " + missing.getMessage());
      }
      hasRewound = true;
      decoder = new ChangeDecoder();
      decoderPosition = stagingStart;
    } catch (IOException unknownFormat) {
      throw new CommandException("CURSORINVALID " + unknownFormat.getMessage());
    }
  }

  /**
   * Makes {@link #buildBatch} check that the batch has passed the last mark of {@code snapshot}.
   */
  public void setCheckpoint(RowView snapshot) {
    checkpointIndex = snapshot.getAppliedIndex();
    checkpointMark = Timeline.readLastMark(snapshot);
  }

  /** Returns the batch. {@code commitIndex} is the latest that a query has reported. */
  public ChangeBatch buildBatch(LogIndex commitIndex) {
    if (!checkpointIndex.isAfter(position.index())) {
      checkMarkPassed(checkpointMark.number());
    }
    ChangeBatch.State state;
    if (slots.isEmpty() && !transactions.isEmpty()) {
      state = ChangeBatch.State.ENDED;
    } else if (isCopying()) {
      state = ChangeBatch.State.COPYING;
    } else {
      state =
          commitIndex.isAfter(position.index())
              ? ChangeBatch.State.BEHIND
              : ChangeBatch.State.CURRENT;
    }
    return StreamStarts.createBatch(
        new FeedCursor.Stream(
            start.group(),
            start.streamRevision(),
            start.historyId(),
            position,
            mark,
            stagingStart,
            slots,
            copy),
        state,
        transactions);
  }

  private void addEntry(LogEntry entry) throws IOException {
    memory.holdBytesWithoutLimit(entry.estimateByteCount());
    if (entry.index().isAfter(position.index())) {
      if (entry instanceof DataEntry data && !tryAddContent(data)) {
        isFull = true;
        return;
      }
      position = entry.position();
      batchBytes += entry.estimateByteCount();
      isFull |= batchBytes >= (page == null ? MAX_BATCH_BYTES : 2 * MAX_BATCH_BYTES);
      addPageIfDue();
    } else if (entry instanceof DataEntry data) {
      long previousBytes = decoder.getHeldBytes();
      decoder.skipEntry(data);
      memory.holdBytesWithoutLimit(
          decoder.getHeldBytes() - previousBytes - entry.estimateByteCount());
    }
    decoderPosition = entry.position();
  }

  /** Returns false if the entry must start the next batch, so that a consumer can delay it. */
  private boolean tryAddContent(DataEntry data) throws IOException {
    long overheadBytes = ChangeDecoder.estimateOverheadBytes(data);
    memory.holdBytesWithoutLimit(overheadBytes);
    batchBytes += overheadBytes;
    ChangeDecoder.DecodedEntry entry =
        StreamStarts.limitToStream(decoder.decodeEntry(data), start.streamRevision());
    checkMarkPassed(entry.mark().number() - 1);
    OwnershipChange change =
        OwnershipChange.compare(slots, start.streamRevision(), entry.ownership());
    if (!change.acquired().isEmpty() && !transactions.isEmpty()) {
      return false;
    }
    CommittedTransaction header =
        new CommittedTransaction(data.index().value(), entry.timeMillis(), false, List.of());
    if (!change.acquired().isEmpty()) {
      change.checkNoAdoption();
      slots = slots.union(OwnershipChange.collectSlots(change.acquired()));
      page = null;
      addTransaction(header.withChanges(change.listAcquires()));
    }
    entry.transactions().forEach(this::addTransaction);
    if (!change.released().isEmpty()) {
      slots = slots.subtract(OwnershipChange.collectSlots(change.released()));
      page = null;
      isFull = true;
      addTransaction(header.withChanges(change.listReleases(copy)));
    }
    if (entry.changesStaging()) {
      stagingStart = position;
    }
    if (entry.mark().number() > mark.number()) {
      mark = entry.mark();
    }
    return true;
  }

  /** An entry without data has no mark, so a rollback can give its index to a write. */
  private void checkMarkPassed(long markNumber) {
    if (mark.isPresent() && mark.number() < markNumber) {
      throw new CommandException(
          "CURSORINVALID the cursor is from before a rollback of group " + start.group());
    }
  }

  private void addTransaction(CommittedTransaction transaction) {
    List<Change> changes = new ArrayList<>(transaction.changes().size());
    for (Change change : transaction.changes()) {
      if (copy == null || !(change instanceof Change.Write write) || copy.hasBase(write)) {
        changes.add(change instanceof Change.Flush ? new Change.Flush(slots.toBits()) : change);
      }
      copy = copy == null ? null : copy.advancePast(change);
    }
    if (!changes.isEmpty()) {
      transactions.add(transaction.withChanges(changes));
    }
  }

  private void addPageIfDue() {
    if (page != null && page.index().equals(position.index())) {
      if (page.start().equals(copy)) {
        if (!page.writes().isEmpty()) {
          transactions.add(
              new CommittedTransaction(
                  page.index().value(), page.timeMillis(), true, page.writes()));
        }
        copy = page.next();
        isFull = true;
      }
      page = null;
    }
  }
}
