package io.rejoindb.simulation.gateway;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws the operations of the gateway's clients, and records their replies. No key is created or
 * deleted meanwhile, so every listing has one right answer.
 */
final class GatewayOperations {
  private static final int KEYS_PER_PARTITION = 3;
  private static final int UNTAGGED_KEY_COUNT = 6;

  private final Environment environment;
  private final SeededRandom random;
  final boolean mayFail;
  private final int maxPaddingLength;
  private final List<AppendHistory> histories;
  private final List<String> keys;

  /** {@code mayFail} says whether the gateway's timeout can end a request. */
  GatewayOperations(Environment environment, boolean mayFail) {
    this.environment = environment;
    this.mayFail = mayFail;
    random = environment.random().fork();
    maxPaddingLength = random.drawChance(0.2) ? 200 : 1;
    // The operator moves the slots of these partitions.
    histories =
        ModelState.PARTITIONS.stream()
            .map(partition -> new AppendHistory(partition + "0", environment.loop()))
            .toList();
    keys =
        Stream.concat(
                ModelState.PARTITIONS.stream()
                    .flatMap(tag ->
                        IntStream.range(0, KEYS_PER_PARTITION).mapToObj(index -> tag + index)),
                IntStream.range(0, UNTAGGED_KEY_COUNT).mapToObj(index -> "key" + index))
            .sorted()
            .toList();
  }

  static boolean hasCode(Reply reply, String code) {
    return reply instanceof Reply.SimpleError error && error.code().equals(code);
  }

  List<String> listKeys() {
    return keys;
  }

  List<AppendHistory> listHistories() {
    return histories;
  }

  void addOperation(GatewayClient client) {
    AppendHistory history = random.drawElement(histories);
    switch (random.nextInt(24)) {
      case 0 -> addMultipleRead(client);
      case 1, 2 -> addTransaction(client, history, /* isWatched= */ false);
      case 3, 4 -> addTransaction(client, history, /* isWatched= */ true);
      case 5, 6 -> addListing(client);
      case 7, 8, 9, 10, 11 -> addRead(client, history);
      default -> addWrite(client, history);
    }
  }

  private AppendHistory.Operation addRead(GatewayClient client, AppendHistory history) {
    AppendHistory.Operation read = history.addRead(client.getId());
    addCommand(client, reply -> read.recordValue(toText(reply)), "GET", history.getKey());
    return read;
  }

  private void addMultipleRead(GatewayClient client) {
    List<AppendHistory.Operation> reads =
        histories.stream().map(history -> history.addRead(client.getId())).toList();
    addCommand(
        client,
        reply -> {
          for (int index = 0; index < reads.size(); index++) {
            reads.get(index).recordValue(toText(toList(reply).get(index)));
          }
        },
        Stream.concat(Stream.of("MGET"), histories.stream().map(AppendHistory::getKey))
            .toArray(String[]::new));
  }

  private void addWrite(GatewayClient client, AppendHistory history) {
    String text = history.createText(random.nextInt(maxPaddingLength));
    AppendHistory.Operation write = history.addWrite(client.getId(), text);
    client.addCommand(reply -> recordWrite(write, reply), "APPEND", history.getKey(), text);
  }

  private void addTransaction(GatewayClient client, AppendHistory history, boolean isWatched) {
    AppendHistory.Operation read = null;
    if (isWatched) {
      addCommand(client, _ -> {}, "WATCH", history.getKey());
      read = addRead(client, history);
    }
    String text = history.createText(0);
    AppendHistory.Operation write = history.addWrite(client.getId(), text);
    if (read != null) {
      write.setWatchedRead(read);
    }
    addCommand(client, _ -> {}, "MULTI");
    addCommand(client, _ -> {}, "APPEND", history.getKey(), text);
    client.addCommand(
        reply -> {
          if (isWatched
              && (reply instanceof Reply.Null || (mayFail && hasCode(reply, "EXECABORT")))) {
            environment.counters().increment(GatewayPath.WATCH_CONFLICT);
            write.recordRefusal();
          } else {
            recordWrite(write, reply instanceof Reply.Array ? toList(reply).getFirst() : reply);
          }
        },
        "EXEC");
  }

  private void recordWrite(AppendHistory.Operation write, Reply reply) {
    GatewayPath path = GatewayPath.WRITE_OUTCOME_UNKNOWN;
    if (isSuccess(reply)) {
      path = GatewayPath.WRITE_ACKNOWLEDGED;
      write.recordLength(((Reply.Int) reply).value());
    } else if (hasCode(reply, "NOTAPPLIED")) {
      path = GatewayPath.WRITE_NOT_APPLIED;
      write.recordRefusal();
    }
    environment.counters().increment(path);
  }

  private void addListing(GatewayClient client) {
    switch (random.nextInt(3)) {
      case 0 ->
          addCommand(
              client,
              reply -> requireCoverage(reply.equals(Reply.integer(keys.size())), "DBSIZE", reply),
              "DBSIZE");
      case 1 -> addCommand(client, reply -> requireAllKeys("KEYS", listTexts(reply)), "KEYS", "*");
      default -> addScan(client, "0", new TreeSet<>());
    }
  }

  private void addScan(GatewayClient client, String cursor, Set<String> foundKeys) {
    addCommand(
        client,
        reply -> {
          String nextCursor = toText(toList(reply).get(0));
          foundKeys.addAll(listTexts(toList(reply).get(1)));
          if (nextCursor.equals("0")) {
            environment.counters().increment(GatewayPath.SCAN_FINISHED);
            requireAllKeys("SCAN", foundKeys);
          } else {
            addScan(client, nextCursor, foundKeys);
            client.flush();
          }
        },
        "SCAN",
        cursor,
        "COUNT",
        Integer.toString(random.nextInt(1, 12)));
  }

  private void requireAllKeys(String command, Collection<String> foundKeys) {
    requireCoverage(foundKeys.stream().sorted().toList().equals(keys), command, foundKeys);
  }

  private static void requireCoverage(boolean isComplete, String command, Object result) {
    if (!isComplete) {
      throw new Violation("GatewayCoversAllSlots", command + " returned " + result);
    }
  }

  private void addCommand(GatewayClient client, Consumer<Reply> onSuccess, String... words) {
    client.addCommand(
        reply -> {
          if (isSuccess(reply)) {
            onSuccess.accept(reply);
          }
        },
        words);
  }

  private boolean isSuccess(Reply reply) {
    if (!(reply instanceof Reply.SimpleError)) {
      return true;
    }
    if (!mayFail || !(hasCode(reply, "NOTAPPLIED") || hasCode(reply, "UNKNOWNOUTCOME"))) {
      throw new Violation("GatewayHidesFaults", "a client got " + reply);
    }
    return false;
  }

  private static List<String> listTexts(Reply array) {
    return toList(array).stream().map(GatewayOperations::toText).toList();
  }

  private static List<Reply> toList(Reply array) {
    return ((Reply.Array) array).elements();
  }

  private static String toText(Reply bulk) {
    return ((Reply.Bulk) bulk).toText();
  }
}
