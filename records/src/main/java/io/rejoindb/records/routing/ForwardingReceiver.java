package io.rejoindb.records.routing;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.request.Request;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Executes the requests of one {@link Forwarder}, each stream like a connection of its own. It is
 * confined to the loop on which sessions start, so the term cannot change after it was checked.
 */
public final class ForwardingReceiver {
  /** The connection to the forwarder. */
  public interface Link {
    /** Returns whether the latest membership has the forwarder's {@code generation} as a voter. */
    boolean isVoter(GenerationId generation);

    /** Runs {@code onSent}, on the loop, once {@code reply} takes no more memory. */
    void sendReply(ForwardedReply reply, Runnable onSent);
  }

  private final RequestService service;
  private final TaskLoop loop;
  private final LeaderLocator locator;
  private final Link link;
  private final MemoryAccount requestAccount;
  private final MemoryAccount replyAccount;
  private final Map<Integer, ReceivedStream> streams = new LinkedHashMap<>();

  public ForwardingReceiver(
      RequestService service,
      TaskLoop loop,
      LeaderLocator locator,
      MemoryBudget budget,
      Link link) {
    this.service = service;
    this.loop = loop;
    this.locator = locator;
    this.link = link;
    requestAccount = budget.openAccount(MemoryUse.REQUESTS);
    replyAccount = budget.openAccount(MemoryUse.REPLIES);
  }

  public void onRequest(ForwardedRequest forwarded) {
    Request request = link.isVoter(forwarded.generation()) ? forwarded.createRequest() : null;
    Reservation reservation = requestAccount.createReservation();
    boolean isAccepted = request != null && reservation.tryResize(request.getSizeBytes());
    streams
        .computeIfAbsent(
            forwarded.streamId(),
            id ->
                new ReceivedStream(
                    id, forwarded.term(), service, loop, locator, replyAccount, link))
        .addRequest(forwarded, isAccepted ? request : null, reservation);
  }

  /** Must be called after the session or the known leader has changed. */
  public void onLeaderChanged() {
    streams.values().forEach(ReceivedStream::onProgress);
  }

  /** Drops the requests that have not started. It must not be called within a call of the link. */
  public void close() {
    streams.values().forEach(ReceivedStream::close);
    streams.clear();
  }
}
