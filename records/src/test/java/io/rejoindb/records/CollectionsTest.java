package io.rejoindb.records;

import static io.rejoindb.records.SchedulingTest.createCommands;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.MemoryShortageException;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What sets, sorted sets and lists promise beyond the replies of Valkey. */
class CollectionsTest {
  private static final String KEY = "{t}k";

  private final SteppedReplica replica = new SteppedReplica();

  enum Type {
    SET("SADD %s", " %s", "SREM %s %s", "SCARD %s", "SMEMBERS %s"),
    ZSET("ZADD %s", " 1.5 %s", "ZREM %s %s", "ZCARD %s", "ZRANGE %s 0 -1 WITHSCORES"),
    LIST("RPUSH %s", " %s", "LREM %s 1 %s", "LLEN %s", "LRANGE %s 0 -1");

    private final String addition;
    private final String element;
    private final String removal;
    private final String count;
    private final String listing;

    Type(String addition, String element, String removal, String count, String listing) {
      this.addition = addition;
      this.element = element;
      this.removal = removal;
      this.count = count;
      this.listing = listing;
    }

    /** Adds the elements m{@code first} up to, but without, m{@code end}. */
    String formatAddition(String key, int first, int end) {
      return addition.formatted(key)
          + String.join(
              "", createCommands(end - first, index -> element.formatted("m" + (first + index))));
    }
  }

  @ParameterizedTest
  @EnumSource
  void onlyAChangeGivesANewVersionAndNoneChangesTheExpiryTime(Type type) {
    replica.call(type.formatAddition(KEY, 0, 2));
    replica.call("PEXPIRE " + KEY + " 5000");
    String expiryTime = replica.call("PEXPIRETIME " + KEY);
    long version = getVersion();

    assertThat(replica.call(type.removal.formatted(KEY, "absent"))).isEqualTo("0");
    assertThat(getVersion()).isEqualTo(version);
    replica.call(type.formatAddition(KEY, 2, 1000));
    assertThat(getVersion()).isGreaterThan(version);
    assertThat(replica.call("PEXPIRETIME " + KEY)).isEqualTo(expiryTime);

    replica.advanceTime(Duration.ofSeconds(6));
    assertThat(replica.call(type.count.formatted(KEY))).isEqualTo("0");
    assertNoRowIsLeft();
  }

  @ParameterizedTest
  @EnumSource
  void failedTransactionLeavesNoElement(Type type) {
    replica.call(type.formatAddition(KEY, 0, 300));
    String listing = replica.call(type.listing.formatted(KEY));
    String addition = type.formatAddition(KEY, 300, 600);

    assertThat(
            replica.call(
                "RJ.TXN %s DO %d %s DO 2 INCR %1$s"
                    .formatted(KEY, addition.split(" ", -1).length, addition)))
        .startsWith("TXNABORT");

    assertThat(replica.call(type.listing.formatted(KEY))).isEqualTo(listing);
    assertThat(replica.countRows(RowFamily.FIELD)).isEqualTo(300);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SPOP {t}s 2",
        "ZPOPMIN {t}z 2",
        "ZPOPMAX {t}z",
        "ZMPOP 1 {t}z MIN",
        "LPOP {t}l 2",
        "LPOP {t}none 2",
        "RJ.TXN {t} DO 4 LMPOP 1 {t}none LEFT DO 2 RJ.GET {t}z"
      })
  void retryOfATokenGetsTheSameBytesInBothProtocols(String command) {
    replica.start(
        Type.SET.formatAddition("{t}s", 0, 9),
        Type.ZSET.formatAddition("{t}z", 0, 9),
        Type.LIST.formatAddition("{t}l", 0, 9));
    Reply first = execute("RJ.ONCE {t} token " + command);
    replica.restartSession();
    Reply second = execute("RJ.ONCE {t} token " + command);

    for (RespVersion version : RespVersion.values()) {
      assertThat(RespEncoder.encodeToBytes(second, version))
          .asString()
          .isEqualTo(new String(RespEncoder.encodeToBytes(first, version), UTF_8));
    }
  }

  @ParameterizedTest
  @EnumSource
  void groupOfAnEarlierFormatRefusesTheTypeAndNamesTheUpgradeStep(Type type) {
    SteppedReplica old =
        new SteppedReplica(1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES, GroupFormat.ENTRY_MARKS);

    assertThat(old.call(type.formatAddition(KEY, 0, 1)))
        .startsWith("ERR")
        .contains("finalize-upgrade");
    assertThat(old.call("DBSIZE")).isEqualTo("0");
  }

  @ParameterizedTest
  @EnumSource
  void largeListingIsStreamedFromTheStateOfItsCommand(Type type) {
    addElements(type, 30_000);
    Reply whole = execute(type.listing.formatted(KEY));
    MemoryBudget budget = new MemoryBudget(1L << 30);
    SteppedConnection connection = new SteppedConnection(replica, budget);
    replica.isApplyHeld = true;
    connection.sendTransaction(
        List.of(type.listing.formatted(KEY), type.removal.formatted(KEY, "m20000")));
    replica.runUntilIdle();
    replica.isApplyHeld = false;
    replica.runUntilIdle();
    replica.call("DEL " + KEY);

    Reply streamed =
        TestConnection.getElements(connection.calls.getFirst().request.getReply()).getFirst();
    assertThat(streamed).isInstanceOf(Reply.StreamedAggregate.class);
    assertThat(ReplySizes.estimateHeapBytes(streamed)).isLessThan(1 << 20);
    assertThat(TestConnection.convertToResp3(streamed))
        .isEqualTo(TestConnection.convertToResp3(whole));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SUNION {t}k {t}none",
        "ZUNION 1 {t}k",
        "ZINTERSTORE {t}d 1 {t}k",
        "SDIFFSTORE {t}d {t}k",
        "SPOP {t}k 5000"
      })
  void resultInMemoryNeedsAReservation(String command) {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.call(Type.SET.formatAddition(KEY, 0, 10_000));
    Reservation memory =
        new MemoryBudget(1L << 30).openAccount(MemoryUse.REPLIES).createReservation();
    group.keyspace.beginRequest(new ReplyResources(memory, 200 << 10));

    assertThatThrownBy(
            () -> MemoryGroup.executeCommand(group.keyspace, TestConnection.splitWords(command)))
        .isInstanceOf(MemoryShortageException.class);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"LTRIM {t}k 10 -1", "LTRIM {t}k 100000 100009", "ZREMRANGEBYRANK {t}k 5 -6"})
  void removalKeepsTheRightElementsHoweverManyGo(String command) {
    Type type = command.startsWith("L") ? Type.LIST : Type.ZSET;
    addElements(type, 200_000);
    replica.call("PEXPIRE " + KEY + " 1000000");

    assertThat(replica.call(command)).doesNotStartWith("ERR");

    boolean keepsMost = command.endsWith("-1");
    assertThat(replica.call(type.count.formatted(KEY))).isEqualTo(keepsMost ? "199990" : "10");
    assertThat(replica.countRows(RowFamily.FIELD)).isEqualTo(keepsMost ? 199_990 : 0);
    assertThat(replica.call("PTTL " + KEY)).doesNotStartWith("-");
    assertThat(replica.call(type == Type.LIST ? "LRANGE {t}k 0 1" : "ZRANGE {t}k 4 5"))
        .isEqualTo(
            type == Type.ZSET ? "[m1000 m99995]" : keepsMost ? "[m10 m11]" : "[m100000 m100001]");
  }

  @Test
  void insertionsRenumberOnlyAPartOfALargeList() {
    for (int page = 0; page < 12; page++) {
      replica.call("RPUSH " + KEY + (" " + "v".repeat(100_000)).repeat(20));
    }
    replica.call("LPUSH " + KEY + (" " + "w").repeat(5_000));
    replica.call("LPUSH " + KEY + " last first");
    List<String> expected = new ArrayList<>(List.of("first", "last"));
    for (int number = 0; number < 3000; number++) {
      int index = expected.size() / 2;
      assertThat(
              replica.call("LINSERT %s BEFORE %s m%d".formatted(KEY, expected.get(index), number)))
          .isEqualTo(Integer.toString(5_243 + number));
      expected.add(index, "m" + number);
    }

    assertThat(replica.call("LRANGE " + KEY + " 0 3002"))
        .isEqualTo("[" + String.join(" ", expected) + " w]");
  }

  @Test
  void listIsRenumberedWhenInsertionsHaveExhaustedItsPositions() {
    List<String> expected = new ArrayList<>(List.of("first", "last"));
    replica.call("RPUSH " + KEY + " first last");
    for (int number = 0; number < 3000; number++) {
      int index = expected.size() / 2;
      replica.call("LINSERT %s BEFORE %s m%d".formatted(KEY, expected.get(index), number));
      expected.add(index, "m" + number);
    }

    assertThat(replica.call("LRANGE " + KEY + " 0 -1"))
        .isEqualTo("[" + String.join(" ", expected) + "]");
    replica.call("DEL " + KEY);
    assertNoRowIsLeft();
  }

  /** A scan would step over the tombstones of the consumed elements, on a new leader too. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "LPOP {t}k",
        "RPUSH {t}k m",
        "LINDEX {t}k 50",
        "ZPOPMIN {t}k",
        "ZRANGEBYSCORE {t}k -inf 2 LIMIT 0 1",
        "ZRANK {t}k m9999",
        "DEL {t}k"
      })
  void queueOperationScansNoRowsAndLogsFewBytes(String command) {
    Type type = command.startsWith("Z") ? Type.ZSET : Type.LIST;
    addElements(type, 10_000);
    replica.call((type == Type.ZSET ? "ZPOPMIN " : "LPOP ") + KEY + " 9900");
    replica.restartSession();
    replica.missRate = 1;
    replica.countingStore.scannedFamilies.clear();
    int entryCount = replica.log.size();

    assertThat(replica.call(command)).isNotIn("nil", "[]");

    assertThat(replica.countingStore.scannedFamilies)
        .doesNotContain(RowFamily.FIELD.getPrefix(), RowFamily.RANK_NODE.getPrefix());
    assertThat(replica.log.subList(entryCount, replica.log.size()))
        .allSatisfy(entry -> assertThat(entry.payload().length).isLessThan(3 << 10));
  }

  @Test
  void popOfAColdSetReadsTheRowsThatItHasFetched() {
    addElements(Type.SET, 10_000);
    replica.missRate = 1;
    replica.submittedPools.clear();

    assertThat(replica.call("SPOP " + KEY)).startsWith("m");

    assertThat(replica.submittedPools).hasSizeLessThan(3).doesNotContain(Workers.Pool.LONG_WRITES);
  }

  @Test
  void rangeOfMembersAllowsScoresThatRiseWithThem() {
    replica.call("ZADD z 1 a 2 b 2 c 4 d");

    assertThat(replica.call("ZRANGE z (a [c BYLEX")).isEqualTo("[b c]");
  }

  @Test
  void recordCommandsNameTheType() {
    replica.start("SADD {t}a m", "ZADD {t}b 1.5 m", "RPUSH {t}c x y");

    assertThat(replica.call("RJ.RANGE {t}").replaceAll(" \\d+ ", " "))
        .isEqualTo("[nil [[{t}a [set (m)]] [{t}b [zset [[m 1.5]]]] [{t}c [list [x y]]]]]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"set m value", "zset m nan", "list first value", "string a b", "list a0"})
  void loadRefusesAnElementThatTheTypeCannotHave(String arguments) {
    assertThat(replica.call("RJ.LOAD " + KEY + " " + arguments)).startsWith("ERR");
    assertThat(replica.call("DBSIZE")).isEqualTo("0");
  }

  @ParameterizedTest
  @EnumSource
  void elementsAndRanksMoveWithTheirSlotWhileTheyChange(Type type) {
    SteppedCluster cluster = new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
    SteppedCluster.Group source = cluster.groups.getFirst();
    SteppedCluster.Group target = cluster.groups.getLast();
    List<String> commands =
        new ArrayList<>(
            List.of(type.formatAddition(KEY, 0, 20_000), type.formatAddition("{t}gone", 0, 1000)));
    commands.forEach(source::call);
    source.mover.startMove(SteppedCluster.getSlotOfTag("t"), target.id, _ -> {});
    cluster.runUntil(() -> target.replica.countRows(RowFamily.FIELD) > 0);
    List<String> changes =
        List.of(
            "DEL {t}gone",
            type.removal.formatted(KEY, "m0"),
            type.formatAddition(KEY, 20_000, 20_500));
    changes.forEach(change -> assertThat(source.call(change)).matches("\\d+"));
    cluster.finishMoves();
    commands.addAll(changes);
    commands.forEach(replica::call);

    assertThat(target.call(type.listing.formatted(KEY)))
        .isEqualTo(replica.call(type.listing.formatted(KEY)));
    for (RowFamily family : List.of(RowFamily.FIELD, RowFamily.RANK_NODE)) {
      assertThat(target.replica.countRows(family)).isEqualTo(replica.countRows(family));
      assertThat(source.replica.countRows(family)).isZero();
    }
  }

  private void addElements(Type type, int count) {
    for (int first = 0; first < count; first += 10_000) {
      assertThat(replica.call(type.formatAddition(KEY, first, first + 10_000))).matches("\\d+");
    }
  }

  private Reply execute(String command) {
    return replica.start(command).calls.getFirst().request.getReply();
  }

  private long getVersion() {
    return Long.parseLong(replica.call("RJ.VERSION " + KEY));
  }

  private void assertNoRowIsLeft() {
    assertThat(List.of(RowFamily.RECORD, RowFamily.FIELD, RowFamily.RANK_NODE))
        .allSatisfy(family -> assertThat(replica.countRows(family)).isZero());
  }
}
