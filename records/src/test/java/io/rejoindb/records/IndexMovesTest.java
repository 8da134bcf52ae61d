package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.index.IndexVerifier;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.state.RowView;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Builds an index, and moves the slot of the tag {@code t} to a group that has none. */
class IndexMovesTest {
  private static final SlotSet SLOTS = SteppedCluster.getSlotOfTag("t");
  private static final int RECORD_COUNT = 700;

  /** A move's batch of such records has more index rows than a request may write. */
  private static final String TAGS =
      IntStream.range(0, 60).mapToObj(Integer::toString).collect(Collectors.joining(","));

  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  private final Group source = cluster.groups.get(0);
  private final Group target = cluster.groups.get(1);

  @Test
  void newGroupGetsTheIndexWithItsFirstSlots() {
    createIndex(2);
    writeRecords(TAGS);

    source.moveSlots(SLOTS, target);

    assertThat(countMatches(target)).endsWith("[" + RECORD_COUNT + "]]]");
    cluster.runUntil(() -> target.replica.countRows(RowFamily.INDEX) == 2 * 60 * RECORD_COUNT);
    assertThat(source.replica.countRows(RowFamily.INDEX)).isZero();
    try (RowView rows = target.replica.store.tryOpenSnapshot()) {
      assertThat(IndexVerifier.findDifference(rows)).isNull();
    }
  }

  @Test
  void indexThatIsCreatedDuringAMoveReachesItsTarget() {
    writeRecords("7");
    cluster.startMoveAndHold(
        SLOTS, request -> request instanceof MoveRequest.Copy copy && copy.from() != null);

    createIndex(1);
    cluster.isHeld = _ -> false;
    cluster.finishMoves();

    cluster.runUntil(() -> countMatches(target).endsWith("[" + RECORD_COUNT + "]]]"));
  }

  @Test
  void buildWaitsForDiskSpaceAndResumesUnderTheNextLeader() {
    writeRecords("7");
    createIndex(1);
    cluster.runUntil(() -> source.replica.countRows(RowFamily.INDEX) > 0);

    source.replica.spaceShortage = "no space";
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(countMatches(source)).contains("INDEXBUILDING");
    source.replica.spaceShortage = null;
    source.replica.restartSession();

    cluster.runUntil(() -> countMatches(source).endsWith("[" + RECORD_COUNT + "]]]"));
  }

  @Test
  void buildContinuesPromptlyAfterAStall() {
    writeRecords("7");
    createIndex(1);
    cluster.runUntil(() -> source.replica.countRows(RowFamily.INDEX) > 0);
    source.replica.isCommitHeld = true;
    cluster.runFor(Duration.ofSeconds(5));

    source.replica.isCommitHeld = false;
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(countMatches(source)).endsWith("[" + RECORD_COUNT + "]]]");
  }

  @Test
  void indexCanBeDroppedWithoutDiskSpace() {
    writeRecords("7");
    createIndex(1);
    cluster.runUntil(() -> source.replica.countRows(RowFamily.INDEX) == RECORD_COUNT);
    source.replica.spaceShortage = "no space";

    setCatalog(new IndexCatalog(2, 0, List.of()));

    cluster.runUntil(() -> source.replica.countRows(RowFamily.INDEX) == 0);
  }

  /** Each query reads every deferred record, so their number must not grow with the moved data. */
  @Test
  void targetAnswersNoQueryFromDeferredRecords() {
    createIndex(1);
    writeRecords("7 padding " + "p".repeat(3_000));
    source.startMove(SLOTS, target);
    cluster.runUntil(() -> target.getOwnership().getOwnedSlots().containsAll(SLOTS));
    RowRange deferred = new IndexKeys(0).getUnindexedRange(IndexKeys.UnindexedReason.DEFERRED);

    int deferredCount =
        target.replica.store.getRows().subMap(deferred.start(), deferred.end()).size();

    assertThat(countMatches(target).contains("INDEXBUILDING") ? 0 : deferredCount)
        .as("records that a query reads")
        .isLessThan(RECORD_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void unpackedHashesThatChangeDuringAMoveKeepTheirExactRows(int seed) {
    createIndex(1);
    writeRecords(2_000, "7 padding " + "p".repeat(3_000));
    source.startMove(SLOTS, target);
    Random random = new Random(seed);
    int[] remainingCount = {20_000};
    cluster.runUntil(() -> {
      String key = " {t}" + random.nextInt(2_000);
      if (target.replica.countRows(RowFamily.RECORD) > 0
          && random.nextInt(4) == 0
          && remainingCount[0]-- > 0) {
        source
            .replica
            .connect()
            .send(
                "HSET" + key + " tags " + random.nextInt(9),
                random.nextBoolean()
                    ? "RENAME" + key + " {t}" + random.nextInt(2_000)
                    : "HDEL" + key + " note");
      }
      return target.getOwnership().getOwnedSlots().containsAll(SLOTS);
    });
    cluster.finishMoves();

    for (Group group : cluster.groups) {
      group.replica.applyLog();
      try (RowView rows = group.replica.store.tryOpenSnapshot()) {
        assertThat(IndexVerifier.findDifference(rows)).isNull();
      }
    }
  }

  @Test
  void infoCountsRecordsWithManyTags() {
    createIndex(1);
    writeRecords(1_700, TAGS);

    assertThat(source.call("RJ.INDEXINFO {t} 0-16383 i0 COUNT")).endsWith(" 1700]]");
  }

  @Test
  void queryWithManyConditionsCountsWhatOneOfThemCan() {
    createIndex(1);
    writeRecords(8_000, "0,1,2,3,4,5,6,7");
    String conditions = "@tags:{0|1|2|3|4|5|6|7}\t".repeat(32);

    assertThat(source.call("RJ.SEARCH {t} 0-16383 i0 " + conditions + " LIMIT 0 0"))
        .endsWith("[8000]]]");
  }

  private void createIndex(int indexCount) {
    setCatalog(
        new IndexCatalog(
            1,
            0,
            IntStream.range(0, indexCount)
                .mapToObj(id ->
                    IndexDefinition.parse(
                        id, List.of(TestConnection.splitWords("i" + id + " SCHEMA tags TAG"))))
                .toList()));
  }

  private void setCatalog(IndexCatalog catalog) {
    byte[][] words = TestConnection.splitWords("RJ.SETCATALOG {t} 0-16383 catalog");
    words[3] = catalog.encode();
    SteppedConnection connection =
        source.replica.connect().sendRequests(List.of(TestConnection.createRequest(words)));
    cluster.runUntil(() -> !connection.getReplies().isEmpty());
    assertThat(connection.getReplies()).containsExactly("[0-16383 0]");
  }

  private void writeRecords(String tags) {
    writeRecords(RECORD_COUNT, tags);
  }

  private void writeRecords(int recordCount, String tags) {
    for (int number = 0; number < recordCount; number++) {
      source.call("HSET {t}" + number + " tags " + tags + " note " + "n".repeat(20));
    }
  }

  private static String countMatches(Group group) {
    return group.call("RJ.SEARCH {t} 0-16383 i0 @tags:{7} LIMIT 0 0");
  }
}
