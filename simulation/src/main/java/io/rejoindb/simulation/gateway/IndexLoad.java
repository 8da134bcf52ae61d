package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.records.index.IndexVerifier;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writers of hashes, queries on them, and clients that keep creating and dropping indexes, at two
 * gateways whose requests never time out.
 */
public final class IndexLoad {
  private static final String PERMANENT_INDEX = "permanent";
  private static final List<String> TEMPORARY_INDEXES = List.of("first", "second");
  private static final int ACTIVE_KEY_COUNT = 18;

  /** Makes a build take several steps. */
  private static final int MAX_IDLE_KEY_COUNT = 450;

  private static final int MAX_OPERATION_COUNT = 600;
  private static final long REDUCED_INTERVAL = 300 * MILLISECOND;

  private final Environment environment;
  private final EventLoop loop;
  private final SeededRandom random;
  private final List<SimulatedGateway> gateways;
  private final SortedMap<String, HashHistory> histories = new TreeMap<>();
  private final List<HashHistory> activeHistories = new ArrayList<>();
  private final List<GatewayClient> clients = new ArrayList<>();
  private final long meanInterval;
  private int operationCount;
  private int pendingCount;
  private boolean isStopped;

  public IndexLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    loop = environment.loop();
    random = environment.random().fork();
    gateways = SimulatedGateway.createReliablePair(environment, network);
    meanInterval = random.drawLogUniform(3 * MILLISECOND, 60 * MILLISECOND);
  }

  /** Writes records, and then builds the index on which no query may fail. */
  public void createRecords() {
    int idleCount = random.drawChance(0.2) ? MAX_IDLE_KEY_COUNT : 12;
    for (int number = 0; number < ACTIVE_KEY_COUNT + idleCount; number++) {
      // The operator moves the slots of these partitions.
      String tag = number % 4 == 0 ? "" : random.drawElement(ModelState.PARTITIONS);
      HashHistory history = new HashHistory("k" + tag + number);
      histories.put(history.getKey(), history);
      if (number < ACTIVE_KEY_COUNT) {
        activeHistories.add(history);
      }
      setFields(history);
    }
    sendCommand(_ -> {}, "HSET", "other{b}", "labels", "a", "due", "0");
    waitForReplies();
    createIndex(PERMANENT_INDEX, () -> {});
    waitForBuild(PERMANENT_INDEX);
  }

  public void start() {
    scheduleOperation();
    TEMPORARY_INDEXES.forEach(this::cycleIndex);
  }

  public void stop() {
    isStopped = true;
  }

  /** Checks the state after the load, and after a flush. All faults must have ended. */
  public void checkFinalState(Supplier<List<RowReader>> leaderRows) {
    waitForReplies();
    for (String name : TEMPORARY_INDEXES) {
      waitForBuild(name);
    }
    loop.runFor(SECOND);
    leaderRows.get().forEach(IndexLoad::checkRows);
    histories.values().forEach(history -> history.startWrite(Map.of()));
    sendCommand(
        _ -> histories.values().forEach(each -> each.finishWrite(loop.getTime())), "FLUSHALL");
    waitForBuild(PERMANENT_INDEX);
    leaderRows.get().forEach(IndexLoad::checkRows);
    clients.forEach(GatewayClient::close);
    gateways.forEach(SimulatedGateway::requireReleasedResources);
  }

  private static void checkRows(RowReader rows) {
    String difference = IndexVerifier.findDifference(rows);
    if (difference != null) {
      throw new Violation("IndexRowsMatchRecords", difference);
    }
    for (IndexDefinition definition :
        new KeyspaceReader(rows, new ReadTime(() -> null)).getIndexCatalog().definitions()) {
      RowRange deferred =
          new IndexKeys(definition.getId()).getUnindexedRange(IndexKeys.UnindexedReason.DEFERRED);
      try (RowCursor cursor = rows.openCursor(deferred, ScanOrder.ASCENDING)) {
        if (cursor.advance()) {
          throw new Violation("BuildsFinish", definition.getName() + " has a deferred record");
        }
      }
    }
  }

  private void scheduleOperation() {
    long interval = operationCount++ < MAX_OPERATION_COUNT ? meanInterval : REDUCED_INTERVAL;
    loop.schedule(
        random.drawExponential(interval),
        () -> {
          if (isStopped) {
            return;
          }
          HashHistory history = random.drawElement(activeHistories);
          if (random.nextBoolean() && !history.isWriting()) {
            changeRecord(history);
          } else if (pendingCount < 2 * ACTIVE_KEY_COUNT) {
            sendQuery(
                random.nextBoolean() ? PERMANENT_INDEX : random.drawElement(TEMPORARY_INDEXES),
                _ -> {});
          }
          scheduleOperation();
        });
  }

  private void changeRecord(HashHistory history) {
    String key = history.getKey();
    Map<String, String> fields = new HashMap<>(history.getLatestFields());
    switch (random.nextInt(12)) {
      case 0 -> sendWrite(history, Map.of(), "DEL", key);
      case 1 -> {
        String field = random.drawElement(List.of("labels", "due"));
        fields.remove(field);
        sendWrite(history, fields, "HDEL", key, field);
      }
      case 2 -> sendWrite(history, fields, "EXPIRE", key, "100000");
      case 3 -> {
        history.startWrite(Map.of());
        sendCommand(_ -> waitForExpiry(history), "PEXPIRE", key, "" + random.nextInt(1, 200));
      }
      case 4 -> {
        history.startWrite(Map.of());
        sendCommand(_ -> waitForExpiry(history), "SET", key, "no hash", "PX", "300");
      }
      default -> setFields(history);
    }
  }

  private void waitForExpiry(HashHistory history) {
    sendCommand(
        reply -> {
          if (reply.equals(Reply.integer(0))) {
            history.finishWrite(loop.getTime());
            // The record is not deleted yet.
            sendQuery(PERMANENT_INDEX, _ -> {});
          } else {
            pendingCount++;
            loop.schedule(
                30 * MILLISECOND,
                () -> {
                  pendingCount--;
                  waitForExpiry(history);
                });
          }
        },
        "EXISTS",
        history.getKey());
  }

  private void setFields(HashHistory history) {
    Map<String, String> changes = new TreeMap<>(Map.of("serial", "" + operationCount));
    if (random.drawChance(0.7)) {
      String labels =
          random.drawElement(ModelQuery.TAGS) + ", " + random.drawElement(List.of("", "AB", "c"));
      changes.put("labels", random.drawChance(0.1) ? labels + ",z".repeat(600) : labels);
    }
    if (random.drawChance(0.7)) {
      int due = random.nextInt(-ModelQuery.MAX_DUE, ModelQuery.MAX_DUE);
      changes.put("due", random.drawChance(0.1) ? "never" : "" + due);
    }
    if (random.drawChance(histories.size() > MAX_IDLE_KEY_COUNT / 4 ? 0.02 : 0.25)) {
      // The hash gets a row for each field.
      changes.put("padding", "p".repeat(2_100));
    }
    List<String> words = new ArrayList<>(List.of("HSET", history.getKey()));
    changes.forEach((name, value) -> Collections.addAll(words, name, value));
    Map<String, String> fields = new HashMap<>(history.getLatestFields());
    fields.putAll(changes);
    sendWrite(history, fields, words.toArray(String[]::new));
  }

  private void sendWrite(HashHistory history, Map<String, String> fields, String... words) {
    history.startWrite(fields);
    sendCommand(_ -> history.finishWrite(loop.getTime()), words);
  }

  /** Creates and drops an index in turn. It exists when the load has stopped. */
  private void cycleIndex(String name) {
    createIndex(
        name,
        () ->
            loop.schedule(
                random.drawExponential(SECOND),
                () -> {
                  if (!isStopped) {
                    sendCommand(_ -> cycleIndex(name), "FT.DROPINDEX", name);
                  }
                }));
  }

  private void createIndex(String name, Runnable onCreated) {
    String command = "FT.CREATE " + name + " PREFIX 1 k SCHEMA labels TAG due NUMERIC";
    sendCommand(_ -> onCreated.run(), command.split(" ", -1));
  }

  private void waitForBuild(String name) {
    waitForReplies();
    List<Boolean> outcomes = new ArrayList<>(List.of(false));
    for (long deadline = loop.getTime() + GatewayLoad.REPLY_TIMEOUT; !outcomes.getLast(); ) {
      if (loop.getTime() > deadline) {
        throw new Violation("BuildsFinish", "index " + name + " answers no query");
      }
      loop.runFor(REDUCED_INTERVAL);
      sendQuery(name, outcomes::add);
      waitForReplies();
    }
  }

  private void sendQuery(String indexName, Consumer<Boolean> onAnswered) {
    ModelQuery query = ModelQuery.draw(random);
    long startTime = loop.getTime();
    boolean mayBeRefused = operationCount == 0 || !indexName.equals(PERMANENT_INDEX);
    sendRequest(
        reply -> {
          boolean isRefused =
              mayBeRefused
                  && reply instanceof Reply.SimpleError(String message)
                  && message.matches("(INDEXBUILDING|ERR Unknown index) .*");
          if (!isRefused) {
            query.checkReply(requireSuccess(reply, "FT.SEARCH"), histories, startTime);
          }
          environment
              .counters()
              .increment(isRefused ? GatewayPath.QUERY_REFUSED : GatewayPath.QUERY_ANSWERED);
          onAnswered.accept(!isRefused);
        },
        query.toWords(indexName));
  }

  private void sendCommand(Consumer<Reply> onSuccess, String... words) {
    sendRequest(reply -> onSuccess.accept(requireSuccess(reply, words[0])), words);
  }

  private static Reply requireSuccess(Reply reply, String commandName) {
    if (reply instanceof Reply.SimpleError) {
      throw new Violation("GatewayHidesFaults", commandName + " got " + reply);
    }
    return reply;
  }

  /** Uses an idle connection, so that no request waits for another. */
  private void sendRequest(Consumer<Reply> onReply, String... words) {
    GatewayClient client =
        clients.stream()
            .filter(each -> each.getPendingCount() == 0 || operationCount == 0)
            .findFirst()
            .orElseGet(this::connectClient);
    pendingCount++;
    client.addCommand(
        reply -> {
          pendingCount--;
          onReply.accept(reply);
        },
        words);
    client.flush();
  }

  private GatewayClient connectClient() {
    GatewayClient client =
        new GatewayClient(
            clients.size(), environment, random.drawElement(gateways), /* mayBeSlow= */ false);
    client.addCommand(_ -> {}, "HELLO", "2");
    clients.add(client);
    return client;
  }

  private void waitForReplies() {
    if (!loop.runUntil(() -> pendingCount == 0, GatewayLoad.REPLY_TIMEOUT)) {
      throw new Violation("GatewayAnswersEveryRequest", "a request has no reply");
    }
  }
}
