package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries of a {@link Message.LogOffer} from another follower. The leader has verified
 * that follower's log in this term, so the entries are appended as if the leader had sent them.
 */
public final class LogCopier {
  // The size of a request, as parts of the maximum lag: 128 KiB to 4 MiB by default.
  private static final int MIN_SIZE_DIVISOR = 512;
  private static final int MAX_SIZE_DIVISOR = 16;

  /** A response may occupy the source's link for this part of a heartbeat interval. */
  private static final int MAX_TRANSFER_TIME_DIVISOR = 5;

  /** Bounds the entries in memory if the volume is slower than the link. */
  private static final int MAX_UNSYNCED_RESPONSE_COUNT = 4;

  private final ReplicaState state;
  private final Messenger messenger;
  private final ReplicatedLog log;
  private final Follower follower;
  private final Timers timers;
  private long requestByteCount;
  private long requestTime;
  private long minResponseTime;
  private Message.@Nullable LogOffer offer;
  private @Nullable LogPosition requestedAfter;

  /** A round ends when the log is durable up to here. */
  private LogIndex roundEndIndex = LogIndex.ZERO;

  private int roundResponseCount;

  public LogCopier(
      ReplicaState state,
      Timers timers,
      Messenger messenger,
      ReplicatedLog log,
      Follower follower) {
    this.state = state;
    this.messenger = messenger;
    this.log = log;
    this.follower = follower;
    this.timers = timers;
    state.addRoleListener(_ -> offer = null);
  }

  public void onOffer(Peer sender, Term term, Message.LogOffer newOffer) {
    if (term.equals(state.getTerm()) && follower.isFollowing(sender)) {
      offer = newOffer;
      requestedAfter = null;
      roundEndIndex = LogIndex.ZERO;
      minResponseTime = Timers.NEVER;
      setRequestSize(0);
    }
  }

  public void onResponse(Peer sender, Term term, Message.LogResponse response) {
    Message.LogOffer current = offer;
    if (current == null
        || !sender.equals(current.source())
        || !response.after().equals(requestedAfter)) {
      return;
    }
    requestedAfter = null;
    List<LogEntry> entries =
        response.entries().stream()
            .takeWhile(entry -> current.lastIndex().isAtLeast(entry.index()))
            .toList();
    if (entries.isEmpty() || !term.equals(state.getTerm()) || !canAppend()) {
      offer = null;
      return;
    }
    roundResponseCount++;
    adaptRequestSize();
    follower.appendEntries(
        new Message.Append(response.after(), entries, current.lastIndex(), 0, null));
    if (entries.getLast().index().isAfter(follower.getVerifiedIndex())) {
      offer = null;
    }
  }

  /** Requests the next entries, unless a request is pending or too many await their sync. */
  public void flush() {
    Message.LogOffer current = offer;
    if (current == null || requestedAfter != null) {
      return;
    }
    LogPosition verified = log.findPosition(follower.getVerifiedIndex());
    if (verified == null || verified.index().isAtLeast(current.lastIndex()) || !canAppend()) {
      offer = null;
      return;
    }
    if (log.getDurableIndex().isAtLeast(roundEndIndex)) {
      roundEndIndex = verified.index();
      roundResponseCount = 0;
    }
    if (roundResponseCount < MAX_UNSYNCED_RESPONSE_COUNT) {
      requestedAfter = verified;
      requestTime = timers.now();
      messenger.send(
          current.source(),
          new Message.LogRequest(verified, Math.clamp(requestByteCount, 1, Integer.MAX_VALUE)));
    }
  }

  private void adaptRequestSize() {
    long responseTime = timers.now() - requestTime;
    minResponseTime = Math.min(minResponseTime, responseTime);
    long maxTransferTime = timers.getTiming().heartbeatInterval() / MAX_TRANSFER_TIME_DIVISOR;
    setRequestSize(
        responseTime - minResponseTime < maxTransferTime
            ? requestByteCount + requestByteCount / 2 + 1
            : requestByteCount / 2);
  }

  private void setRequestSize(long byteCount) {
    long maxLag = timers.getTiming().maxLagByteCount();
    requestByteCount = Math.clamp(byteCount, maxLag / MIN_SIZE_DIVISOR, maxLag / MAX_SIZE_DIVISOR);
  }

  private boolean canAppend() {
    return log.hasStore() && !log.isInstalling();
  }
}
