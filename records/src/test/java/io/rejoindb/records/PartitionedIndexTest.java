package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.SteppedCluster.Message;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.lookup.BuildState;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.partition.PartitionRequest;
import io.rejoindb.records.partition.RowOperation;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The records are in the slot of {r}, which is the only one that their group owns. */
class PartitionedIndexTest {
  private static final IndexDefinition INDEX =
      IndexDefinition.parse(
          7, List.of(TestConnection.splitWords("i PREFIX 1 {r}o SCHEMA tag TAG PARTITIONED")));

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group rowGroup = cluster.groups.get(0);
  private final Group recordGroup = cluster.groups.get(1);
  private long catalogVersion;

  PartitionedIndexTest() {
    rowGroup.moveSlots(SteppedCluster.getSlotOfTag("{r}"), recordGroup);
  }

  @Test
  void everyKindOfWriteWaitsForItsRow() {
    createIndex();
    recordGroup.call("HSET {r}source tag a");
    SteppedConnection dump = recordGroup.replica.start("DUMP {r}source");
    byte[] payload = ((Reply.Bulk) dump.calls.getFirst().findReply()).toBytes();

    cluster.isHeld = carries(RowOperation.Kind.PUT);
    List<SteppedConnection> connections =
        List.of(
            connect().send("HSET {r}o1 tag a"),
            connect().sendTransaction(List.of("HSET {r}o2 other x", "HSETNX {r}o2 tag A")),
            connect().send("RJ.TXN {r} DO 4 HSET {r}o3 tag b,a"),
            connect().send("EVAL redis.call('HSET',KEYS[1],'tag','a') 1 {r}o4"),
            connect().send("COPY {r}source {r}o5"),
            connect().send("RJ.LOAD {r}o6 hash tag a large " + "x".repeat(2 << 20)),
            connect().sendRequests(List.of(createRequest("RESTORE {r}o7 0", payload))));
    cluster.runFor(Duration.ofMillis(100));
    assertThat(recordGroup.call("KEYS {r}o*")).isEqualTo("[]");

    cluster.isHeld = _ -> false;
    connections.forEach(this::waitForReplies);
    recordGroup.call("RENAME {r}source {r}o8");
    assertThat(lookUp("a")).isEqualTo("[{r}o1 {r}o2 {r}o3 {r}o4 {r}o5 {r}o6 {r}o7 {r}o8]");
    assertThat(lookUp("b")).isEqualTo("[{r}o3]");
  }

  @Test
  void writeThatKeepsTheTagNeedsNoOtherGroup() {
    createIndex();
    recordGroup.call("HSET {r}o tag a");
    cluster.isHeld = _ -> true;
    assertThat(
            waitForReplies(
                connect()
                    .send("HSET {r}o tag A other x", "EXPIRE {r}o 100", "HSET {r}unindexed tag b")))
        .containsExactly("1", "1", "1");
    assertThat(cluster.messages).isEmpty();
  }

  @Test
  void pipelineKeepsItsOrderAndSharesTheCommitsOfItsRows() {
    createIndex();
    int rowEntryCount = rowGroup.replica.log.size();
    String[] commands =
        IntStream.range(0, 200)
            .mapToObj(number ->
                number % 2 == 0 ? "HSET {r}o" + number + " tag t" + number : "INCR {r}counter")
            .toArray(String[]::new);

    assertThat(waitForReplies(connect().send(commands)))
        .isEqualTo(
            IntStream.range(0, 200).mapToObj(n -> n % 2 == 0 ? "1" : "" + (n / 2 + 1)).toList());
    assertThat(countRows()).isEqualTo(100);
    assertThat(rowGroup.replica.log.size() - rowEntryCount).isLessThan(10);
  }

  @Test
  void writeWithoutItsRowIsRefusedAndLeavesItsTokenUnused() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    String write = "RJ.ONCE {r}o token HINCRBY {r}o tag 1";
    assertThat(waitForReplies(connect().send(write, "SET {r}later x")))
        .allMatch(reply -> reply.startsWith("NOTAPPLIED the row of a partitioned index"));

    cluster.isHeld = _ -> false;
    assertThat(waitForReplies(connect().send(write, write, "EXISTS {r}later")))
        .containsExactly("1", "1", "0");
    assertThat(lookUp("1")).isEqualTo("[{r}o]");
  }

  @Test
  void routerIsRefusedSoonAndItsRetryFindsTheRow() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    SteppedConnection router = connect();
    router.sequence.setIndependentWrites(true);
    router.sequence.setShared();
    router.send("HSET {r}o tag a", "SET {r}unrelated x");
    cluster.runFor(Duration.ofMillis(60));
    assertThat(router.getReplies())
        .satisfiesExactly(
            first -> assertThat(first).startsWith("NOTAPPLIED"),
            second -> assertThat(second).isEqualTo("OK"));

    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofMillis(10));
    cluster.isHeld = _ -> true;
    assertThat(waitForReplies(router.send("HSET {r}o tag a"))).endsWith("1");
  }

  @Test
  void delayedRemovalSparesTheRowOfALaterWriteDespiteADuplicatedPut() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    SteppedConnection first = connect().send("HSET {r}o tag a");
    cluster.runUntil(() -> !cluster.messages.isEmpty());
    Message put = cluster.messages.getFirst();
    cluster.isHeld = carries(RowOperation.Kind.REMOVE);
    waitForReplies(first);

    recordGroup.call("DEL {r}o");
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    recordGroup.call("HSET {r}o tag a");
    cluster.messages.add(new Message(put.target(), put.request(), _ -> {}));
    cluster.runFor(Duration.ofMillis(10));
    cluster.isHeld = _ -> false;
    cluster.runFor(Duration.ofMillis(10));
    assertThat(lookUp("a")).isEqualTo("[{r}o]");
  }

  @Test
  void rowsAreRemovedAfterChangesFlushesAndDrops() {
    createIndex();
    waitForReplies(
        connect()
            .send(
                "HSET {r}o1 tag a",
                "HSET {r}o2 tag a",
                "HSET {r}o3 tag a",
                "HSET {r}o1 tag b",
                "PEXPIRE {r}o2 50",
                "SET {r}o3 x"));
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(countRows()).isEqualTo(1);

    rowGroup.call("FLUSHALL");
    assertThat(lookUp("b")).isEqualTo("[{r}o1]");
    recordGroup.call("FLUSHALL");
    cluster.runUntil(() -> countRows() == 0);

    writeRecords(3_000);
    setCatalog(List.of(INDEX.markDropping()), rowGroup, recordGroup);
    assertThat(lookUp("t1")).isEqualTo("nil");
    setCatalog(List.of(), rowGroup, recordGroup);
    cluster.runFor(Duration.ofSeconds(12));
    assertThat(countRows()).isZero();
  }

  @Test
  void buildResumesAtItsPositionAndTakesOversizedFields() {
    writeRecords(3_000);
    String manyTags = String.join(",", IntStream.range(0, 5_000).mapToObj(n -> "m" + n).toList());
    recordGroup.call("HSET {r}oz tag " + manyTags);
    setCatalog(List.of(INDEX), rowGroup);
    cluster.runUntil(() -> countRows() > 1_500);
    assertThat(lookUp("t0")).startsWith("INDEXBUILDING");

    cluster.isHeld = carries(RowOperation.Kind.PUT);
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    cluster.messages.removeIf(cluster.isHeld);
    recordGroup.replica.restartSession();
    cluster.runUntil(() -> cluster.messages.stream().anyMatch(cluster.isHeld));
    assertThat(cluster.messages.stream().flatMap(message -> listOperations(message).stream()))
        .noneMatch(put -> new String(put.row().bytes(), ISO_8859_1).endsWith("{r}o0"));

    cluster.isHeld = _ -> false;
    waitForBuild();
    assertThat(countRows()).isEqualTo(8_000);
    assertThat(recordGroup.call("HSET {r}oz other x")).isEqualTo("1");
    assertThat(recordGroup.call("HSET {r}o0 tag " + manyTags)).contains("expected at most 4096");
  }

  @Test
  void requestWithTooManyRowsFailsWithoutEffect() {
    createIndex();
    String script = "for\ti=1,20000\tdo\tredis.call('HSET','{r}o'..i,'tag',i)\tend";
    assertThat(recordGroup.call("RJ.TXN {r} DO 4 EVAL " + script + " 1 {r}"))
        .contains("values to partitioned indexes; split it");
    assertThat(recordGroup.call("DBSIZE")).isEqualTo("0");
  }

  @Test
  void largeRequestsDoNotDisplaceEachOthersPermits() {
    createIndex();
    String tags = createTags(1_000);
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    List<SteppedConnection> connections =
        IntStream.range(0, 40)
            .mapToObj(number -> connect().send("HSET {r}o" + number + " tag " + tags))
            .toList();
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.messages.stream().mapToInt(message -> listOperations(message).size()).sum())
        .isBetween(10_000, 20_000);

    cluster.isHeld = _ -> false;
    assertThat(connections)
        .allSatisfy(each -> assertThat(waitForReplies(each)).containsExactly("1"));
  }

  @Test
  void restoreFromDifferentMomentsIsRefusedUntilItIsRebuilt() {
    createIndex();
    int earlyEntryCount = rowGroup.replica.log.size();
    recordGroup.call("HSET {r}o tag a");

    recordGroup.restoreBackup(recordGroup.replica.log.size());
    rowGroup.restoreBackup(earlyEntryCount);
    cluster.isHeld = _ -> true;
    assertThat(lookUp("a")).startsWith("INDEXBUILDING");
    cluster.isHeld = _ -> false;
    waitForBuild();
    assertThat(lookUp("a")).isEqualTo("[{r}o]");
  }

  @Test
  void recordThatAForcedRecoveryBringsBackIsFoundAgain() {
    createIndex();
    recordGroup.call("HSET {r}o tag a");
    int earlyEntryCount = recordGroup.replica.log.size();
    recordGroup.call("DEL {r}o");
    cluster.runUntil(() -> countRows() == 0);

    recordGroup.forceRecover(earlyEntryCount);
    cluster.isHeld = _ -> true;
    cluster.assignSlots();
    assertThat(lookUp("a")).startsWith("INDEXBUILDING");
    cluster.isHeld = _ -> false;
    waitForBuild();
    assertThat(lookUp("a")).isEqualTo("[{r}o]");

    cluster.isHeld = _ -> true;
    cluster.assignSlots();
    assertThat(lookUp("a")).as("a ballot without a loss").isEqualTo("[{r}o]");
  }

  @Test
  void addedGroupAnswersAsSoonAsItHasTheRows() {
    createIndex();
    recordGroup.call("HSET {r}o tag a");
    Group added = cluster.addGroup();
    cluster.assignSlots();
    int slot = LookupTerms.getSlot(computeTerm("a"));
    rowGroup.moveSlots(SlotSet.ofRange(slot, slot), added);
    assertThat(lookUp("a")).isEqualTo("[{r}o]");
    assertThat(countRows()).isZero();
  }

  /** {@code restore-records} and {@code import} write each hash with {@code RJ.LOAD}. */
  @Test
  void recordThatPredatesItsIndexCanBeLoadedAgain() {
    String load = "RJ.LOAD {r}o hash tag " + "x".repeat(4_500);
    String expected = recordGroup.call(load);
    createIndex();
    recordGroup.call("DEL {r}o");

    assertThat(recordGroup.call(load)).isEqualTo(expected);
    String stagingKey =
        new String(
            StagingKeys.createKey(HashSlots.computeSlot(TestConnection.splitWords("{r}")[0])),
            UTF_8);
    recordGroup.call(load.replace("{r}o", stagingKey));
    assertThat(recordGroup.call("RENAME " + stagingKey + " {r}o2")).isEqualTo("OK");
    assertThat(lookUp("x".repeat(4_500))).isEqualTo("[{r}o {r}o2]");
  }

  @Test
  void commandsOfABatchDoNotShareTheLimitOnTags() {
    createIndex();
    StringBuilder batch = new StringBuilder("RJ.BATCH {r}");
    for (int number = 0; number < 15; number++) {
      recordGroup.call("HSET {r}source" + number + " tag " + createTags(1_000));
      batch.append(" DO 3 RENAME {r}source%d {r}o%d".formatted(number, number));
    }

    assertThat(recordGroup.call(batch.toString())).matches("\\[OK( OK)*]");
  }

  @Test
  @ExpectedToFail(
      value = "The limit on the tags of one request also applies to a load",
      withExceptions = AssertionError.class)
  void recordWithMoreTagsThanOneRequestMayAddCanBeLoadedAgain() {
    createIndex();

    assertThat(
            recordGroup.call(
                "RJ.LOAD {r}o hash tag "
                    + IntStream.range(0, 20_000)
                        .mapToObj(Integer::toString)
                        .collect(Collectors.joining(","))))
        .isEqualTo("1");
  }

  @Test
  void batchAppliesTheWritesBeforeOneThatLacksItsRow() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);

    assertThat(
            recordGroup.call("RJ.ONCE {r} token RJ.BATCH {r} DO 2 INCR {r}n DO 4 HSET {r}o tag a"))
        .isEqualTo("[1]");
  }

  @Test
  void largeWriteDoesNotWaitForAnotherThatLacksItsRow() {
    createIndex();
    String value = "x".repeat(200_000);
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    connect().send("HSET {r}o tag a large " + value);
    cluster.runFor(Duration.ofMillis(100));

    SteppedConnection other = connect().send("SET {r}unindexed " + value);
    cluster.runFor(Duration.ofMillis(500));

    assertThat(other.getReplies()).containsExactly("OK");
  }

  @Test
  void scriptWritesATagThatDependsOnTheTime() {
    createIndex();
    String script = "return(redis.call('hset',KEYS[1],'tag',table.concat(redis.call('time'))))";
    cluster.isHeld =
        _ -> {
          recordGroup.replica.clockSkewMillis++; // Each message takes a millisecond.
          return false;
        };

    assertThat(recordGroup.call("EVAL " + script + " 1 {r}o")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "A shared connection waits only 50 ms for each row",
      withExceptions = AssertionError.class)
  void routerWritesATagThatDependsOnTheTimeWhileCommitsAreSlow() {
    createIndex();
    delayRowRequests(Duration.ofMillis(80));
    SteppedConnection router = connect();
    router.sequence.setIndependentWrites(true);
    router.sequence.setShared();
    String script = "return(redis.call('hset',KEYS[1],'tag',table.concat(redis.call('time'))))";

    // A router repeats a request that was not applied.
    for (int attempt = 0; attempt < 10; attempt++) {
      waitForReplies(router.send("EVAL " + script + " 1 {r}o"));
    }

    assertThat(router.getReplies()).contains("1");
  }

  @Test
  void transactionOf10000TagsSucceedsWhileCommitsAreSlow() {
    assertTransactionsOf10000TagsSucceed(1);
  }

  @Test
  @ExpectedToFail(
      value = "Each transaction waits for the rows of all earlier ones",
      withExceptions = AssertionError.class)
  void concurrentTransactionsOf10000TagsSucceedWhileCommitsAreSlow() {
    assertTransactionsOf10000TagsSucceed(20);
  }

  private void assertTransactionsOf10000TagsSucceed(int transactionCount) {
    createIndex();
    delayRowRequests(Duration.ofMillis(200));

    List<SteppedConnection> writers =
        IntStream.range(0, transactionCount)
            .mapToObj(writer ->
                connect()
                    .sendTransaction(
                        IntStream.range(0, 10)
                            .mapToObj(number ->
                                "HSET {r}o" + writer + ":" + number + " tag " + createTags(1_000))
                            .toList()))
            .toList();

    assertThat(writers).flatMap(this::waitForReplies).containsOnly("[1 1 1 1 1 1 1 1 1 1]");
  }

  /** Holds each request that stores rows for {@code delay} of the stepped clock. */
  private void delayRowRequests(Duration delay) {
    IdentityHashMap<Message, Long> sendNanos = new IdentityHashMap<>();
    cluster.isHeld =
        carries(RowOperation.Kind.PUT)
            .and(message -> {
              long nowNanos = recordGroup.replica.loop.getNanos();
              return nowNanos - sendNanos.computeIfAbsent(message, _ -> nowNanos) < delay.toNanos();
            });
  }

  @Test
  void routerIsNotDelayedByEachTagOfAGroupThatIsDown() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    connect().send("HSET {r}o tag a");
    cluster.runFor(Duration.ofSeconds(10));
    SteppedConnection router = connect();
    router.sequence.setIndependentWrites(true);
    router.sequence.setShared();

    router.send("HSET {r}o tag b", "SET {r}unrelated x");
    cluster.runFor(Duration.ofMillis(20));

    assertThat(router.getReplies()).endsWith("OK");
  }

  @Test
  void writeOfOneTagDoesNotWaitForABulkLoad() {
    createIndex();
    cluster.isHeld = carries(RowOperation.Kind.PUT);
    List<SteppedConnection> loaders =
        IntStream.range(0, 40)
            .mapToObj(number -> connect().send("HSET {r}o" + number + " tag " + createTags(1_000)))
            .toList();
    cluster.runFor(Duration.ofMillis(100));
    SteppedConnection other = connect().send("HSET {r}other tag a");
    cluster.isHeld = _ -> false;

    waitForReplies(other);

    assertThat(loaders.stream().filter(loader -> !loader.getReplies().isEmpty()).count())
        .as("bulk writes that were answered first")
        .isLessThan(20);
  }

  private static String createTags(int tagCount) {
    return String.join(",", IntStream.range(0, tagCount).mapToObj(Integer::toString).toList());
  }

  private void createIndex() {
    setCatalog(List.of(INDEX), rowGroup, recordGroup);
    waitForBuild();
    cluster.runFor(Duration.ofMillis(200));
  }

  private void setCatalog(List<IndexDefinition> definitions, Group... groups) {
    byte[] catalog = new IndexCatalog(++catalogVersion, 0, definitions).encode();
    for (Group group : groups) {
      String command = "RJ.SETCATALOG " + (group.equals(rowGroup) ? "x" : "{r}") + " 0-0";
      waitForReplies(
          group.replica.connect().sendRequests(List.of(createRequest(command, catalog))));
    }
  }

  private static Request createRequest(String command, byte[] lastWord) {
    byte[][] words = TestConnection.splitWords(command + " ");
    words[words.length - 1] = lastWord;
    return TestConnection.createRequest(words);
  }

  private void waitForBuild() {
    cluster.runUntil(() ->
        cluster.groups.stream()
            .map(group -> BuildState.readState(group.replica.store.getLatestRows(), INDEX.getId()))
            .allMatch(BuildState::isComplete));
  }

  private void writeRecords(int count) {
    waitForReplies(
        connect()
            .send(
                IntStream.range(0, count)
                    .mapToObj(number -> "HSET {r}o" + number + " tag t" + number)
                    .toArray(String[]::new)));
  }

  private SteppedConnection connect() {
    return new SteppedConnection(recordGroup.replica, new MemoryBudget(1 << 26));
  }

  private List<String> waitForReplies(SteppedConnection connection) {
    cluster.runUntil(() -> connection.calls.stream().allMatch(call -> call.findReply() != null));
    return connection.getReplies();
  }

  private static long computeTerm(String tag) {
    return LookupTerms.listTerms(INDEX, 0, tag.getBytes(ISO_8859_1))[0];
  }

  /** Returns the keys that have a row for {@code tag}. */
  private String lookUp(String tag) {
    int slot = LookupTerms.getSlot(computeTerm(tag));
    String key =
        IntStream.iterate(0, number -> number + 1)
            .mapToObj(Integer::toString)
            .filter(each -> HashSlots.computeSlot(each.getBytes(ISO_8859_1)) == slot)
            .findFirst()
            .orElseThrow();
    return cluster
        .groups
        .get(rowGroup.findSlotOwner(slot).value())
        .call("RJ.LOOKUP " + key + " " + INDEX.getId() + " " + computeTerm(tag));
  }

  private int countRows() {
    return rowGroup.replica.countRows(RowFamily.LOOKUP)
        + recordGroup.replica.countRows(RowFamily.LOOKUP);
  }

  private static Predicate<Message> carries(RowOperation.Kind kind) {
    return message -> listOperations(message).stream().anyMatch(each -> each.kind() == kind);
  }

  private static List<RowOperation> listOperations(Message message) {
    return message.request() instanceof MoveRequest.Partition(PartitionRequest.Execute(var list))
        ? list
        : List.of();
  }
}
