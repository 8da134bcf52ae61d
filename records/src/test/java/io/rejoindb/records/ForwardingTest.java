package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.request.ClientWatermark;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.records.routing.ForwardedRequest;
import io.rejoindb.resp.HashSlots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ForwardingTest extends ForwardingFixture {
  private static final String LARGE_VALUE = "v".repeat(ForwardedRequest.MAX_SIZE_BYTES);

  @Test
  void passesHeldRequestsToTheSuccessorWhichHoldsThemUntilItServes() {
    Client client = new Client().send("SET a 1", "INCR a", "GET a");
    assertThat(forwardedCount).isZero();
    announceLeader(SUCCESSOR, 2);
    client.onProgress();
    assertThat(awaitReplies(client)).isEmpty();

    startServing(successor, 2);
    receiver.onLeaderChanged();

    assertThat(awaitReplies(client)).containsExactly("OK", "2", "2");
    assertThat(former.log).isEmpty();
  }

  @Test
  void redirectsConnectionsGraduallyAndThenClosesTheLink() {
    handOver();
    List<Client> clients = Stream.generate(() -> new Client()).limit(100).toList();
    List<Long> redirectedCounts = new ArrayList<>();
    for (int delayMillis : List.of(40, 110, 100, 100)) {
      former.advanceTime(Duration.ofMillis(delayMillis));
      clients.forEach(client -> client.send("GET a"));
      deliverAll();
      redirectedCounts.add(
          clients.stream().filter(client -> client.getReplies().contains("MOVED")).count());
    }

    assertThat(redirectedCounts).startsWith(0L).endsWith(100L);
    assertThat(redirectedCounts.get(1)).isBetween(30L, 37L);
    assertThat(redirectedCounts.get(2)).isBetween(63L, 70L);
    passReplyTimeout();
    assertThat(isLinkClosed).isTrue();
  }

  @Test
  void forwardsNothingIfAnotherMemberTakesOver() {
    announceLeader(THIRD, 2);
    announceLeader(SUCCESSOR, 3);

    assertThat(awaitReplies(new Client().send("SET a 1"))).containsExactly("MOVED");
    assertThat(forwardedCount).isZero();
  }

  @Test
  void forwardsNothingOnceItIsNoVoter() {
    Client client = handOver();
    formerMembership = createMembership(Role.LEARNER);
    announceLeader(SUCCESSOR, 2);

    assertThat(awaitReplies(client.send("SET a 1"))).containsExactly("MOVED");
    assertThat(forwardedCount).isZero();
  }

  @Test
  void forwardsNothingOnceItsCoreHasStopped() {
    Client client = handOver();
    forwarder.onViewChanged(false, null, null);
    client.send("SET a 1");

    assertThat(forwardedCount).isZero();
    assertThat(isLinkClosed).isTrue();
  }

  @Test
  void successorDeclinesANonVoterAndEveryLaterWriteOfThatStream() {
    Client client = handOver().send("SET a 1", "SET b 1");
    successorMembership = createMembership(Role.LEARNER);
    receiver.onRequest(sentRequests.remove());
    successorMembership = formerMembership;

    assertThat(awaitReplies(client)).containsExactly("MOVED", "MOVED");
    assertThat(successor.log).isEmpty();
  }

  @Test
  void successorThatDoesNotLeadDeclinesInsteadOfForwarding() {
    announceLeader(SUCCESSOR, 2);
    successorLocator.leader = THIRD;

    assertThat(awaitReplies(new Client().send("SET a 1"))).containsExactly("MOVED");
    assertThat(forwardedCount).isOne();
  }

  @Test
  void successorExecutesNothingInALaterTerm() {
    announceLeader(SUCCESSOR, 2);
    Client held = new Client().send("SET a 1");
    deliverRequests();
    Client delayed = new Client().send("SET b 1");
    startServing(successor, 4);
    receiver.onLeaderChanged();

    assertThat(awaitReplies(held)).containsExactly("MOVED");
    assertThat(awaitReplies(delayed)).containsExactly("MOVED");
    assertThat(successor.log).isEmpty();
  }

  @Test
  void successorChecksTheClientsRole() {
    Client client = handOver();
    client.role = AccessRole.READ_ONLY;

    assertThat(awaitReplies(client.send("GET a", "SET a 1"))).containsExactly("nil", "MOVED");
    assertThat(successor.log).isEmpty();
  }

  @Test
  void successorChecksTheClientsWatermark() {
    Client client = handOver();
    client.sessionCheck.resetCheck(new ClientWatermark(HISTORY.id(), 0, LogIndex.ZERO), null);
    assertThat(awaitReplies(client.send("GET a"))).containsExactly("nil");
    client.sessionCheck.resetCheck(new ClientWatermark(HISTORY.id(), 0, new LogIndex(9)), null);

    assertThat(awaitReplies(client.send("GET a"))).endsWith("MOVED");
  }

  @Test
  void lostWriteIsNotRepeatedAndHasAnUnknownOutcomeOnceItsTermIsOver() {
    Client client = handOver().send("GET a", "INCR a");
    forwarder.onLinkClosed();
    client.send("INCR a");
    former.advanceTime(Duration.ofSeconds(1));
    assertThat(client.getReplies()).isEmpty();

    announceLeader(THIRD, 3);
    former.runUntilIdle();

    assertThat(client.getReplies()).containsExactly("NOTAPPLIED", "UNKNOWNOUTCOME", "NOTAPPLIED");
    assertThat(client.isAborted).isFalse();
    assertThat(forwardedCount).isEqualTo(2);
  }

  @Test
  @ExpectedToFail(
      value = "A forwarded write has no token, so its lost reply cannot be requested again",
      withExceptions = AssertionError.class)
  void writeWhoseReplyWasLostGetsItFromTheLeaderOfALaterTerm() {
    Client client = handOver().send("INCR a");
    deliverRequests();
    sentReplies.clear();
    receiver.close();
    forwarder.onLinkClosed();

    successor.service.stopServing();
    startServing(successor, 3);
    announceLeader(SUCCESSOR, 3);

    assertThat(awaitReplies(client)).containsExactly("1");
    assertThat(successor.call("GET a")).isEqualTo("1");
  }

  @Test
  void lostWriteThatCouldStillTakeEffectClosesTheConnection() {
    Client client = handOver().send("INCR a");
    passReplyTimeout();

    assertThat(client.isAborted).isTrue();
  }

  @Test
  void readsTheRepliesThatArrivedWhileItWasPaused() {
    Client client = handOver().send("INCR a");
    former.advanceTime(Duration.ofMinutes(1));

    assertThat(awaitReplies(client)).containsExactly("1");
  }

  @Test
  void lostReadIsRedirected() {
    Client client = handOver().send("GET a");
    forwarder.onLinkClosed();

    assertThat(awaitReplies(client)).containsExactly("MOVED");
  }

  @Test
  void deliversRepliesOfASuccessorThatHandsOverItself() {
    Client client = handOver().send("INCR a");
    announceLeader(THIRD, 3);
    former.advanceTime(Duration.ofMillis(10));

    assertThat(awaitReplies(client.send("INCR a"))).containsExactly("1", "MOVED");
  }

  @Test
  void forwardsNothingWhileALocalWriteIsInFlight() {
    startServing(former, 1);
    former.isCommitHeld = true;
    Client client = new Client().send("SET a 1");
    former.runUntilIdle();
    former.service.stopServing();
    handOver();
    assertThat(awaitReplies(client.send("SET a 2"))).isEmpty();
    assertThat(forwardedCount).isZero();

    former.releaseAll();

    assertThat(awaitReplies(client)).containsExactly("OK", "OK");
  }

  @Test
  void executesNothingLocallyWhileAForwardedWriteIsInFlight() {
    Client client = handOver().send("SET a 1");
    startServing(former, 3);
    announceLeader(FORMER, 3);
    client.send("SET a 2");
    former.runUntilIdle();
    assertThat(former.log).isEmpty();

    assertThat(awaitReplies(client)).containsExactly("OK", "OK");
    assertThat(former.call("GET a")).isEqualTo("2");
  }

  @Test
  void forwardsNothingAfterARedirection() {
    Client client = handOver().send("SET a 1", "SET a " + LARGE_VALUE, "SET a 3");
    assertThat(awaitReplies(client)).containsExactly("OK", "MOVED", "MOVED");

    assertThat(awaitReplies(client.send("SET a 4"))).endsWith("MOVED");
    assertThat(successor.call("GET a")).isEqualTo("1");
  }

  @Test
  void forwardsNothingAfterARedirectionThatPrecededTheVote() {
    formerLocator.leader = SUCCESSOR;
    Client client = new Client().send("SET a 1");
    handOver();

    assertThat(awaitReplies(client.send("SET a 2"))).containsExactly("MOVED", "MOVED");
  }

  @Test
  void rollsBackAWriteWithALargeReplyAndThoseBehindIt() {
    Client client = handOver();
    successor.call("SET a " + LARGE_VALUE);

    assertThat(awaitReplies(client.send("INCR b", "GETDEL a", "INCR b")))
        .containsExactly("1", "MOVED", "MOVED");
    assertThat(successor.call("EXISTS a")).isEqualTo("1");
    assertThat(successor.call("GET b")).isEqualTo("1");
  }

  @Test
  void refusalAtTheSuccessorStopsTheWritesInTransit() {
    announceLeader(SUCCESSOR, 2);
    Client client = new Client().send("SET a 1", "SET b 1");
    receiver.onRequest(sentRequests.remove());
    successor.advanceTime(successorLocator.getHoldTimeout());
    startServing(successor, 2);

    assertThat(awaitReplies(client)).containsExactly("NOTAPPLIED", "NOTAPPLIED");
    assertThat(awaitReplies(client.send("SET c 1"))).hasSize(3).endsWith("NOTAPPLIED");
    assertThat(successor.log).isEmpty();
  }

  @Test
  void overloadAtTheSuccessorStopsTheWritesInTransit() {
    successor.heldPools.add(Workers.Pool.SHORT_READS);
    Client client = handOver().send("SET a 1", "SET b 1");
    receiver.onRequest(sentRequests.remove());
    successor.runUntilIdle();
    successor.advanceTime(SteppedReplica.MAX_QUEUE_DELAY);
    successor.releaseAll();

    assertThat(awaitReplies(client)).containsExactly("NOTAPPLIED", "NOTAPPLIED");
    assertThat(successor.call("EXISTS b")).isEqualTo("0");
  }

  @Test
  void forwardsATransactionButNeitherWatchNorAWatchedTransaction() {
    List<Request> queued = Stream.of("INCR a", "GET a").map(TestConnection::parseRequest).toList();
    Client plain = handOver().send(List.of(Request.exec(queued, null)));
    Client watched = new Client().send(List.of(Request.exec(queued, new WatchSet())));
    Client watching =
        new Client()
            .send(List.of(Request.watch(new WatchSet(), TestConnection.splitWords("WATCH a"), 0)));

    assertThat(awaitReplies(plain)).containsExactly("[1 1]");
    assertThat(awaitReplies(watched)).containsExactly("MOVED");
    assertThat(awaitReplies(watching)).containsExactly("MOVED");
  }

  /** The successor would select the variant by the connection's role, which may have changed. */
  @Test
  void redirectsATransactionOfTheReadOnlyUser() {
    byte[][] words = TestConnection.splitWords("RJ.TXN a DO 2 INCR a");
    CommandSpec command = CommandSpecs.find(words[0]).resolveVariant(AccessRole.READ_ONLY);
    int slot = HashSlots.computeSlot(words[1]);
    Client single = handOver().send(List.of(Request.of(command, words, slot)));
    Client queued =
        new Client().send(List.of(Request.exec(List.of(Request.of(command, words, slot)), null)));

    assertThat(awaitReplies(single)).containsExactly("MOVED");
    assertThat(awaitReplies(queued)).containsExactly("MOVED");
  }

  @Test
  void redirectsWhatExceedsTheMemoryBudgetAndFreesEverything() {
    Client client = handOver().send(Collections.nCopies(1_000, "INCR a").toArray(String[]::new));
    assertThat(budget.getReservedBytes()).isBetween(1L, budget.getLimitBytes());

    assertThat(awaitReplies(client).indexOf("MOVED")).isEqualTo(forwardedCount).isPositive();
    assertThat(successor.call("GET a")).isEqualTo("" + forwardedCount);
    client.calls.forEach(
        call -> call.request.release(budget.openAccount(MemoryUse.REQUESTS).createReservation()));
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void closedReceiverDropsAndFreesItsHeldRequests() {
    announceLeader(SUCCESSOR, 2);
    new Client().send("SET a " + "v".repeat(20_000));
    long forwarderBytes = budget.getReservedBytes();
    deliverRequests();
    assertThat(budget.getReservedBytes()).isGreaterThan(forwarderBytes);

    receiver.close();
    startServing(successor, 2);
    receiver.onLeaderChanged();
    successor.runUntilIdle();

    assertThat(successor.log).isEmpty();
    assertThat(budget.getReservedBytes()).isEqualTo(forwarderBytes);
  }
}
