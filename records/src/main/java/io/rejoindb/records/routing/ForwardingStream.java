package io.rejoindb.records.routing;

import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.RecordPipeline;
import io.rejoindb.records.execution.write.WriteResult;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one connection that a {@link Forwarder} sends. Once one of them has been refused
 * or redirected, it sends no more: they could overtake the client's repetition of that one.
 */
public final class ForwardingStream {
  /** The connection. It is called on its own loop. */
  public interface Client {
    /** Returns null if the client is not authenticated. */
    ForwardedRequest.@Nullable ClientAttributes findAttributes();

    /** Closes the connection, and sends no reply from the first unanswered request on. */
    void abort();
  }

  private final Forwarder forwarder;
  private final int id;
  private final Client client;

  // The forwarder's monitor guards the fields below.
  private final ArrayDeque<Flight> flights = new ArrayDeque<>(2);
  private boolean isEnded;

  /** An unanswered request, and the router that waits for it. */
  private record Flight(Request request, TaskLoop loop, RecordPipeline.Listener listener) {
    void postCompletion(Runnable completion) {
      loop.execute(() -> {
        completion.run();
        listener.onProgress();
      });
    }
  }

  ForwardingStream(Forwarder forwarder, int id, Client client) {
    this.forwarder = forwarder;
    this.id = id;
    this.client = client;
  }

  /**
   * Returns whether it has sent the request of {@code exchange}, which then completes on {@code
   * loop}.
   */
  boolean tryForward(
      RequestRouter.Exchange exchange, TaskLoop loop, RecordPipeline.Listener listener) {
    Request request = exchange.getRequest();
    synchronized (forwarder) {
      Term term = isEnded ? null : forwarder.findTerm(id);
      if (term == null) {
        return false;
      }
      var attributes = client.findAttributes();
      List<byte[][]> commands = request.listCommands();
      if (attributes == null
          || commands.isEmpty()
          // A ForwardedRequest does not carry the argument of Request.requireSlot.
          || (!request.isWrite() && request.getKeySlot() != request.getSlot())
          || request.getSizeBytes() > ForwardedRequest.MAX_SIZE_BYTES
          // That covers the link's copy of the request, too.
          || !request
              .getReplyMemory()
              .tryReserveRemoteReply(request.getSizeBytes() + ForwardedRequest.MAX_SIZE_BYTES)) {
        isEnded = true;
        return false;
      }
      request.startFlight();
      flights.add(new Flight(request, loop, listener));
      forwarder
          .getLink()
          .sendRequest(
              new ForwardedRequest(
                  forwarder.getGeneration(),
                  term,
                  id,
                  attributes,
                  exchange.getVersion(),
                  request.getSlot(),
                  commands));
      return true;
    }
  }

  void end() {
    synchronized (forwarder) {
      isEnded = true;
    }
  }

  boolean hasUnansweredWrite() {
    return flights.stream().anyMatch(flight -> flight.request.isWrite());
  }

  void completeOldestRequest(@Nullable Reply reply) {
    Flight flight = flights.remove();
    if (reply == null) {
      isEnded = true;
      flight.postCompletion(() -> flight.request.complete(Request.Outcome.NOT_LEADER));
    } else if (RequestSequence.isNotApplied(reply) || WriteResult.isUnknownOutcome(reply)) {
      isEnded = true;
      flight.postCompletion(() -> flight.request.completeWithError(reply));
    } else {
      flight.postCompletion(() -> flight.request.completeWithReply(reply));
    }
  }

  /**
   * Ends the requests that will get no reply. A read after {@code UNKNOWNOUTCOME} must show the
   * outcome, so unless {@code isTermOver}, the client of a write gets a closed connection instead.
   */
  void abandonRequests(boolean isTermOver) {
    if (flights.isEmpty()) {
      return;
    }
    boolean hasWrite = hasUnansweredWrite();
    List<Request> requests = flights.stream().map(Flight::request).toList();
    flights
        .element()
        .postCompletion(() -> {
          if (hasWrite && !isTermOver) {
            client.abort();
          }
          (hasWrite ? WriteResult.UNKNOWN : WriteResult.NOT_LEADER).completeRequests(requests);
        });
    flights.clear();
  }
}
