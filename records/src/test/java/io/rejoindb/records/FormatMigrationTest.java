package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.feed.ChangeDecoder;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** From the highest format of release 0.1.0 to the latest. */
class FormatMigrationTest {
  private static final String LARGE_VALUE = LargeValueTest.createValue(300_000, 300_000);
  private static final RowRange TAGGED_CHUNKS = SlotRows.listRanges(SlotSet.ALL).getFirst();

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);

  /** Every step is lost once with its leader, and the next leader serves a request before it. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void requestsBetweenStepsGetTheResultsOfAGroupThatNeverMigrates(int seed) throws IOException {
    CommandGenerator generator = CommandGenerator.createForLargeValues(seed);
    MemoryGroup reference = new MemoryGroup(GroupFormat.LATEST);
    writeLargeValues(group);
    writeLargeValues(reference);
    group.restartOnLegacyRows();
    group.commitEntry();
    assertThat(group.getRows(TAGGED_CHUNKS)).isEmpty();
    LogicalState replayed = LogicalState.readFrom(group.openSnapshot());
    group.log.clear();

    for (int stepCount = 0; group.keyspace.getGroupState().isMigrating(); stepCount++) {
      assertThat(stepCount).isLessThan(100);
      assertThat(SlotRows.canTransferSlots(group.openSnapshot())).isFalse();
      group.keyspace.getGroupState().advanceMigration();
      group.startSession();
      List<String> commands = generator.drawTransaction();
      group.executeRequest(commands);
      reference.executeRequest(commands);
      reference.commitEntry();
      assertThat(commitStep().length)
          .isLessThan(reference.log.getLast().payload().length + 2 * ChunkedValue.CHUNK_BYTES);
      LogicalState expected = LogicalState.readFrom(reference.openSnapshot());
      assertThat(LogicalState.readFrom(group.openSnapshot())).isEqualTo(expected);
      assertThat(group.getRows(RowFamily.CHUNK.getRange()).keySet())
          .hasSize(expected.countChunks());
    }

    assertMigrated();
    ChangeDecoder decoder = new ChangeDecoder();
    for (DataEntry entry : group.log) {
      decoder.decodeEntry(entry).transactions().forEach(replayed::applyTransaction);
    }
    assertThat(replayed).isEqualTo(LogicalState.readFrom(group.openSnapshot()));
  }

  /** A crash leaves a prefix of the log, so a store is reopened and leads after each entry. */
  @Test
  void replicaThatRestartsAfterAnyEntryFinishesTheMigration(@TempDir Path directory)
      throws IOException {
    writeLargeValues(group);
    LogicalState expected = LogicalState.readFrom(group.openSnapshot());
    group.restartOnLegacyRows();
    List<DataEntry> log;
    try (TestReplica leader = openReplica(directory.resolve("leader"))) {
      leader.appendEntries(group.log);
      leader.startServing();
      TestReplica.waitUntil(() -> leader.readSnapshot(SlotRows::canTransferSlots));
      log = leader.getLog();
    }
    assertThat(log).hasSizeGreaterThan(group.log.size() + expected.countChunks());

    for (int entryCount = group.log.size() + 1; entryCount < log.size(); entryCount++) {
      try (TestReplica replica = openReplica(directory.resolve("replica-" + entryCount))) {
        replica.appendEntries(log.subList(0, entryCount));
        replica.reopenFromCheckpoint();
        assertThat(replica.readSnapshot(LogicalState::readFrom)).isEqualTo(expected);
        assertThat(replica.startServing().connect().call("GET {t}a")).isEqualTo(LARGE_VALUE);
        TestReplica.waitUntil(() -> replica.readSnapshot(SlotRows::canTransferSlots));
        assertThat(replica.getLog()).hasSameSizeAs(log);
        assertThat(replica.readSnapshot(LogicalState::readFrom)).isEqualTo(expected);
        assertThat(replica.countRows(RowFamily.CHUNK)).isEqualTo(expected.countChunks());
      }
    }
  }

  @Test
  void valueThatIsRenamedBehindTheScanIsMigrated() {
    group.call("SET {t}z " + LARGE_VALUE);
    group.restartOnLegacyRows();
    while (group.getRows(TAGGED_CHUNKS).isEmpty()) {
      commitStep();
    }
    group.call("RENAME {t}z {t}a");

    commitSteps();
    assertMigrated();
    assertThat(group.call("GET {t}a")).isEqualTo(LARGE_VALUE);
  }

  @Test
  void valueThatAnEarlierReleaseLeftStagedIsDeleted() {
    group.call("SET kept " + LARGE_VALUE);
    group
        .keyspace
        .getChunks()
        .beginStaging(List.of(new LargeValue(1, LARGE_VALUE.getBytes(UTF_8))));
    group.keyspace.getChunks().stageNextChunk();
    group.restartOnLegacyRows();

    commitSteps();
    assertMigrated();
    assertThat(group.call("GET kept")).isEqualTo(LARGE_VALUE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HINCRBY a f 1",
        "HRANDFIELD a 2 WITHVALUES",
        "HRANDFIELD a 0 WITHVALUES",
        "HSCAN a 0",
        "RJ.GET a",
        "RJ.RANGE {a}",
        "RJ.TXN a DO 4 HMGET a f g DO 4 HMGET a f g",
        "RJ.TXN a DO 2 RJ.RANGE {a} DO 4 HRANDFIELD a -3 WITHVALUES",
        "RJ.TXN a IF a MISSING"
      })
  void tokenFromBeforeTheActivationIsHonoredForItsWindow(String command) {
    group.call("HSET a f 1 g 2");
    group.call("SET {a}1 v");
    List<String> requests =
        Stream.of("opaque", "\u0001".repeat(25))
            .map(token -> "RJ.ONCE a " + token + " " + command)
            .toList();
    Reply expected = Reply.preEncode(Reply.array(group.executeRequest(requests)));
    group.call("DEL a {a}1");
    group.restartOnLegacyRows();
    group.commitEntry();
    group.startSession();
    group.advanceTime(MemoryGroup.SETTINGS.tokenWindowMillis());

    assertThat(Reply.preEncode(Reply.array(group.executeRequest(requests))))
        .usingRecursiveComparison()
        .isEqualTo(expected);
    group.advanceTime(MemoryGroup.SETTINGS.tokenWindowMillis());
    group.commitEntry();
    assertThat(group.getRows(RowFamily.TOKEN.getRange())).isEmpty();
  }

  static IntStream listSeeds() {
    return new Random(1).ints(40);
  }

  private byte[] commitStep() {
    group.keyspace.beginRequest(null);
    group.keyspace.getGroupState().advanceMigration();
    return group.commitEntry();
  }

  private void commitSteps() {
    for (int count = 0; count < 20 && group.keyspace.getGroupState().isMigrating(); count++) {
      commitStep();
    }
  }

  private void assertMigrated() {
    assertThat(SlotRows.canTransferSlots(group.openSnapshot())).isTrue();
    assertThat(group.getRows(RowFamily.CHUNK.getRange()).keySet())
        .isEqualTo(group.getRows(TAGGED_CHUNKS).keySet())
        .hasSize(LogicalState.readFrom(group.openSnapshot()).countChunks());
  }

  private static void writeLargeValues(MemoryGroup target) {
    for (String prefix :
        List.of("SET {t}a ", "SET {t}c ", "HSET {t}b f ", "HSET {t}ab g ", "SET other ")) {
      target.call(prefix + LARGE_VALUE);
    }
  }

  private static TestReplica openReplica(Path directory) throws IOException {
    return new TestReplica(directory, TokenPolicy.DEFAULT, MemoryGroup.SETTINGS);
  }
}
