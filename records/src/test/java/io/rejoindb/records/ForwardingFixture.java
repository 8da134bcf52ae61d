package io.rejoindb.records;

import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.routing.ForwardedReply;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.records.routing.Forwarder;
import io.rejoindb.records.routing.ForwardingReceiver;
import io.rejoindb.records.routing.ForwardingStream;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;

/** A leader whose session has just ended, its standby, and a link that delivers on request. */
abstract class ForwardingFixture implements Forwarder.Link, ForwardingReceiver.Link {
  static final History HISTORY = History.createInitial(new HistoryId(new UUID(0, 0)));
  static final Address ADDRESS = new Address("localhost", 7000);
  static final MemberName FORMER = new MemberName("former");
  static final MemberName SUCCESSOR = new MemberName("successor");
  static final MemberName THIRD = new MemberName("third");
  static final GenerationId GENERATION = new GenerationId(new UUID(1, 1));

  final SteppedReplica former = new SteppedReplica();
  final SteppedReplica successor = new SteppedReplica();
  final FixedLocator formerLocator = new FixedLocator(Duration.ofMillis(1_500));
  final FixedLocator successorLocator = new FixedLocator(Duration.ofMillis(1_500));
  final MemoryBudget budget = new MemoryBudget(16 << 20);
  final ArrayDeque<ForwardedRequest> sentRequests = new ArrayDeque<>();
  final ArrayDeque<ForwardedReply> sentReplies = new ArrayDeque<>();

  Forwarder forwarder;
  ForwardingReceiver receiver;
  Membership formerMembership = createMembership(Role.VOTER);
  Membership successorMembership = formerMembership;
  int forwardedCount;
  boolean isLinkClosed;

  /** A connection to the former leader. */
  final class Client extends SteppedConnection implements ForwardingStream.Client {

    AccessRole role = AccessRole.APPLICATION;
    boolean isAborted;

    Client() {
      super(former, budget, formerLocator);
    }

    @Override
    Client send(String... commands) {
      return send(Stream.of(commands).map(TestConnection::parseRequest).toList());
    }

    Client send(List<Request> requests) {
      if (getReplies().size() == calls.size()) {
        router.endRefusal();
      }
      sendRequests(requests);
      return this;
    }

    /** Returns of an error only its code. */
    @Override
    String formatReply(Reply reply) {
      return reply instanceof Reply.SimpleError error ? error.code() : super.formatReply(reply);
    }

    @Override
    public @Nullable ForwardingStream findForwardingStream() {
      return forwarder.findStream(this);
    }

    @Override
    public ForwardedRequest.ClientAttributes findAttributes() {
      return new ForwardedRequest.ClientAttributes(
          role, sessionCheck.findWatermark(), sequence.hasIndependentWrites());
    }

    @Override
    public void abort() {
      isAborted = true;
    }
  }

  @BeforeEach
  final void endSession() {
    former.service.stopServing();
    successor.service.stopServing();
    forwarder =
        new Forwarder(
            FORMER, GENERATION, new StandbyHint(SUCCESSOR, ADDRESS, false), former.loop, this);
    receiver =
        new ForwardingReceiver(successor.service, successor.loop, successorLocator, budget, this);
  }

  static Membership createMembership(Role role) {
    return new Membership(
        List.of(Seat.createAbsent(FORMER, MemberKind.DATA).admit(role, GENERATION, ADDRESS)));
  }

  static void startServing(SteppedReplica replica, long term) {
    replica.service.startServing(
        new ServingSession(term, HISTORY, new Term(term), new LogIndex(replica.log.size())),
        replica.store);
  }

  final void announceLeader(MemberName name, long term) {
    forwarder.onViewChanged(
        name.equals(FORMER), new LeaderHint(name, ADDRESS, new Term(term)), formerMembership);
    formerLocator.leader = name.equals(FORMER) ? null : name;
  }

  /** Makes the successor serve in term 2, and returns a new client of the former leader. */
  final Client handOver() {
    announceLeader(SUCCESSOR, 2);
    startServing(successor, 2);
    return new Client();
  }

  final void deliverRequests() {
    while (!sentRequests.isEmpty()) {
      receiver.onRequest(sentRequests.remove());
    }
    successor.runUntilIdle();
  }

  final void deliverAll() {
    do {
      deliverRequests();
      while (!sentReplies.isEmpty()) {
        forwarder.onReply(sentReplies.remove());
      }
      former.advanceTime(Duration.ZERO);
      former.advanceTime(Duration.ofMillis(1));
    } while (!sentRequests.isEmpty());
  }

  final void passReplyTimeout() {
    for (int step = 0; step < 19; step++) {
      former.advanceTime(Duration.ofMillis(100));
    }
  }

  final List<String> awaitReplies(Client client) {
    deliverAll();
    return client.getReplies();
  }

  @Override
  public final void sendRequest(ForwardedRequest request) {
    sentRequests.add(request);
    forwardedCount++;
  }

  @Override
  public final void close() {
    isLinkClosed = true;
  }

  @Override
  public final boolean isVoter(GenerationId generation) {
    return successorMembership.isVoter(FORMER, generation);
  }

  @Override
  public final void sendReply(ForwardedReply reply, Runnable onSent) {
    sentReplies.add(reply);
    onSent.run();
  }
}
