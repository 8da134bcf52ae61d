package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.formatAll;
import static io.rejoindb.records.TestReplica.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PipelineTest extends ServingFixture {
  @Test
  void keepsReadsAndWritesOfOneSlotInOrder() {
    assertThat(
            formatAll(
                client.send(
                    "GET a", "SET a 1", "GET a", "DBSIZE", "INCR a", "GET a", "FLUSHALL", "GET a")))
        .containsExactly("nil", "OK", "1", "1", "2", "2", "OK", "nil");
  }

  @Test
  void keepsTheOrderOfReadBatchesThatShareAWorker() {
    client.call("SET a 1");
    client.setCanAcceptReplies(false);
    var first = client.send("GET missing");
    var second = client.send("KEYS *", "GET a");
    var third = client.send("GET a");
    client.waitForSubmission();
    assertThat(leader.connect().call("GET a")).isEqualTo("1");
    client.setCanAcceptReplies(true);
    var fourth = client.send("INCR a", "GET a");

    assertThat(formatAll(first)).containsExactly("nil");
    assertThat(formatAll(second)).containsExactly("[a]", "1");
    assertThat(formatAll(third)).containsExactly("1");
    assertThat(formatAll(fourth)).containsExactly("2", "2");
  }

  @Test
  void proposesLaterWritesWithoutWaitingForEarlierCommits() {
    leader.setCommitHeld(true);
    var first = client.send("SET a 1", "GET a", "GET b");
    waitUntil(() -> leader.getUncommittedCount() == 1);
    var second = client.send("GET a", "INCR a");
    waitUntil(() -> leader.getUncommittedCount() == 2);
    leader.setCommitHeld(false);
    assertThat(formatAll(first)).containsExactly("OK", "1", "nil");
    assertThat(formatAll(second)).containsExactly("1", "2");
  }

  @Test
  void holdsFailedConditionsAndDataErrorsUntilTheirEntryCommits() {
    leader.setCommitHeld(true);
    var write = client.send("SET a text");
    waitUntil(() -> leader.getUncommittedCount() == 1);
    var dependent = leader.connect().send("SET a other NX", "INCR a");
    waitUntil(() -> leader.getUncommittedCount() == 2);
    assertThat(leader.connect().call("GET a")).isEqualTo("nil");
    assertThat(dependent).noneMatch(CompletableFuture::isDone);

    failOver();
    assertThat(formatAll(write)).allMatch(reply -> reply.startsWith("UNKNOWNOUTCOME"));
    assertThat(formatAll(dependent)).allMatch(reply -> reply.startsWith("UNKNOWNOUTCOME"));
    assertThat(client.call("GET a")).isEqualTo("nil");
  }

  /** The caller submits a NOT_LEADER request again, and the read would then see the write. */
  @Test
  void readBeforeAWriteOfUnknownOutcomeIsNotExecutedAgain() {
    leader.setCommitHeld(true);
    var replies = client.send("GET a", "SET a 1");
    waitUntil(() -> leader.getUncommittedCount() == 1);

    failOver();
    assertThat(formatAll(replies))
        .map(reply -> reply.split(" ", 2)[0])
        .containsExactly("NOTAPPLIED", "UNKNOWNOUTCOME");
  }

  @Test
  void readWaitsUntilItsIndexIsApplied() {
    client.call("SET a 1");
    client.call("GET a");
    leader.setApplyHeld(true);
    assertThat(client.call("INCR a")).isEqualTo("2");
    assertThat(client.call("INCR a")).isEqualTo("3");
    TestConnection reader = leader.connect();
    var read = reader.send("GET a");
    reader.waitForSubmission();
    assertThat(read.getFirst()).isNotDone();
    leader.setApplyHeld(false);
    assertThat(formatAll(read)).containsExactly("3");
  }

  @Test
  void newLeaderExecutesNothingBeforeItsStartIndexIsApplied() {
    client.call("SET a 41");
    follower.setApplyHeld(true);
    failOver();
    var increment = client.send("INCR a");
    client.waitForSubmission();
    leader.setApplyHeld(false);
    assertThat(formatAll(increment)).containsExactly("42");
  }

  @Test
  void newSessionForgetsTheEffectsOfEntriesThatWereNotApplied() {
    leader.setCommitHeld(true);
    var lost = client.send("INCR a", "GET a");
    waitUntil(() -> leader.getUncommittedCount() == 1);
    leader.stopServing(ProposalCallback::onNotApplied);
    assertThat(formatAll(lost)).containsOnly("NOT_LEADER");
    assertThat(client.call("GET a")).isEqualTo("NOT_LEADER");
    leader.startServing().setCommitHeld(false);
    assertThat(client.call("INCR a")).isEqualTo("1");
  }

  @Test
  void pausesReadsWhileTheClientTakesNoReplies() {
    client.call("SET a 1");
    client.setCanAcceptReplies(false);
    var read = client.send("GET a");
    client.waitForSubmission();
    client.waitForSubmission();
    assertThat(read.getFirst()).isNotDone();
    client.setCanAcceptReplies(true);
    assertThat(formatAll(read)).containsExactly("1");
  }

  /** Random pipelines, while commits and applies stall at random, against a sequential model. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomPipelinesBehaveSequentially(long seed) {
    Random random = new Random(seed);
    Map<String, Integer> model = new HashMap<>();
    List<String> expected = new ArrayList<>();
    List<CompletableFuture<Reply>> replies = new ArrayList<>();
    for (int batch = 0; batch < 1000; batch++) {
      List<String> commands = new ArrayList<>();
      for (int count = random.nextInt(1, 12); count > 0; count--) {
        String key = "k" + random.nextInt(12);
        int choice = random.nextInt(100);
        if (choice < 25) {
          commands.add("INCR " + key);
          expected.add(model.merge(key, 1, Integer::sum).toString());
        } else if (choice < 30) {
          commands.add("DEL " + key);
          expected.add(model.remove(key) == null ? "0" : "1");
        } else if (choice < 31) {
          commands.add("DBSIZE");
          expected.add(Integer.toString(model.size()));
        } else {
          commands.add("GET " + key);
          expected.add(Objects.toString(model.get(key), "nil"));
        }
      }
      replies.addAll(client.send(commands.toArray(String[]::new)));
      client.waitForSubmission();
      leader.setCommitHeld(random.nextInt(4) == 0);
      leader.setApplyHeld(random.nextInt(4) == 0);
    }
    leader.setCommitHeld(false);
    leader.setApplyHeld(false);
    assertThat(formatAll(replies)).isEqualTo(expected);
  }

  /** More data than the cache holds, so that reads mix cached rows with stored ones. */
  @Test
  void concurrentReadsNeverSeeHalfATransactionOrGoBackInTime() throws Exception {
    int pairCount = 400;
    String padding = ":" + "x".repeat(2000);
    AtomicBoolean isDone = new AtomicBoolean();
    IntFunction<String> createWrite =
        step -> "MSET {%1$d}a %2$s {%1$d}b %2$s".formatted(step % pairCount, step + padding);
    callAll(pairCount, createWrite);
    try (ExecutorService readers = Executors.newFixedThreadPool(3)) {
      List<Future<?>> results = new ArrayList<>();
      for (int index = 0; index < 3; index++) {
        TestConnection reader = leader.connect();
        results.add(readers.submit(() -> checkPairs(reader, pairCount, isDone)));
      }
      for (int round = 1; round <= 40; round++) {
        int firstStep = round * pairCount;
        callAll(pairCount, step -> createWrite.apply(firstStep + step));
      }
      isDone.set(true);
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private static void checkPairs(TestConnection reader, int pairCount, AtomicBoolean isDone) {
    long[] lastSteps = new long[pairCount];
    do {
      int pair = ThreadLocalRandom.current().nextInt(pairCount);
      List<Reply> values =
          TestConnection.getElements(
              reader.execute(TestConnection.splitWords("MGET {%1$d}a {%1$d}b".formatted(pair))));
      assertThat(values.get(0)).isEqualTo(values.get(1));
      String value = TestConnection.format(values.get(0));
      long step = Long.parseLong(value.substring(0, value.indexOf(':')));
      assertThat(step).isGreaterThanOrEqualTo(lastSteps[pair]);
      lastSteps[pair] = step;
    } while (!isDone.get());
  }
}
