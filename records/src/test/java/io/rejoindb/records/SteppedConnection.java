package io.rejoindb.records;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.LeaderLocator;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.records.routing.SessionCheck;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connection to a {@link SteppedReplica}. */
class SteppedConnection implements RequestRouter.Connection<SteppedConnection.Call> {
  final SessionCheck sessionCheck = new SessionCheck();
  final RequestRouter<Call> router;
  final RequestSequence sequence;
  private final boolean usesSequence;
  final List<Call> calls = new ArrayList<>();
  boolean isReading = true;

  static final class Call implements RequestRouter.Exchange {
    final Request request;
    private @Nullable Reply routerReply;

    Call(Request request) {
      this.request = request;
    }

    @Override
    public Request getRequest() {
      return request;
    }

    @Nullable Reply findReply() {
      return routerReply == null
              && request.isDone()
              && request.getOutcome() == Request.Outcome.REPLIED
          ? request.getReply()
          : routerReply;
    }

    @Override
    public void setReply(Reply reply) {
      routerReply = reply;
    }
  }

  /** Creates a connection none of whose replies is streamed or deferred. */
  SteppedConnection(SteppedReplica replica) {
    this(replica, null);
  }

  SteppedConnection(SteppedReplica replica, @Nullable MemoryBudget budget) {
    this(replica, budget, new FixedLocator(Duration.ofSeconds(2)));
  }

  SteppedConnection(SteppedReplica replica, @Nullable MemoryBudget budget, LeaderLocator locator) {
    usesSequence = budget != null;
    sequence =
        new RequestSequence(
            requireNonNullElse(budget, new MemoryBudget(0)).openAccount(MemoryUse.REPLIES));
    router =
        new RequestRouter<>(replica.service, replica.loop, locator, sequence, sessionCheck, this);
  }

  SteppedConnection send(String... commands) {
    return sendRequests(Stream.of(commands).map(TestConnection::parseRequest).toList());
  }

  SteppedConnection sendTransaction(List<String> commands) {
    List<Request> queued = commands.stream().map(TestConnection::parseRequest).toList();
    return sendRequests(List.of(Request.exec(queued, null)));
  }

  SteppedConnection sendRequests(List<Request> requests) {
    for (Request request : requests) {
      if (usesSequence) {
        sequence.addRequest(request);
      }
      calls.add(new Call(request));
      router.addExchange(calls.getLast());
    }
    onProgress();
    return this;
  }

  /** Returns the replies up to the first that is not known yet. */
  List<String> getReplies() {
    return calls.stream()
        .map(Call::findReply)
        .takeWhile(Objects::nonNull)
        .map(this::formatReply)
        .toList();
  }

  String formatReply(Reply reply) {
    return TestConnection.format(reply);
  }

  @Override
  public void onProgress() {
    router.routeHeldRequests();
    router.flush();
  }

  @Override
  public boolean canAcceptReplies() {
    return isReading;
  }

  @Override
  public boolean reserveReplyMemory(Call call) {
    return call.getRequest().getReplyMemory().tryReserveMissingBytes(() -> {});
  }

  @Override
  public Reply redirectToGroup(int slot, @Nullable GroupId owner) {
    return Reply.error("MOVED " + owner);
  }
}
