package io.rejoindb.testbed.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.RespEncoder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Generates the pipeline of one connection, with the reply that each request must get. */
final class PipelineGenerator {
  private static final int MAX_REPEAT_COUNT = 2_000;

  /** A write costs the group about this many times as much as a read of its size. */
  private static final int WRITE_COST_FACTOR = 8;

  private static final Step MANY_ARGUMENTS =
      Step.expectLine(":0", prependWord("EXISTS", Collections.nCopies(131_000, SharedRecords.TAG)));
  private static final Step LARGE_WATCH =
      Step.expectLine(
          "+OK",
          prependWord(
              "WATCH",
              IntStream.range(0, 25_000)
                  .mapToObj(index -> SharedRecords.TAG + "w" + index)
                  .toList()));

  private final SharedRecords records;
  private final byte[] value;
  private final String valueKey;
  private final long targetBytes;

  /**
   * The pipelines use {@code value} of {@code records}, and move about {@code targetBytes} each.
   */
  PipelineGenerator(SharedRecords records, byte[] value, long targetBytes) {
    this.records = records;
    this.value = value;
    this.targetBytes = targetBytes;
    valueKey = SharedRecords.getKey(value);
  }

  /** Returns roughly the cost of the shortest pipeline of {@code pattern}, in bytes of replies. */
  static long estimateMinBytes(RequestPattern pattern, byte[] value) {
    return switch (pattern) {
      case PIPELINED_READS, READS_BEHIND_WRITES, LARGE_MGET, LARGE_ECHOES -> value.length;
      case LARGE_WRITES, LARGE_TRANSACTION, TOKEN_REPLAYS, CREATED_VALUES ->
          (long) WRITE_COST_FACTOR * value.length;
      case RANGE_PAGES -> 1 << 20;
      case LARGE_HASH,
          MANY_ARGUMENTS,
          LARGE_WATCH_SET,
          LONG_TRANSACTION,
          SLOW_TRANSACTION,
          MASS_EXPIRY ->
          8 << 20;
    };
  }

  /**
   * Returns a pipeline that writes only keys that start with {@code ownKey}, and leaves none
   * behind.
   */
  List<Step> generateSteps(RequestPattern pattern, String ownKey) {
    int readCount = countRepeats(value.length);
    return switch (pattern) {
      case PIPELINED_READS ->
          Collections.nCopies(readCount, Step.expectBulk(value, "GET", valueKey));
      case READS_BEHIND_WRITES -> generateReadsBehindWrites(ownKey, readCount);
      case LARGE_MGET -> List.of(createMget(readCount));
      case LARGE_HASH ->
          Collections.nCopies(
              countRepeats(16 << 20),
              Step.create(PipelineGenerator::checkHash, "HGETALL", SharedRecords.HASH_KEY));
      case RANGE_PAGES ->
          Collections.nCopies(
              countRepeats(2 << 20),
              Step.expectPage(
                  IntStream.range(0, SharedRecords.ROW_COUNT)
                      .mapToObj(SharedRecords::getRowKey)
                      .toList(),
                  records.getRowValue(),
                  "RJ.RANGE",
                  SharedRecords.ROW_PREFIX,
                  "LIMIT",
                  1_000));
      case MANY_ARGUMENTS -> List.of(MANY_ARGUMENTS);
      case LARGE_WATCH_SET -> List.of(LARGE_WATCH);
      case LARGE_WRITES -> generateWrites(ownKey);
      case LARGE_TRANSACTION ->
          Step.wrapInTransaction(generateChangesAndReads(ownKey, Math.min(readCount, 50)));
      case LONG_TRANSACTION ->
          Step.wrapInTransaction(
              Collections.nCopies(
                  30_000,
                  Step.expectBulk("v7".getBytes(UTF_8), "HGET", SharedRecords.HASH_KEY, 7)));
      case TOKEN_REPLAYS ->
          Collections.nCopies(
              countWrites() + 1,
              Step.expectBulk(value, "RJ.ONCE", valueKey, ownKey, "GET", valueKey));
      case LARGE_ECHOES ->
          Collections.nCopies(readCount, createWithValue(input -> input.expectBulk(value), "ECHO"));
      case CREATED_VALUES -> generateCreations(ownKey, value.length, countWrites());
      case SLOW_TRANSACTION -> Step.wrapInTransaction(generateComparisons(ownKey));
      case MASS_EXPIRY -> List.of(createExpiringKeys(ownKey));
    };
  }

  private List<Step> generateReadsBehindWrites(String ownKey, int readCount) {
    List<Step> steps = new ArrayList<>();
    Step read = Step.expectBulk(value, "GET", valueKey);
    for (int count = 1; count <= readCount; count++) {
      Collections.addAll(steps, Step.expectLine(":" + count, "INCR", ownKey), read);
    }
    steps.add(Step.expectLine(":1", "DEL", ownKey));
    return steps;
  }

  private List<Step> generateWrites(String ownKey) {
    Step write = createWithValue(input -> input.expectLine("+OK"), "SET", ownKey);
    List<Step> steps = new ArrayList<>(Collections.nCopies(countWrites(), write));
    steps.add(Step.expectBulk(value, "GETDEL", ownKey));
    return steps;
  }

  static List<Step> generateCreations(String ownKey, int valueBytes, int valueCount) {
    List<Step> pair =
        List.of(
            Step.expectLine(":" + valueBytes, "SETRANGE", ownKey, valueBytes - 1, "x"),
            Step.expectLine(":1", "DEL", ownKey));
    return Collections.nCopies(valueCount, pair).stream().flatMap(List::stream).toList();
  }

  private static List<Step> generateComparisons(String ownKey) {
    List<Step> steps =
        new ArrayList<>(List.of(Step.expectLine("+OK", "SET", ownKey, "x".repeat(2_000))));
    steps.addAll(Collections.nCopies(10, Step.expectLine(":2000", "LCS", ownKey, ownKey, "LEN")));
    steps.add(Step.expectLine(":1", "DEL", ownKey));
    return steps;
  }

  private static Step createExpiringKeys(String keyPrefix) {
    int keyCount = 5_000;
    List<Object> words = new ArrayList<>(List.of("MSETEX", keyCount));
    IntStream.range(0, keyCount)
        .forEach(index -> Collections.addAll(words, keyPrefix + ":" + index, "v"));
    Collections.addAll(words, "PX", 500);
    return Step.expectLine(":1", words.toArray());
  }

  private List<Step> generateChangesAndReads(String ownKey, int readCount) {
    List<Step> steps = new ArrayList<>(List.of(Step.expectLine(":1", "COPY", valueKey, ownKey)));
    steps.add(Step.expectBulk(value, "GETSET", ownKey, "small"));
    steps.addAll(Collections.nCopies(readCount, Step.expectBulk(value, "GET", valueKey)));
    steps.add(Step.expectBulk("small".getBytes(UTF_8), "GETDEL", ownKey));
    return steps;
  }

  /** Creates a step whose last argument is the value, which all such steps share. */
  private Step createWithValue(Step.ReplyCheck check, String... firstWords) {
    ByteBuf head = Unpooled.buffer();
    RespEncoder.writeArrayHeader(head, firstWords.length + 1);
    Stream.of(firstWords).forEach(word -> RespEncoder.writeBulk(head, word.getBytes(UTF_8)));
    RespEncoder.writeBulkHeader(head, value.length);
    return new Step(
        Unpooled.wrappedBuffer(ByteBufUtil.getBytes(head), value, "\r\n".getBytes(UTF_8)), check);
  }

  private Step createMget(int keyCount) {
    Step.ReplyCheck check =
        input -> {
          input.expectLine("*" + keyCount);
          for (int index = 0; index < keyCount; index++) {
            input.expectBulk(value);
          }
        };
    return Step.create(check, prependWord("MGET", Collections.nCopies(keyCount, valueKey)));
  }

  private static void checkHash(ReplyInput input) throws IOException {
    input.expectLine("*" + 2 * SharedRecords.FIELD_COUNT);
    BitSet indexes = new BitSet();
    for (int count = 0; count < SharedRecords.FIELD_COUNT; count++) {
      String name = input.readShortBulk();
      input.expectBulk("v" + name);
      indexes.set(Integer.parseInt(name));
    }
    if (indexes.nextClearBit(0) != SharedRecords.FIELD_COUNT) {
      throw new UnexpectedReplyException("field " + indexes.nextClearBit(0), "a hash without it");
    }
  }

  private int countWrites() {
    return countRepeats(WRITE_COST_FACTOR * value.length);
  }

  private int countRepeats(int stepBytes) {
    return Math.clamp(targetBytes / stepBytes, 1, MAX_REPEAT_COUNT);
  }

  static Object[] prependWord(String word, List<String> words) {
    return Stream.concat(Stream.of(word), words.stream()).toArray();
  }
}
