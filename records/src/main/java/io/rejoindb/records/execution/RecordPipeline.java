package io.rejoindb.records.execution;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.read.FeedRead;
import io.rejoindb.records.request.Request;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes the requests of one connection concurrently, yet in order: all writes, and all requests
 * on one slot, take effect in the order of submission. A request without a key is ordered with all
 * others. Confined to the connection's thread; the caller bounds the requests in flight.
 *
 * <p>Writes go to the write executor, and reads take the read path. A read that shares a slot with
 * a write in flight, before or after it, goes to the executor as well, so neither waits for the
 * other's round trip.
 *
 * <p>The pipeline stays with one serving session until it is empty. Once a write is {@link
 * Request.Outcome#NOT_LEADER}, so are all that were submitted before the pipeline emptied.
 */
public final class RecordPipeline {
  private final RequestService service;
  private final TaskLoop loop;
  private final Listener listener;
  private final ConnectionReads reads;
  private final ConnectionWrites writes;

  /** Requests that are in neither {@link #reads} nor {@link #writes} yet. */
  private final ArrayDeque<Request> waitingRequests = new ArrayDeque<>();

  private @Nullable ActiveSession session;
  private boolean isResumeScheduled;
  private boolean isFeedReadRunning;

  /** The connection. It is called on its own thread, and never from within a call of its own. */
  public interface Listener {
    /** Some requests may have become done, in any order. */
    void onProgress();

    /**
     * Returns false to pause reads while the client is not taking its replies. Call {@link #flush}
     * when that has changed.
     */
    boolean canAcceptReplies();
  }

  public RecordPipeline(RequestService service, TaskLoop loop, Listener listener) {
    this.service = service;
    this.loop = loop;
    this.listener = listener;
    reads = new ConnectionReads(loop, listener, this::resume);
    writes = new ConnectionWrites(loop, this::resume);
  }

  /** Adds a request, which starts at the next {@link #flush}. */
  public void submit(Request request) {
    if (isEmpty()) {
      session = service.getActiveSession();
    }
    request.startFlight();
    waitingRequests.add(request);
  }

  /** Starts the submitted requests, and resumes paused reads. */
  public void flush() {
    if (session != null) {
      dispatchRequests(session);
    }
    scheduleResume();
  }

  /** Returns whether every submitted request is done. */
  public boolean isEmpty() {
    return waitingRequests.isEmpty() && reads.isEmpty() && writes.isEmpty();
  }

  /** The delay of zero lets the loop serve its other connections first. */
  private void scheduleResume() {
    boolean needsResume =
        session == null
            ? !waitingRequests.isEmpty()
            : reads.isReady() && listener.canAcceptReplies();
    if (needsResume && !isResumeScheduled) {
      isResumeScheduled = true;
      loop.scheduleTask(
          0,
          () -> {
            isResumeScheduled = false;
            resume();
          });
    }
  }

  private void resume() {
    if (session == null) {
      waitingRequests.forEach(request -> request.complete(Request.Outcome.NOT_LEADER));
      waitingRequests.clear();
    } else {
      reads.executeReadyBatches(session);
      dispatchRequests(session);
    }
    scheduleResume();
    listener.onProgress();
  }

  /** A feed request runs alone, and stays the first waiting request until it is done. */
  private void startFeedRead(ActiveSession current, Request request) {
    if (isFeedReadRunning || !(reads.isEmpty() && writes.isEmpty())) {
      return;
    }
    isFeedReadRunning = true;
    Consumer<Request.Outcome> onFinished =
        outcome -> {
          isFeedReadRunning = false;
          waitingRequests.remove().complete(outcome);
          resume();
        };
    new FeedRead(current.context, loop, request, onFinished).start(current.getReadBarrier(loop));
  }

  private void dispatchRequests(ActiveSession current) {
    while (!waitingRequests.isEmpty() && tryDispatch(current, waitingRequests.element())) {
      waitingRequests.remove();
    }
    writes.flush(current);
    reads.flush(current);
  }

  /**
   * Adds {@code request} to the reads or the writes, or returns false if it must wait for earlier
   * requests.
   */
  private boolean tryDispatch(ActiveSession current, Request request) {
    if (request.findFeedRequest() != null) {
      startFeedRead(current, request);
      return false;
    }
    int slot = request.getSlot();
    if (!request.isWrite()) {
      if (writes.isEmpty() || !writes.touchesSlot(slot)) {
        reads.addRequest(current, request);
        return true;
      }
      // A scan of all keys would hold up every write. And without a write to follow, reads would
      // keep each other in the executor for as long as the connection is busy.
      if (slot == Request.NO_SLOT || !writes.hasPendingWrite()) {
        return false;
      }
    }
    if (!reads.isEmpty() && !reads.tryMoveRequests(slot, writes.getOpenRequests())) {
      return false;
    }
    writes.addRequest(request);
    return true;
  }
}
