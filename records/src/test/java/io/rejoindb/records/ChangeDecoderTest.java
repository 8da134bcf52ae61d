package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.feed.ChangeDecoder;
import io.rejoindb.records.keyspace.LegacyRows;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.store.entry.EntryPayload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeDecoderTest {

  private static final String LARGE_VALUE = "x".repeat(3 * ChunkedValue.CHUNK_BYTES);

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
  private final LogicalState replayed = new LogicalState();
  private final ChangeDecoder decoder = new ChangeDecoder();

  /** The reference commits each request alone, which shows the state after each transaction. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void replayPassesThroughTheStateAfterEveryRequest(int seed) throws IOException {
    boolean hasLargeValues = seed % 2 == 0;
    CommandGenerator generator =
        hasLargeValues ? CommandGenerator.createForLargeValues(seed) : new CommandGenerator(seed);
    assertThat(replayRequests(generator, seed))
        .contains("flush", "delete", "expire", "string", "hash", "hash update", "hash rename")
        .containsAll(
            hasLargeValues ? List.of("string update", "string rename") : List.of("string"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"set", "zset", "list"})
  void replayOfCollectionsPassesThroughTheStateAfterEveryRequest(String type) throws IOException {
    List<String> templates =
        switch (type) {
          case "set" -> CommandGenerator.SET_TEMPLATES;
          case "zset" -> CommandGenerator.SORTED_SET_TEMPLATES;
          default -> CommandGenerator.LIST_TEMPLATES;
        };
    assertThat(replayRequests(new CommandGenerator(1).selectTemplates(templates), 1))
        .contains("delete", type, type + " update", type + " rename");
  }

  /** Returns the kinds of the changes. */
  private Set<String> replayRequests(CommandGenerator generator, int seed) throws IOException {
    Random random = new Random(seed);
    MemoryGroup reference = new MemoryGroup(GroupFormat.LATEST);
    ArrayDeque<Map.Entry<Long, LogicalState>> expectedStates = new ArrayDeque<>();
    Set<String> changeKinds = new HashSet<>();
    for (int count = 0; count < 3000; count++) {
      List<String> commands = generator.drawTransaction();
      LogicalState before = LogicalState.readFrom(reference.openSnapshot());
      group.executeRequest(commands);
      reference.executeRequest(commands);
      reference.commitEntry();
      reference.log.clear();
      LogicalState after = LogicalState.readFrom(reference.openSnapshot());
      if (!after.equals(before)) {
        expectedStates.add(Map.entry(reference.timeMillis, after));
      }
      if (random.nextInt(20) == 0) {
        long elapsedMillis = random.nextInt(5) == 0 ? 150_000_000 : 1;
        group.advanceTime(elapsedMillis);
        reference.advanceTime(elapsedMillis);
        for (CommittedTransaction transaction : decodeNewEntries()) {
          LogicalState previous = new LogicalState(Map.copyOf(replayed.keys()));
          replayed.applyTransaction(transaction);
          if (!replayed.equals(previous)) {
            assertThat(Map.entry(transaction.timeMillis(), replayed))
                .isEqualTo(expectedStates.poll());
          }
          transaction.changes().forEach(change -> changeKinds.add(describeKind(change)));
        }
        assertThat(expectedStates).isEmpty();
        assertThat(replayed).isEqualTo(LogicalState.readFrom(group.openSnapshot()));
      }
    }
    return changeKinds;
  }

  /** Long transactions run in forks, and the values of several connections are staged in turn. */
  @Test
  void replayOfConcurrentConnectionsReproducesAFollower(@TempDir Path directory)
      throws IOException {
    CommandGenerator generator = CommandGenerator.createForLargeValues(7);
    try (TestReplica leader = new TestReplica(directory.resolve("leader")).startServing();
        TestReplica follower = new TestReplica(directory.resolve("follower"))) {
      List<TestConnection> clients = Stream.generate(leader::connect).limit(4).toList();
      int decodedCount = 0;
      for (int round = 0; round < 30; round++) {
        List<CompletableFuture<Reply>> replies = new ArrayList<>();
        for (int count = 0; count < 20; count++) {
          List<Request> queued =
              generator.drawTransaction().stream()
                  .filter(command -> command.contains(" "))
                  .map(TestConnection::parseRequest)
                  .toList();
          replies.addAll(
              clients.get(count % clients.size()).send(List.of(Request.exec(queued, null))));
        }
        replies.forEach(TestConnection::getReply);
        List<DataEntry> log = follower.catchUpWith(leader).getLog();
        while (decodedCount < log.size()) {
          decoder
              .decodeEntry(log.get(decodedCount++))
              .transactions()
              .forEach(replayed::applyTransaction);
        }
        assertThat(replayed).isEqualTo(follower.readSnapshot(LogicalState::readFrom));
        leader.timeMillis.addAndGet(50_000_000);
      }
    }
  }

  @ParameterizedTest(name = "in a fork: {0}")
  @ValueSource(booleans = {false, true})
  void expiryPrecedesTheWriteThatFindsIt(boolean isInFork) throws IOException {
    group.call("SET a 1 PX 5");
    group.call("SET b 1 PX 5");
    group.advanceTime(5);
    decodeNewEntries();
    if (isInFork) {
      group.executeInFork("SET a 2");
    } else {
      group.executeRequest(List.of("SET a 2"));
    }
    group.deleteExpiredKeys();
    group.call("PEXPIRE a 0");

    assertThat(decodeNewEntries())
        .map(transaction ->
            transaction.changes().stream().map(ChangeDecoderTest::describeKind).toList())
        .containsExactly(List.of("expire", "string"), List.of("expire"), List.of("delete"));
  }

  @ParameterizedTest(name = "in a fork: {0}")
  @ValueSource(booleans = {false, true})
  void eachCommandOfABatchIsATransaction(boolean isInFork) throws IOException {
    String batch =
        "RJ.BATCH a DO 2 INCR a DO 2 INCR a DO 5 MSET a 7 {a}b 8 DO 2 DEL a DO 4 HSET a f v";
    if (isInFork) {
      group.executeInFork(batch);
    } else {
      group.executeRequest(List.of(batch));
    }
    group.commitEntry();

    assertThat(decodeNewEntries())
        .map(transaction ->
            transaction.changes().stream().map(ChangeDecoderTest::describeKind).toList())
        .containsExactly(
            List.of("string"),
            List.of("string"),
            List.of("string", "string"),
            List.of("delete"),
            List.of("hash"));
  }

  @Test
  void stagedValueNeedsItsEarlierEntries() throws IOException {
    group.executeRequest(List.of("SET a " + LARGE_VALUE), group::commitEntry);
    group.commitEntry();
    DataEntry last = group.log.removeLast();
    assertThatThrownBy(() -> new ChangeDecoder().decodeEntry(last))
        .isInstanceOf(ChangeDecoder.MissingChunkException.class);

    for (DataEntry entry : group.log) {
      decoder.skipEntry(entry);
    }
    decoder.decodeEntry(last).transactions().forEach(replayed::applyTransaction);
    assertThat(replayed).isEqualTo(LogicalState.readFrom(group.openSnapshot()));
    assertThat(decoder.getHeldBytes()).isZero();
  }

  @Test
  void entryOfAnEarlierFormatIsRefusedAndADigestMarkerHasNoChange() throws IOException {
    DataEntry entry = new DataEntry(LogPosition.ZERO, LegacyRows.encodeEntry(group.openSnapshot()));
    assertThatThrownBy(() -> decoder.decodeEntry(entry)).hasMessageContaining("format version 2");
    DataEntry marker = new DataEntry(LogPosition.ZERO, EntryPayload.encodeDigestMarker());
    assertThat(decoder.decodeEntry(marker).transactions()).isEmpty();
  }

  private List<CommittedTransaction> decodeNewEntries() throws IOException {
    List<CommittedTransaction> transactions = new ArrayList<>();
    for (DataEntry entry : group.log) {
      transactions.addAll(decoder.decodeEntry(entry).transactions());
    }
    group.log.clear();
    return transactions;
  }

  private static String describeKind(Change change) {
    return switch (change) {
      case Change.Release _, Change.Acquire _ -> throw new AssertionError(change);
      case Change.Flush _ -> "flush";
      case Change.Deletion deletion -> deletion.isExpiry() ? "expire" : "delete";
      case Change.StringWrite write -> "string" + describeBase(write.key(), write.baseKey());
      case Change.ElementWrite write -> write.type() + describeBase(write.key(), write.baseKey());
    };
  }

  private static String describeBase(byte[] key, byte @Nullable [] baseKey) {
    return baseKey == null ? "" : Arrays.equals(key, baseKey) ? " update" : " rename";
  }
}
