package io.rejoindb.acceptance.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Command;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.client.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.RecordMirror;
import io.rejoindb.resp.feed.RecordMirror.MirroredRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** Writes every kind of change to a fixed set of keys, until it is stopped. */
final class FeedTraffic implements AutoCloseable {
  private static final int TAG_COUNT = 12;
  private static final List<String> NAMES =
      List.of("h0", "h1", "h2", "s0", "s1", "s2", "credit", "debit");

  private final RejoinClient client;
  private final Random random = new Random(1);
  private final AtomicLong writeCount = new AtomicLong();
  private final CompletableFuture<Void> completion;
  private volatile boolean isStopped;

  FeedTraffic(RejoinClient client) {
    this.client = client;
    completion = CompletableFuture.runAsync(this::writeUntilStopped, Thread.ofPlatform()::start);
  }

  /** Every transaction adds to a tag's credit what it takes from its debit. */
  static void assertBalanced(RecordMirror mirror) {
    for (int tag = 0; tag < TAG_COUNT; tag++) {
      assertThat(readNumber(mirror, "{" + tag + "}credit"))
          .isEqualTo(-readNumber(mirror, "{" + tag + "}debit"));
    }
  }

  void waitForWrites() {
    long expectedCount = writeCount.get() + 100;
    Conditions.waitUntil(
        "further writes", () -> writeCount.get() >= expectedCount || completion.isDone());
  }

  /** Stops, and reads all records with ordinary commands. */
  Map<String, MirroredRecord> readRecords() {
    close();
    return readRecords(client);
  }

  static Map<String, MirroredRecord> readRecords(RejoinClient client) {
    Map<String, MirroredRecord> records = new HashMap<>();
    for (int tag = 0; tag < TAG_COUNT; tag++) {
      for (String name : NAMES) {
        client
            .execute(Commands.getRecord("{" + tag + "}" + name))
            .ifPresent(record -> records.put(record.key(), convertRecord(client, record)));
      }
    }
    return records;
  }

  @Override
  public void close() {
    isStopped = true;
    completion.join();
  }

  private static MirroredRecord convertRecord(RejoinClient client, StoredRecord record) {
    Reply expiry = client.execute(Command.read(encodeWords(List.of("PEXPIRETIME", record.key()))));
    Map<String, String> fields = new HashMap<>();
    if (record instanceof StoredRecord.HashRecord hash) {
      hash.fields().forEach((name, value) -> fields.put(name, new String(value, UTF_8)));
    }
    return new MirroredRecord(
        record.version(),
        Math.max(0, ((Reply.Int) expiry).value()),
        fields.isEmpty() ? record.asString().getText() : "",
        fields);
  }

  private void writeUntilStopped() {
    while (!isStopped) {
      try {
        client.execute(
            Command.write(encodeWords(drawCommand("{" + random.nextInt(TAG_COUNT) + "}"))));
      } catch (RejoinException failure) {
        assertThat(failure).hasMessageContaining("no such key");
      }
      writeCount.incrementAndGet();
      LockSupport.parkNanos(2_000_000);
    }
  }

  private List<?> drawCommand(String tag) {
    String string = tag + "s" + random.nextInt(3);
    String hash = tag + "h" + random.nextInt(3);
    return switch (random.nextInt(14)) {
      case 0 -> List.of("SET", string, drawValue(random.nextInt(4) == 0 ? 300_000 : 10));
      case 1 -> List.of("APPEND", string, drawValue(10));
      case 2 -> List.of("RENAME", string, tag + "s" + random.nextInt(3));
      case 3 -> List.of("RENAME", hash, tag + "h" + random.nextInt(3));
      case 4 -> List.of("DEL", random.nextBoolean() ? string : hash);
      case 5 -> List.of("EXPIRE", random.nextBoolean() ? string : hash, 100_000);
      case 6 -> List.of("HDEL", hash, random.nextInt(400));
      case 7, 8 ->
          List.of(
              "HSET", hash, random.nextInt(400), drawValue(random.nextInt(8) == 0 ? 600_000 : 10));
      case 9 -> Stream.concat(Stream.of("HSET", hash), random.ints(600, 0, 400).boxed()).toList();
      default ->
          List.of("RJ.TXN", tag, "DO", 2, "INCR", tag + "credit", "DO", 2, "DECR", tag + "debit");
    };
  }

  private String drawValue(int length) {
    return Integer.toString(random.nextInt(10_000, 100_000)).repeat(length / 5);
  }

  static byte[][] encodeWords(List<?> words) {
    return words.stream().map(word -> word.toString().getBytes(UTF_8)).toArray(byte[][]::new);
  }

  private static long readNumber(RecordMirror mirror, String key) {
    MirroredRecord record = mirror.getRecords().get(key);
    return record == null ? 0 : Long.parseLong(record.value());
  }
}
