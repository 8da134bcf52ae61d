package io.rejoindb.backup.export;

import static io.rejoindb.resp.StagingKeys.createCounterKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.backup.live.RateLimiter;
import io.rejoindb.client.Command;
import io.rejoindb.client.ErrorReplyException;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.StagingKeys;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.HashField;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes whole records to a live cluster, each atomically, pipelined and paced. One thread uses it.
 */
public final class RecordWriter {
  private static final int MAX_PENDING_COUNT = 512;
  private static final int MAX_PENDING_BYTES = 4 << 20;

  /** The keys and elements in flight, which can be seconds of work in few bytes. */
  private static final int MAX_PENDING_NAME_COUNT = 16 << 10;

  private static final Duration OVERLOAD_TIMEOUT = Duration.ofMinutes(2);
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int FIELD_OVERHEAD_BYTES = 64;

  /** A leader runs a much larger batch as a long write, one at a time for each slot. */
  private static final int MAX_STAGED_FIELD_COUNT = 256;

  /** Each further unit of a request's size counts as one more record against the rate. */
  private static final int RATE_UNIT_BYTES = 4 << 10;

  private static final Duration STAGING_TIME_TO_LIVE = Duration.ofHours(1);

  /**
   * How records are written.
   *
   * @param parallelism how many files or groups are written at once, each at {@code
   *     recordsPerSecond}
   */
  public record Options(
      boolean overwrites, int recordsPerSecond, int parallelism, Consumer<String> progress) {}

  private record PendingCall(
      Command<Reply> command,
      CompletableFuture<Reply> reply,
      List<ByteBuffer> names,
      long byteCount,
      Consumer<Reply> onReply) {}

  private final RejoinClient client;
  private final boolean overwrites;
  private final RateLimiter limiter;
  private final Queue<PendingCall> pendingCalls = new ArrayDeque<>();
  private final Set<ByteBuffer> pendingNames = new HashSet<>();
  private final Consumer<String> progress;
  private int maxPendingCount = MAX_PENDING_COUNT;
  private long pendingBytes;
  private long writtenCount;
  private long keptCount;
  private long deletedCount;

  /** Held back until it is known whether another part follows. */
  private Change.@Nullable Write lastPart;

  private byte @Nullable [] stagingKey;

  /** The database counts them too, under the key from {@link StagingKeys#createCounterKey}. */
  private int stagedBatchCount;

  RecordWriter(RejoinClient client, Options options) {
    this.client = client;
    overwrites = options.overwrites();
    progress = options.progress();
    limiter = new RateLimiter(options.recordsPerSecond());
  }

  /** Adds a record or, if it has a base, further elements of the previous collection. */
  void addPart(Change.Write part) {
    if (part.baseKey() == null) {
      finishRecord();
    } else {
      stageFields((Change.ElementWrite) requireNonNull(lastPart));
    }
    lastPart = part;
  }

  void deleteKey(byte[] key) {
    submitCall(
        Stream.of(key), List.of("DEL", key), reply -> deletedCount += ((Reply.Int) reply).value());
  }

  /** Ends the last record, and waits until all are acknowledged. */
  WriteCounts flush() {
    finishRecord();
    waitForAllCalls();
    return new WriteCounts(writtenCount, keptCount, deletedCount);
  }

  private void finishRecord() {
    Change.Write record = lastPart;
    if (record == null) {
      return;
    }
    lastPart = null;
    byte[] key = record.key();
    List<Object> words = new ArrayList<>(List.of("RJ.TXN", key));
    if (!overwrites) {
      words.addAll(List.of("IF", key, "MISSING"));
    }
    switch (record) {
      case Change.StringWrite string ->
          words.addAll(List.of("DO", 3, "SET", key, string.computeValue(new byte[0])));
      case Change.ElementWrite collection
          when stagingKey == null && splitFields(collection, Integer.MAX_VALUE).size() == 1 -> {
        words.addAll(List.of("DO", 2, "DEL", key));
        addFields(words, key, collection.type(), collection.elements());
      }
      case Change.ElementWrite collection -> {
        byte[] source = stageFields(collection);
        waitForAllCalls();
        // A forced recovery can lose batches that were acknowledged. The conditions come first.
        words.addAll(
            2, List.of("IF", createCounterKey(source), "FIELD", "batches", "EQ", stagedBatchCount));
        words.addAll(List.of("DO", 2, "DEL", createCounterKey(source)));
        words.addAll(List.of("DO", 3, "RENAME", source, key, "DO", 2, "PERSIST", key));
      }
    }
    if (record.expiryTime() != 0) {
      words.addAll(List.of("DO", 3, "PEXPIREAT", key, record.expiryTime()));
    }
    byte[] stagedKey = stagingKey;
    stagingKey = null;
    submitCall(
        Stream.of(key),
        words,
        reply -> {
          if (isApplied(reply)) {
            writtenCount++;
          } else if (stagedKey != null
              && ((Reply.Array) reply).elements().getLast().equals(new Reply.Int(0))) {
            throw new AdminException(
                "the temporary key %s has lost fields of %s; run the command again"
                    .formatted(new String(stagedKey, UTF_8), new String(key, UTF_8)));
          } else {
            keptCount++;
            if (stagedKey != null) {
              client.execute(
                  Command.write(
                      encodeWords(List.of("DEL", stagedKey, createCounterKey(stagedKey)))));
            }
          }
        });
  }

  /**
   * Collects a collection that is too large for one request under a temporary key, and returns that
   * key.
   */
  private byte[] stageFields(Change.ElementWrite part) {
    for (List<HashField> batch : splitFields(part, MAX_STAGED_FIELD_COUNT)) {
      boolean isFirstBatch = stagingKey == null;
      byte[] key =
          stagingKey == null
              ? StagingKeys.createKey(HashSlots.computeSlot(part.key()))
              : stagingKey;
      stagingKey = key;
      List<Object> words =
          new ArrayList<>(List.of("RJ.TXN", key, "IF", key, isFirstBatch ? "MISSING" : "EXISTS"));
      addFields(words, key, part.type(), batch);
      stagedBatchCount = isFirstBatch ? 1 : stagedBatchCount + 1;
      words.addAll(List.of("DO", 4, "HINCRBY", createCounterKey(key), "batches", 1));
      for (byte[] temporaryKey : List.of(key, createCounterKey(key))) {
        words.addAll(List.of("DO", 3, "PEXPIRE", temporaryKey, STAGING_TIME_TO_LIVE.toMillis()));
      }
      submitCall(
          batch.stream().map(HashField::name),
          words,
          reply -> {
            if (!isApplied(reply)) {
              throw new AdminException(
                  "the temporary key "
                      + new String(key, UTF_8)
                      + " was deleted; run the command again");
            }
          });
      if (isFirstBatch) {
        waitForAllCalls();
      }
    }
    return requireNonNull(stagingKey);
  }

  /** {@code writtenNames} are the keys or fields that the call writes. */
  private void submitCall(
      Stream<byte[]> writtenNames, List<Object> words, Consumer<Reply> onReply) {
    List<ByteBuffer> names = writtenNames.map(ByteBuffer::wrap).toList();
    byte[][] arguments = encodeWords(words);
    long byteCount = waitForRate(arguments);
    // Concurrent calls take effect in any order, so a repeated name waits for its earlier call.
    while (pendingCalls.size() >= maxPendingCount
        || pendingNames.size() >= MAX_PENDING_NAME_COUNT
        || pendingBytes >= MAX_PENDING_BYTES
        || names.stream().anyMatch(pendingNames::contains)) {
      waitForOldestCall();
    }
    Command<Reply> command = Command.write(arguments);
    pendingCalls.add(new PendingCall(command, client.submit(command), names, byteCount, onReply));
    pendingNames.addAll(names);
    pendingBytes += byteCount;
  }

  /** Returns the size of {@code arguments}. */
  private long waitForRate(byte[][] arguments) {
    long byteCount = Arrays.stream(arguments).mapToLong(argument -> argument.length).sum();
    limiter.waitForUnits(1 + byteCount / RATE_UNIT_BYTES);
    return byteCount;
  }

  private void waitForAllCalls() {
    while (!pendingCalls.isEmpty()) {
      waitForOldestCall();
    }
  }

  private void waitForOldestCall() {
    PendingCall call = pendingCalls.remove();
    call.names().forEach(pendingNames::remove);
    pendingBytes -= call.byteCount();
    call.onReply().accept(waitForAcceptance(call));
    maxPendingCount = Math.min(MAX_PENDING_COUNT, maxPendingCount + 1);
  }

  /** Repeats a call that an overloaded leader has refused, and then keeps fewer in flight. */
  private Reply waitForAcceptance(PendingCall call) {
    Poller poller = null;
    for (CompletableFuture<Reply> reply = call.reply(); ; reply = client.submit(call.command())) {
      try {
        return waitForReply(reply);
      } catch (ErrorReplyException refusal) {
        String message = String.valueOf(refusal.getMessage());
        if (!OverloadErrors.isOverload(new Reply.SimpleError(message))) {
          throw refusal;
        }
        maxPendingCount = Math.max(1, maxPendingCount / 2);
        if (poller == null) {
          poller = new Poller(OVERLOAD_TIMEOUT, progress);
        } else {
          poller.waitFor("the end of an overload: " + message);
        }
      }
    }
  }

  static Reply waitForReply(CompletableFuture<Reply> reply) {
    try {
      return reply.join();
    } catch (CompletionException failure) {
      throw (RejoinException) requireNonNull(failure.getCause());
    }
  }

  static byte[][] encodeWords(List<Object> words) {
    return words.stream()
        .map(word -> word instanceof byte[] bytes ? bytes : word.toString().getBytes(UTF_8))
        .toArray(byte[][]::new);
  }

  private static void addFields(
      List<Object> words, byte[] key, String type, List<HashField> fields) {
    words.addAll(List.of("DO", 3 + 2 * fields.size(), "RJ.LOAD", key, type));
    fields.forEach(field -> words.addAll(List.of(field.name(), field.value())));
  }

  private static List<List<HashField>> splitFields(
      Change.ElementWrite collection, int maxFieldCount) {
    List<List<HashField>> batches = new ArrayList<>();
    long batchBytes = MAX_BATCH_BYTES;
    for (HashField field : collection.elements()) {
      if (batchBytes >= MAX_BATCH_BYTES || batches.getLast().size() == maxFieldCount) {
        batches.add(new ArrayList<>());
        batchBytes = 0;
      }
      batches.getLast().add(field);
      batchBytes += FIELD_OVERHEAD_BYTES + field.name().length + field.value().length;
    }
    return batches;
  }

  private static boolean isApplied(Reply transactionReply) {
    return ((Reply.Array) transactionReply).elements().getFirst().equals(new Reply.Int(1));
  }
}
