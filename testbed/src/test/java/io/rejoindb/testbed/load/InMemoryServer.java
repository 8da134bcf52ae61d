package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;

/** A single-threaded model of the commands that the workloads use, with an optional fault. */
final class InMemoryServer implements CommandSender, AutoCloseable {
  /** Each fault affects one in {@link #FAULT_PERIOD} of the commands that it applies to. */
  enum Fault {
    NONE,
    /** Legal: some writes are applied and some are not, and their replies are lost. */
    LOST_REPLY,
    /** Legal: an applied write's reply is lost, and the sender writes a new value instead. */
    LOST_REPLY_WITH_RETRY,
    LOST_WRITE,
    DOUBLE_APPLY,
    APPLIED_BUT_REJECTED,
    HALF_TRANSACTION,
    IGNORED_DELETE,
    ALTERED_VALUE
  }

  private static final int FAULT_PERIOD = 7;
  private static final String STRING_FIELD = "";

  private final ExecutorService thread = Executors.newSingleThreadExecutor();
  private final NavigableMap<String, StoredValue> records = new TreeMap<>();
  private final Fault fault;
  private long lastVersion;
  private long faultOpportunityCount;
  private volatile boolean isUnavailable;

  private record StoredValue(long version, Map<String, String> fields) {}

  InMemoryServer(Fault fault) {
    this.fault = fault;
  }

  void pause(Duration duration) {
    long endNanos = System.nanoTime() + duration.toNanos();
    thread.execute(() -> {
      while (System.nanoTime() < endNanos) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
    });
  }

  void deleteAllRecords() {
    thread.execute(records::clear);
  }

  void rejectAllCommands() {
    isUnavailable = true;
  }

  @Override
  public void sendCommand(byte[][] command, boolean isWrite, Callback callback) {
    if (isUnavailable) {
      callback.onFailure(Outcome.NOT_APPLIED, "unavailable");
      return;
    }
    List<String> words = Arrays.stream(command).map(word -> new String(word, ISO_8859_1)).toList();
    thread.execute(() -> handleCommand(words, isWrite, callback));
  }

  @Override
  public void close() {
    thread.close();
  }

  private void handleCommand(List<String> words, boolean isWrite, Callback callback) {
    if (isWrite && drawFault(Fault.LOST_REPLY)) {
      if (lastVersion % 2 == 0) {
        executeCommand(words);
      }
      callback.onFailure(Outcome.UNKNOWN, "lost reply");
    } else if (isWrite && drawFault(Fault.LOST_REPLY_WITH_RETRY)) {
      executeCommand(words);
      sendCommand(callback.replaceUnknownWrite(), true, callback);
    } else if (isWrite && drawFault(Fault.APPLIED_BUT_REJECTED)) {
      executeCommand(words);
      callback.onFailure(Outcome.NOT_APPLIED, "rejected");
    } else if (isWrite && drawFault(Fault.LOST_WRITE)) {
      Map<String, StoredValue> before = new HashMap<>(records);
      Reply reply = executeCommand(words);
      records.clear();
      records.putAll(before);
      callback.onReply(reply);
    } else {
      if (isWrite && drawFault(Fault.DOUBLE_APPLY)) {
        executeCommand(words);
      }
      callback.onReply(executeCommand(words));
    }
  }

  private Reply executeCommand(List<String> words) {
    String key = words.get(1);
    StoredValue stored = records.get(key);
    return switch (words.getFirst()) {
      case "SET" -> setField(key, STRING_FIELD, words.get(2), Reply.OK);
      case "HSET" -> setField(key, words.get(2), words.get(3), Reply.integer(0));
      case "HINCRBY" -> {
        long value = getCounter(key, words.get(2)) + Long.parseLong(words.get(3));
        yield setField(key, words.get(2), Long.toString(value), Reply.integer(value));
      }
      case "DEL" ->
          Reply.integer(drawFault(Fault.IGNORED_DELETE) || records.remove(key) != null ? 1 : 0);
      case "GET" -> stored == null ? Reply.NULL : encodeValue(stored);
      case "RJ.GET" ->
          stored == null
              ? Reply.NULL
              : Reply.array(Reply.integer(stored.version()), encodeValue(stored));
      case "RJ.VERSION" -> Reply.integer(stored.version());
      case "RJ.RANGE" -> readRange(key, Integer.parseInt(words.get(3)), words.size() > 4);
      case "RJ.TXN" -> executeTransaction(words);
      default -> Reply.error("ERR unknown command");
    };
  }

  private Reply executeTransaction(List<String> words) {
    if (words.get(2).equals("IF") && !evaluateCondition(words.subList(3, words.size()))) {
      return Reply.array(Reply.integer(0), Reply.integer(0));
    }
    List<Reply> replies = new ArrayList<>();
    for (int index = words.indexOf("DO"); index < words.size(); ) {
      int end = index + 2 + Integer.parseInt(words.get(index + 1));
      List<String> command = words.subList(index + 2, end);
      boolean isSkipped = command.getFirst().equals("SET") && drawFault(Fault.HALF_TRANSACTION);
      replies.add(isSkipped ? Reply.OK : executeCommand(command));
      index = end;
    }
    return Reply.array(Reply.integer(1), Reply.array(replies));
  }

  private boolean evaluateCondition(List<String> words) {
    StoredValue stored = records.get(words.getFirst());
    return switch (words.get(1)) {
      case "MISSING" -> stored == null;
      case "VERSION" -> stored != null && stored.version() == Long.parseLong(words.get(2));
      default -> getCounter(words.getFirst(), words.get(2)) >= Long.parseLong(words.get(4));
    };
  }

  private Reply readRange(String prefix, int limit, boolean isReversed) {
    NavigableMap<String, StoredValue> range = records.subMap(prefix, true, prefix + "~", false);
    List<Reply> rows =
        (isReversed ? range.descendingMap() : range)
            .entrySet().stream()
                .limit(limit)
                .map(entry ->
                    Reply.array(
                        encodeBulk(entry.getKey()),
                        Reply.integer(entry.getValue().version()),
                        encodeValue(entry.getValue())))
                .toList();
    return Reply.array(range.size() > limit ? Reply.bulk("next") : Reply.NULL, Reply.array(rows));
  }

  private long getCounter(String key, String field) {
    return records.containsKey(key) ? Long.parseLong(records.get(key).fields().get(field)) : 0;
  }

  private Reply setField(String key, String field, String value, Reply reply) {
    Map<String, String> fields =
        new HashMap<>(records.containsKey(key) ? records.get(key).fields() : Map.of());
    fields.put(field, value);
    records.put(key, new StoredValue(++lastVersion, fields));
    return reply;
  }

  private Reply encodeValue(StoredValue stored) {
    if (stored.fields().containsKey(STRING_FIELD)) {
      byte[] value = stored.fields().get(STRING_FIELD).getBytes(ISO_8859_1);
      if (drawFault(Fault.ALTERED_VALUE)) {
        value[value.length - 1] ^= 1;
      }
      return Reply.bulk(value);
    }
    List<Reply> elements = new ArrayList<>();
    stored
        .fields()
        .forEach((name, value) -> elements.addAll(List.of(encodeBulk(name), encodeBulk(value))));
    return Reply.array(elements);
  }

  private boolean drawFault(Fault candidate) {
    return fault == candidate && ++faultOpportunityCount % FAULT_PERIOD == 0;
  }

  private static Reply encodeBulk(String text) {
    return Reply.bulk(text.getBytes(ISO_8859_1));
  }
}
