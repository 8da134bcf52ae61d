package io.rejoindb.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.index.IndexVerifier;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.moves.OfflineImport;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.EntryVisitor;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rows of one group's index, through every way in which a hash can change. */
class IndexRowsTest {
  private static final String PADDING = " padding " + "p".repeat(3000);
  private static final IndexDefinition DEFINITION =
      IndexDefinition.parse(
          7, List.of(TestConnection.splitWords("i PREFIX 1 {t}k SCHEMA state TAG due NUMERIC")));

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);

  @BeforeEach
  void createIndex() {
    group.keyspace.getRecords().addListener(new IndexUpdater());
    group.keyspace.mergeIndexCatalog(new IndexCatalog(1, 0, List.of(DEFINITION)));
    group.commitEntry();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsFollowEveryKindOfChange(boolean isLarge) {
    String padding = isLarge ? PADDING : "";
    assertMatchesAfter("HSET {t}k1 state open due 1" + padding, "{t}k1");
    assertMatchesAfter("COPY {t}k1 {t}k2", "{t}k1", "{t}k2");
    assertMatchesAfter("HINCRBY {t}k1 due 100", "{t}k2");
    assertMatchesAfter("RENAME {t}k2 {t}k1", "{t}k1");
    assertMatchesAfter("RENAME {t}k1 {t}other");
    assertMatchesAfter("COPY {t}other {t}k1", "{t}k1");
    assertMatchesAfter("HSET {t}k1 state open," + "x".repeat(200_000), "{t}k1");
    assertMatchesAfter("HSET {t}k1 state open2," + "x".repeat(200_000));
    assertMatchesAfter("HSET {t}k1 state OPEN,open,done", "{t}k1");
    assertMatchesAfter("RJ.TXN {t} DO 2 DEL {t}k1 DO 2 INCR {t}other", "{t}k1");
    assertMatchesAfter("RJ.TXN {t} DO 2 DEL {t}k1 DO 3 COPY {t}other {t}k1", "{t}k1");
    assertMatchesAfter("HDEL {t}k1 due");
    assertMatchesAfter("EVAL redis.call('hset',KEYS[1],'due',2) 1 {t}k1", "{t}k1");
    assertMatchesAfter("SET {t}k1 open");
    assertMatchesAfter("COPY {t}other {t}k1 REPLACE", "{t}k1");
    group.executeInFork("HSET {t}k1 state done");
    assertMatchesAfter("COPY {t}other {t}k2", "{t}k2");
    assertMatchesAfter("PEXPIRE {t}k2 5", "{t}k2");
    group.advanceTime(10);
    assertMatchesAfter("EXISTS {t}k2");
    assertThat(group.deleteExpiredKeys()).isOne();
    assertMatchesAfter("FLUSHALL");
    assertThat(group.getRows(RowFamily.INDEX.getRange())).isEmpty();
  }

  @Test
  void writeThatChangesNoIndexedValueHasNoIndexRow() throws IOException {
    group.call("HSET {t}k1 state open due 1");

    for (String command : List.of("HSET {t}k1 note n state OPEN", "HSET {t}other state open")) {
      group.call(command);
      List<Byte> families = new ArrayList<>();
      EntryPayload.visitContent(
          group.log.getLast().payload(),
          new EntryVisitor() {
            @Override
            public void visitAnnotation(EntryAnnotation annotation) {}

            @Override
            public void visitRow(RowKey key, byte @Nullable [] value) {
              families.add(key.bytes()[0]);
            }

            @Override
            public void visitDeletedRange(RowRange range) {}
          });
      assertThat(families)
          .contains(RowFamily.RECORD.getPrefix())
          .doesNotContain(RowFamily.INDEX.getPrefix());
    }
  }

  @Test
  void forkLeavesNoRowThatTheBuilderWroteMeanwhile() {
    group.call("HSET {t}k1 state open due 1" + PADDING);
    StoredRecord record = group.keyspace.findRecord("{t}k1".getBytes(UTF_8));
    SlotRows.replaceRow(group.keyspace, record.rowKey(), record.row());
    KeyspaceFork fork = group.keyspace.getForks().openFork(SlotSet.ALL.toBits(), 100, false);
    group.commitEntry();
    MemoryGroup.executeCommand(
        fork.openWriter(group.openSnapshot()), TestConnection.splitWords("HSET {t}k1 state done"));

    IndexUpdater.indexRecord(group.keyspace, DEFINITION, record.rowKey());
    group.keyspace.beginRequest(null);
    assertThat(group.keyspace.getForks().tryMergeFork(fork)).isTrue();

    assertMatchesAfter("EXISTS {t}k1");
  }

  @Test
  void verifierFindsMissingAndSurplusRows() {
    group.call("HSET {t}k1 state open due 1");
    RowKey key = group.getRows(RowFamily.INDEX.getRange()).keySet().iterator().next();

    group.keyspace.putRow(key.getSuccessor(), new byte[0]);
    assertThat(findDifference()).contains("the 3 rows of index 'i' differ from the 2 of");
    group.keyspace.deleteRow(key);
    assertThat(findDifference()).contains("the 2 rows of index 'i' differ");
    group.keyspace.putRow(new IndexKeys(8).forValue(0, null, new byte[1]), new byte[0]);
    assertThat(findDifference()).contains("belongs to no index");
  }

  @Test
  void droppedIndexLeavesNoRowAndAnEarlierCatalogIsIgnored() {
    group.call("HSET {t}k1 state open due 1");

    group.keyspace.mergeIndexCatalog(new IndexCatalog(2, 0, List.of()));
    group.keyspace.mergeIndexCatalog(new IndexCatalog(1, 9, List.of(DEFINITION)));
    group.call("HSET {t}k2 state open due 1");

    assertThat(group.getRows(RowFamily.INDEX.getRange())).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineImportLeavesNoRowOfAReplacedRecord(boolean isLarge) throws IOException {
    group.call("HSET {t}k1 state open due 1" + (isLarge ? PADDING : ""));
    // Only the first dropped record still sees the field rows that its entry has deleted.
    group.call("COPY {t}k1 {t}k2");
    MemoryGroup source = new MemoryGroup(GroupFormat.LATEST);
    source.commitEntry();

    try (RowView rows = source.openSnapshot()) {
      new OfflineImport(group, MemoryGroup.SETTINGS).importSlots(rows, SlotSet.ALL);
    }

    assertThat(group.getRows(RowFamily.RECORD.getRange())).isEmpty();
    assertThat(group.getRows(RowFamily.FIELD.getRange())).isEmpty();
    assertThat(group.getRows(RowFamily.INDEX.getRange())).isEmpty();
    assertThat(SlotRows.readKeyCount(group.getLatestRows())).isZero();
  }

  private void assertMatchesAfter(String command, String... expectedKeys) {
    group.call(command);

    String hits =
        Stream.of(expectedKeys).map(key -> " [" + key + " nil]").collect(Collectors.joining());
    assertThat(group.call("RJ.SEARCH {t} 0-16383 i @state:{open}@due:[0,9] NOCONTENT"))
        .as(command)
        .isEqualTo("[0-16383 [7 [" + expectedKeys.length + hits + "]]]");
    assertThat(findDifference()).as(command).isNull();
  }

  private @Nullable String findDifference() {
    group.commitEntry();
    try (RowView rows = group.openSnapshot()) {
      return IndexVerifier.findDifference(rows);
    }
  }
}
