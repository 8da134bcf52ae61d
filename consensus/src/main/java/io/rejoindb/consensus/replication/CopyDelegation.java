package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.state.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of a catch-up from a follower, for one receiver. A short backlog comes from the
 * leader. For a long one, it sends only a {@link Message.LogOffer} and heartbeats, so that the copy
 * shares neither its disk nor its link with the commits.
 */
final class CopyDelegation {
  /** The leader itself reads this part of the maximum lag before each offer: 4 MiB by default. */
  private static final int OWN_READ_DIVISOR = 16;

  private final Timers timers;

  /** A source lacked the entries or did not reach the receiver. The leader sends the remainder. */
  private boolean hasTimedOut;

  private long ownReadByteCount;
  private long ownReadEntryCount;
  private long meanEntryByteCount;
  private Message.@Nullable LogOffer offer;
  private LogIndex lastMatchIndex = LogIndex.ZERO;
  private long lastProgressTime;

  CopyDelegation(Timers timers) {
    this.timers = timers;
  }

  void recordOwnRead(long byteCount, int entryCount) {
    ownReadByteCount += byteCount;
    ownReadEntryCount += entryCount;
    meanEntryByteCount = ownReadByteCount / ownReadEntryCount;
  }

  /** Estimates the size of entries that the leader has not read, from those that preceded them. */
  long estimateCopiedBytes(long entryCount) {
    return offer == null ? 0 : entryCount * meanEntryByteCount;
  }

  /** Starts the count anew, as when the receiver gets its entries from the leader's cache. */
  void resetOwnReads() {
    ownReadByteCount = 0;
    ownReadEntryCount = 0;
  }

  boolean isOfferDue() {
    return !hasTimedOut
        && ownReadByteCount > timers.getTiming().maxLagByteCount() / OWN_READ_DIVISOR;
  }

  /**
   * Returns the offer of the first of {@code sources} that is ahead of {@code receiver}, or null.
   */
  Message.@Nullable LogOffer startCopy(Progress receiver, List<Progress> sources) {
    resetOwnReads();
    for (Progress source : sources) {
      LogIndex lastIndex = source.getMatchIndex().min(source.getCommitIndex());
      if (lastIndex.isAfter(receiver.getNextIndex())) {
        offer = new Message.LogOffer(source.getPeer(), lastIndex);
        lastMatchIndex = receiver.getMatchIndex();
        lastProgressTime = timers.now();
        break;
      }
    }
    return offer;
  }

  /** Returns whether a copy is in progress. Ends it if it is complete, or has stopped advancing. */
  boolean checkCopy(LogIndex matchIndex) {
    if (offer == null) {
      return false;
    }
    if (matchIndex.isAfter(lastMatchIndex)) {
      lastMatchIndex = matchIndex;
      lastProgressTime = timers.now();
    }
    if (matchIndex.isAtLeast(offer.lastIndex())) {
      offer = null;
    } else if (timers.isDue(lastProgressTime + timers.getTiming().electionTimeout())) {
      hasTimedOut = true;
      offer = null;
    }
    return offer != null;
  }
}
