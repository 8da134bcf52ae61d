package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers the {@link TailFetcher} of a process with an earlier log. */
public final class TailServer {
  private static final int MAX_RESPONSE_BYTE_COUNT = 4 << 20;

  private final ReplicaState state;
  private final Messenger messenger;
  private final ReplicatedLog log;

  /** A donor's core starts without the recoveries in its log. */
  private @Nullable LogPrefix offeredLog;

  public TailServer(ReplicaState state, Messenger messenger, ReplicatedLog log) {
    this.state = state;
    this.messenger = messenger;
    this.log = log;
  }

  public void setOfferedLog(LogSummary verified) {
    offeredLog = ReplicatedLog.computePrefix(verified);
  }

  public void onRequest(Peer sender, Message.TailRequest request) {
    LogPrefix end = state.ownsVolume() ? log.getPrefix(log.getLastIndex()) : offeredLog;
    if (end == null) {
      return;
    }
    LogPosition after = request.after();
    LogPosition previous = log.findPossibleMatch(after);
    if (previous == null || previous.index().isAtLeast(log.getDurableIndex())) {
      messenger.send(sender, new Message.TailResponse(after, after, List.of(), end));
    } else {
      log.readEntries(
          previous.index().next(),
          end.position().index(),
          MAX_RESPONSE_BYTE_COUNT,
          entries ->
              messenger.send(
                  sender,
                  new Message.TailResponse(
                      after, previous, log.contains(end.position()) ? entries : List.of(), end)));
    }
  }
}
