package io.rejoindb.acceptance.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.resp.feed.RecordMirror.MirroredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Records numbered transactions on the keys of one tag. Their count determines all those records.
 */
final class RecordedWriter implements AutoCloseable {
  private static final int FIELD_COUNT = 300;
  private static final int TIME_TO_LIVE_MILLIS = 1500;

  private record Call(long sentMillis, long acknowledgedMillis) {}

  private final RejoinClient client;
  private final String tag;
  private final List<Call> calls = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  RecordedWriter(RejoinClient client, String tag) {
    this.client = client;
    this.tag = tag;
    completion = CompletableFuture.runAsync(this::writeUntilStopped, Thread.ofPlatform()::start);
  }

  void waitForWrites() {
    int expectedCount = calls.size() + 5;
    Conditions.waitUntil(
        "further writes", () -> calls.size() >= expectedCount || completion.isDone());
  }

  /**
   * Asserts that {@code records} has the calls acknowledged before {@code minMillis}, and none sent
   * after {@code maxMillis}. Keys that expire after the former and by {@code expiredMillis} are
   * optional.
   */
  void assertState(
      Map<String, MirroredRecord> records, long minMillis, long maxMillis, long expiredMillis) {
    Map<String, MirroredRecord> actual = new HashMap<>();
    records.forEach((key, record) -> {
      if (key.startsWith(tag)) {
        actual.put(
            key.substring(tag.length()),
            new MirroredRecord(0, record.expiryTime(), record.value(), record.fields()));
      }
    });
    long count = actual.containsKey("count") ? Long.parseLong(actual.get("count").value()) : 0;
    assertThat(count)
        .as("transactions of %s at %d", tag, minMillis)
        .isBetween(
            calls.stream().filter(call -> call.acknowledgedMillis < minMillis).count(),
            calls.stream().filter(call -> call.sentMillis <= maxMillis).count());
    Map<String, MirroredRecord> expected = computeRecords(count);
    expected
        .entrySet()
        .removeIf(entry -> {
          long expiryTime = entry.getValue().expiryTime();
          return expiryTime != 0
              && expiryTime <= (actual.containsKey(entry.getKey()) ? minMillis : expiredMillis);
        });
    assertThat(actual.keySet()).isEqualTo(expected.keySet());
    assertThat(expected.keySet())
        .as("differing keys of %s", tag)
        .filteredOn(key -> !expected.get(key).equals(actual.get(key)))
        .isEmpty();
  }

  @Override
  public void close() {
    isStopped = true;
    completion.join();
  }

  private Map<String, MirroredRecord> computeRecords(long count) {
    Map<String, MirroredRecord> records = new HashMap<>();
    Map<String, String> fields = new HashMap<>();
    for (int number = 1; number <= count; number++) {
      fields.put(Integer.toString(number % FIELD_COUNT), Integer.toString(number));
      long expiryTime = calls.get(number - 1).sentMillis + TIME_TO_LIVE_MILLIS;
      records.put("lease" + number, new MirroredRecord(0, expiryTime, "1", Map.of()));
    }
    if (count > 0) {
      records.put("count", new MirroredRecord(0, 0, Long.toString(count), Map.of()));
      records.put("value", new MirroredRecord(0, 0, createValue(count), Map.of()));
      records.put("hash", new MirroredRecord(0, 0, "", fields));
    }
    return records;
  }

  /** Every fourth value is staged in chunks, over several log entries. */
  private static String createValue(long number) {
    return "%06d".formatted(number).repeat(number % 4 == 0 ? 50_000 : 1);
  }

  private void writeUntilStopped() {
    for (int number = 1; !isStopped; number++) {
      long sentMillis = System.currentTimeMillis();
      List<Object> words = new ArrayList<>(List.of("RJ.TXN", tag));
      Stream.<List<?>>of(
              List.of("INCR", tag + "count"),
              List.of("SET", tag + "value", createValue(number)),
              List.of("HSET", tag + "hash", number % FIELD_COUNT, number),
              List.of("SET", tag + "lease" + number, 1, "PXAT", sentMillis + TIME_TO_LIVE_MILLIS))
          .forEach(command -> {
            words.addAll(List.of("DO", command.size()));
            words.addAll(command);
          });
      client.execute(Command.write(FeedTraffic.encodeWords(words)));
      calls.add(new Call(sentMillis, System.currentTimeMillis()));
      LockSupport.parkNanos(50_000_000);
    }
  }
}
