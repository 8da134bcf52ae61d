package io.rejoindb.records.routing;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The forwarded requests of one client connection, at the successor. Once it has declined one, it
 * executes no later write. It has no {@link ForwardingStream}, so a request makes one hop at most.
 */
final class ReceivedStream implements RequestRouter.Connection<ReceivedStream.Call> {
  private static final Reply DECLINED = Reply.error("ERR the forwarded request was declined");

  private final int id;
  private final Term term;
  private final RequestService service;
  private final ForwardingReceiver.Link link;
  private final RequestSequence sequence;
  private final SessionCheck sessionCheck = new SessionCheck();
  private final RequestRouter<Call> router;
  private final ArrayDeque<Call> calls = new ArrayDeque<>(2);

  static final class Call implements RequestRouter.Exchange {
    private final @Nullable Request request;
    private final RespVersion version;
    private final Reservation reservation;
    private boolean isDeclined;

    private Call(@Nullable Request request, RespVersion version, Reservation reservation) {
      this.request = request;
      this.version = version;
      this.reservation = reservation;
      isDeclined = request == null;
    }

    @Override
    public Request getRequest() {
      return requireNonNull(request);
    }

    /** A redirected client gets such an answer itself, from the process that it then asks. */
    @Override
    public void setReply(Reply reply) {
      isDeclined = true;
    }

    private boolean isAnswered() {
      return isDeclined
          || (getRequest().isDone() && getRequest().getOutcome() == Request.Outcome.REPLIED);
    }

    private void release() {
      if (request != null) {
        request.release(reservation);
      }
    }
  }

  ReceivedStream(
      int id,
      Term term,
      RequestService service,
      TaskLoop loop,
      LeaderLocator locator,
      MemoryAccount replyAccount,
      ForwardingReceiver.Link link) {
    this.id = id;
    this.term = term;
    this.service = service;
    this.link = link;
    sequence = new RequestSequence(replyAccount, ForwardedRequest.MAX_SIZE_BYTES);
    router = new RequestRouter<>(service, loop, locator, sequence, sessionCheck, this);
  }

  /** Adds the {@code request} that {@code forwarded} carries, or with null, declines it. */
  void addRequest(ForwardedRequest forwarded, @Nullable Request request, Reservation reservation) {
    Call call = new Call(request, forwarded.version(), reservation);
    calls.add(call);
    ClientWatermark watermark = forwarded.client().watermark();
    if (request == null || isInOtherTerm()) {
      declineUnstartedRequests();
    } else if (sessionCheck.findError() == null
        && !Objects.equals(watermark, sessionCheck.findWatermark())) {
      sessionCheck.resetCheck(watermark, null);
    }
    if (request != null) {
      sequence.setIndependentWrites(forwarded.client().hasIndependentWrites());
      sequence.addRequest(request);
      router.addExchange(call);
    }
    onProgress();
  }

  void close() {
    router.close();
    calls.forEach(Call::release);
    calls.clear();
  }

  @Override
  public void onProgress() {
    if (isInOtherTerm()) {
      declineUnstartedRequests();
    }
    router.routeHeldRequests();
    if (sessionCheck.findError() != null) {
      router.routeHeldRequests();
    }
    router.flush();
    while (!calls.isEmpty() && calls.element().isAnswered()) {
      Call call = calls.remove();
      link.sendReply(
          new ForwardedReply(
              id, call.version, call.isDeclined ? null : call.getRequest().getReply()),
          call::release);
    }
  }

  @Override
  public boolean canAcceptReplies() {
    return true;
  }

  /** The request was rolled back, because its reply exceeds the limit or the budget. */
  @Override
  public boolean reserveReplyMemory(Call call) {
    declineUnstartedRequests();
    return false;
  }

  @Override
  public Reply redirectToGroup(int slot, @Nullable GroupId owner) {
    declineUnstartedRequests();
    return DECLINED;
  }

  private boolean isInOtherTerm() {
    ServingSession session = service.findSession();
    return session != null && !session.term().equals(term);
  }

  private void declineUnstartedRequests() {
    sessionCheck.resetCheck(null, DECLINED);
  }
}
