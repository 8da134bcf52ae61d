package io.rejoindb.records;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.command.CommandTable;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.LegacyRows;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.moves.OfflineImport;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** A keyspace on rows in memory. The test decides where each entry ends and each session starts. */
final class MemoryGroup implements OfflineImport.Target {
  static final GroupSettings SETTINGS =
      new GroupSettings(
          new ClusterDimensions(1, 3, 0),
          List.of(new SlotRange(0, HashSlots.SLOT_COUNT - 1)),
          TokenPolicy.DEFAULT.window().toMillis());

  final List<DataEntry> log = new ArrayList<>();
  KeyspaceWriter keyspace;
  long timeMillis = 1_800_000_000_000L;

  private MemoryRowStore store;
  private RowOverlay overlay;

  MemoryGroup(GroupFormat format) {
    store = new MemoryRowStore(MemoryRowStore.createEmptyRows(format), LogIndex.ZERO, () -> false);
    startSession();
  }

  /** Discards the open entry and all state outside the store, as a leader change does. */
  void startSession() {
    overlay = new RowOverlay(store.tryOpenResidentRows());
    History history = History.createInitial(new HistoryId(new UUID(0, 0)));
    keyspace = new KeyspaceWriter(overlay, history, TokenPolicy.DEFAULT);
    keyspace.getGroupState().raiseEarlierFormat(SETTINGS);
    keyspace.getChunks().endStaging();
    keyspace.getEntries().beginEntry(AgreedTime.ofMillis(timeMillis), 0);
  }

  /** Commits the open entry, opens the next, and returns the payload. */
  byte[] commitEntry() {
    applyEntry(keyspace.getEntries().sealEntry());
    overlay.releaseOldestEntry();
    return log.getLast().payload();
  }

  @Override
  public RowView getLatestRows() {
    return store.tryOpenResidentRows();
  }

  @Override
  public void applyEntry(byte[] payload) {
    log.add(new DataEntry(new LogPosition(new Term(1), store.getAppliedIndex().next()), payload));
    try {
      store.applyEntry(log.getLast());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  void advanceTime(long elapsedMillis) {
    commitEntry();
    timeMillis += elapsedMillis;
    keyspace.getEntries().beginEntry(AgreedTime.ofMillis(timeMillis), elapsedMillis);
  }

  /** Replaces the log by one entry of format 2 with the same records, and starts a session. */
  void restartOnLegacyRows() {
    commitEntry();
    byte[] payload = LegacyRows.encodeEntry(openSnapshot());
    store = new MemoryRowStore(Map.of(), LogIndex.ZERO, () -> false);
    log.clear();
    applyEntry(payload);
    startSession();
  }

  /** Executes {@code command} in an entry that is then committed. */
  String call(String command) {
    Reply reply = executeRequest(List.of(command)).getFirst();
    commitEntry();
    return TestConnection.format(reply);
  }

  List<Reply> executeRequest(List<String> commands) {
    return executeRequest(commands, this::commitEntry);
  }

  /** Stages the large values of {@code commands}, and executes them as one transaction. */
  List<Reply> executeRequest(List<String> commands, Runnable betweenChunks) {
    List<byte[][]> requests = commands.stream().map(TestConnection::splitWords).toList();
    List<LargeValue> largeValues = new ArrayList<>();
    for (byte[][] words : requests) {
      for (byte[] value : CommandTable.get(findSpec(words)).listLargeValues(words)) {
        byte[] key = findSpec(words).findFirstKey(words);
        largeValues.add(new LargeValue(HashSlots.computeSlot(key), value));
      }
    }
    if (!largeValues.isEmpty()) {
      keyspace.getChunks().beginStaging(largeValues);
      while (!keyspace.getChunks().stageNextChunk()) {
        betweenChunks.run();
      }
    }
    keyspace.beginRequest(null);
    List<Reply> replies = requests.stream().map(words -> executeCommand(keyspace, words)).toList();
    keyspace.getChunks().endStaging();
    return replies;
  }

  void executeInFork(String command) {
    KeyspaceFork fork = keyspace.getForks().openFork(new BitSet(), 100, false);
    commitEntry();
    executeCommand(fork.openWriter(openSnapshot()), TestConnection.splitWords(command));
    keyspace.beginRequest(null);
    assertThat(keyspace.getForks().tryMergeFork(fork)).isTrue();
    keyspace.getForks().closeFork(fork);
  }

  /** Deletes each expired key in a request of its own, and returns their number. */
  int deleteExpiredKeys() {
    List<byte[]> keys = keyspace.getEntries().findExpiredKeys(timeMillis);
    for (byte[] key : keys) {
      keyspace.beginRequest(null);
      keyspace.deleteIfExpired(key);
      assertThat(keyspace.findRecord(key)).isNull();
    }
    return keys.size();
  }

  RowView openSnapshot() {
    return store.tryOpenSnapshot();
  }

  Map<RowKey, byte[]> getRows(RowRange range) {
    return store.getRows().subMap(range.start(), range.end());
  }

  static Reply executeCommand(KeyspaceWriter keyspace, byte[][] words) {
    Reply error = findSpec(words).validate(words);
    try {
      return error != null ? error : CommandTable.get(findSpec(words)).execute(keyspace, words);
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  private static CommandSpec findSpec(byte[][] words) {
    return requireNonNull(CommandSpecs.find(words[0]));
  }
}
