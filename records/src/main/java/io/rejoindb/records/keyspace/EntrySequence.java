package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Begins and seals the log entries of a serving session, and keeps their term, clock and marks. */
public final class EntrySequence {
  /** The agreed time may step forward, so no wait for an expiry is longer than this. */
  private static final long MAX_EXPIRY_WAIT_MILLIS = 1000;

  private final KeyspaceWriter keyspace;
  private final RowOverlay overlay;
  private final KeyspaceMetadata metadata;
  private final TokenTable tokens;
  private final TokenClock tokenClock = new TokenClock();
  private @Nullable Term unloggedTerm;
  private Timeline timeline = new Timeline(List.of(), EntryMark.NONE);
  private long writerId;

  EntrySequence(KeyspaceWriter keyspace) {
    this.keyspace = keyspace;
    overlay = keyspace.overlay;
    metadata = keyspace.getMetadata();
    tokens = keyspace.getTokens();
  }

  void startSession() {
    timeline = Timeline.read(overlay);
  }

  /** Starts the versions of {@code term}. That alone needs no entry. */
  public void enterTerm(Term term) {
    VersionEpochs.enterTerm(term, overlay, metadata);
    unloggedTerm = term;
  }

  /** Sets the {@link EntryMark#writerId} of the session's entries. */
  public void setWriterId(long writerId) {
    this.writerId = writerId;
  }

  /** Returns the timeline up to the last sealed entry. */
  public Timeline getTimeline() {
    return timeline;
  }

  /**
   * Starts a log entry, whose commands all run at one time.
   *
   * @param elapsedMillis the monotonic time since this session's previous entry
   * @return false if no command may run in this entry, because the logged clock is ahead of {@code
   *     entryTime}. It goes back once such entries have deleted the keys that it declared expired.
   */
  public boolean beginEntry(AgreedTime entryTime, long elapsedMillis) {
    keyspace.time = new ReadTime(() -> entryTime);
    metadata.upperBoundMillis = entryTime.isExact() ? 0 : entryTime.currentMillis();
    long tokenGeneration = metadata.tokenGeneration;
    tokens.advanceTime(tokenClock.advanceTime(entryTime, elapsedMillis));
    if (metadata.tokenGeneration != tokenGeneration) {
      tokenClock.restartAt(entryTime);
    }
    if (metadata.clockMillis <= entryTime.currentMillis()) {
      metadata.clockMillis = Math.max(metadata.clockMillis, entryTime.reachedMillis());
    } else if (keyspace.expiryIndex.getEarliestTime() > metadata.clockMillis) {
      metadata.clockMillis = entryTime.reachedMillis();
    } else {
      return false;
    }
    return true;
  }

  /** Ends the log entry and returns its payload. */
  public byte[] sealEntry() {
    tokens.writePendingRows();
    if (unloggedTerm != null) {
      VersionEpochs.writeTerm(unloggedTerm, overlay);
      unloggedTerm = null;
    }
    timeline = timeline.addEntry(writerId, overlay, keyspace.getFormat());
    metadata.mark = timeline.last();
    overlay.putRow(RowKeys.METADATA, metadata.encode());
    return overlay.sealEntry(keyspace.getFormat());
  }

  /** Returns for how long, at least, {@link #findExpiredKeys} finds nothing. */
  public long getMillisUntilNextExpiry(AgreedTime now) {
    long earliestTime = keyspace.expiryIndex.getEarliestTime();
    return earliestTime <= metadata.clockMillis && now.reachedMillis() < metadata.clockMillis
        ? Integer.MIN_VALUE
        : Math.min(earliestTime - now.reachedMillis(), MAX_EXPIRY_WAIT_MILLIS);
  }

  /**
   * Returns the first keys that expire by {@code timeMillis}, for {@link
   * KeyspaceWriter#deleteIfExpired}.
   */
  public List<byte[]> findExpiredKeys(long timeMillis) {
    return keyspace.expiryIndex.findExpiredKeys(timeMillis, keyspace.getOwnership());
  }
}
