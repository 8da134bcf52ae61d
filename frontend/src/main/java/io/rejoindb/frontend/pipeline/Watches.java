package io.rejoindb.frontend.pipeline;

import io.rejoindb.connection.command.Errors;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.resp.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A connection's {@code WATCH} state, and the request that its {@code EXEC} becomes. */
public final class Watches implements Transaction.Executor<Request> {
  private static final Reply WATCH_LOST_ERROR =
      Reply.error("NOTAPPLIED the leader or the slot's owner has changed since WATCH; start again");

  private @Nullable WatchSet watchSet;
  private long watchedBytes;
  private boolean isWatchLossReported;
  private boolean hasRejectedWatch;
  private boolean hasRedirectedCommand;

  /** Returns whether the client has sent {@code WATCH}. */
  public boolean isRequested() {
    return watchSet != null;
  }

  /** Returns whether this process has executed a {@code WATCH}. */
  public boolean isStarted() {
    return watchSet != null && watchSet.isStarted();
  }

  /** Creates the request for {@code WATCH key...}. */
  public Request watchKeys(byte[][] arguments, int slot) {
    if (watchSet == null) {
      watchSet = new WatchSet();
    }
    for (int index = 1; index < arguments.length; index++) {
      watchedBytes += WatchSet.KEY_OVERHEAD_BYTES + arguments[index].length;
    }
    watchedBytes = Math.min(watchedBytes, WatchSet.MAX_SIZE_BYTES);
    return Request.watch(watchSet, arguments, slot);
  }

  /**
   * Records a {@code WATCH} that got a routing error. It aborts a transaction that has another
   * {@code WATCH}.
   */
  public void markWatchRejected() {
    hasRejectedWatch = true;
  }

  /**
   * Records a queued command for another group, and makes {@code EXEC} abort. A library would
   * repeat the transaction at that group without its {@code WATCH}.
   */
  public void markCommandRedirected() {
    hasRedirectedCommand = true;
  }

  /**
   * Returns the reply to a command on {@code slot} that would get {@code redirection}. A library
   * would follow it and go on with its transaction at a member where it watches nothing. Only the
   * first such command gets an error instead, so that a client which never unwatches still finds
   * the leader.
   */
  public Reply replaceWatchedRedirection(int slot, Reply redirection) {
    if (watchSet == null || isWatchLossReported || !watchSet.containsSlot(slot)) {
      return redirection;
    }
    isWatchLossReported = true;
    return WATCH_LOST_ERROR;
  }

  @Override
  public long getWatchedBytes() {
    return watchedBytes;
  }

  @Override
  public void unwatchKeys() {
    watchSet = null;
    watchedBytes = 0;
    isWatchLossReported = false;
    hasRejectedWatch = false;
    hasRedirectedCommand = false;
  }

  @Override
  public @Nullable Exchange createExchange(List<Request> requests, Exchange.ReplyMapper mapper) {
    if (hasRedirectedCommand) {
      return Exchange.ofReply(Reply.NULL_ARRAY);
    }
    if (hasRejectedWatch && watchSet != null) {
      watchSet.addPendingWatch();
    }
    long slotCount =
        requests.stream()
            .mapToInt(Request::getSlot)
            .filter(slot -> slot != Request.NO_SLOT)
            .distinct()
            .count();
    if (slotCount > 1) {
      return Exchange.ofReply(Errors.CROSS_SLOT);
    }
    return requests.isEmpty() && watchSet == null
        ? null
        : new RecordExchange(Request.exec(requests, watchSet), mapper);
  }
}
