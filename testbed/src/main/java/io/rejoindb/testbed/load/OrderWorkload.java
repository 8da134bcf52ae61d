package io.rejoindb.testbed.load;

import static io.rejoindb.testbed.load.Partition.BODY_FIELD;
import static io.rejoindb.testbed.load.Partition.REVISION_FIELD;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.Request.Answer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Order and shipment traffic. Every write is one {@code RJ.TXN} that updates a partition's header
 * and some of its rows; reads are {@code RJ.GET} of the header or a page of {@code RJ.RANGE}.
 */
final class OrderWorkload implements Workload {
  private static final int OUTBOX_ROW = 1;
  private static final int INITIAL_LINE_ROWS = 0b1110;
  private static final int PAGE_PERCENT = 20;
  private static final int MAX_PAGE_LIMIT = 11;
  private static final Reply CONDITION_HELD = Reply.integer(1);
  private static final Reply CONDITION_FAILED = Reply.integer(0);

  private final KeySpace keys;
  private final ValueSizes valueSizes;
  private final AtomicReferenceArray<@Nullable Observation> latestObservations;

  /** A state of a partition's header that some reply has shown. */
  private record Observation(long revision, long version) {}

  /**
   * What a transaction does besides updating the header.
   *
   * @param condition the words after {@code IF header}
   */
  private record Change(long expectedRevision, int putRows, int deletedRows, Object... condition) {}

  OrderWorkload(KeySpace keys, ValueSizes valueSizes) {
    this.keys = keys;
    this.valueSizes = valueSizes;
    latestObservations = new AtomicReferenceArray<>(keys.keyCount());
  }

  @Override
  public Request createWrite(int keyIndex, long writeId, RandomGenerator random) {
    var partition = new Partition(keys, keyIndex);
    Change change = drawChange(latestObservations.get(keyIndex), random);
    var action =
        new Action.Transaction(
            writeId, change.expectedRevision(), change.putRows(), change.deletedRows(), 0);
    return new Request(
        keyIndex,
        createTransaction(partition, change, writeId, random),
        action,
        reply -> decodeTransaction(keyIndex, action, reply));
  }

  @Override
  public Request createRead(int keyIndex, RandomGenerator random) {
    var partition = new Partition(keys, keyIndex);
    if (random.nextInt(100) < PAGE_PERCENT) {
      return createPageRead(partition, random.nextInt(2, MAX_PAGE_LIMIT + 1), false);
    }
    return new Request(
        keyIndex,
        encodeWords(List.of("RJ.GET", partition.createHeaderKey())),
        Partition.createEmptyPage(false),
        reply -> observePage(keyIndex, partition.decodeHeader(reply)));
  }

  @Override
  public Request createReadBack(int keyIndex) {
    return createPageRead(new Partition(keys, keyIndex), Action.ROW_COUNT + 2, true);
  }

  private static Change drawChange(@Nullable Observation latest, RandomGenerator random) {
    if (latest == null) {
      // Create the record with its lines and outbox row, unless it exists.
      return new Change(0, OUTBOX_ROW | INITIAL_LINE_ROWS, 0, "MISSING");
    }
    int row = 1 << random.nextInt(1, Action.ROW_COUNT);
    return switch (random.nextInt(5)) {
      // Advance the state and announce it, if the version is unchanged.
      case 0 -> new Change(latest.revision(), OUTBOX_ROW, 0, "VERSION", latest.version());
      // Book under a field condition. It always holds, because the revision never decreases.
      case 1 ->
          new Change(Action.UNCONDITIONAL, 0, 0, "FIELD", REVISION_FIELD, "GE", latest.revision());
      // Consume the outbox row and remove a line or an event.
      case 2 -> new Change(Action.UNCONDITIONAL, 0, OUTBOX_ROW | row);
      // Write a line or an event.
      default -> new Change(Action.UNCONDITIONAL, row, 0);
    };
  }

  private byte[][] createTransaction(
      Partition partition, Change change, long writeId, RandomGenerator random) {
    byte[] header = partition.createHeaderKey();
    List<Object> words = new ArrayList<>(List.of("RJ.TXN", header));
    if (change.condition().length > 0) {
      Collections.addAll(words, "IF", header);
      Collections.addAll(words, change.condition());
    }
    addCommand(words, "HINCRBY", header, REVISION_FIELD, "1");
    addCommand(words, "HSET", header, BODY_FIELD, createValue(partition, writeId, random));
    for (int row = 0; row < Action.ROW_COUNT; row++) {
      if ((change.putRows() >>> row & 1) != 0) {
        addCommand(
            words, "SET", partition.createRowKey(row), createValue(partition, writeId, random));
      } else if ((change.deletedRows() >>> row & 1) != 0) {
        addCommand(words, "DEL", partition.createRowKey(row));
      }
    }
    addCommand(words, "RJ.VERSION", header);
    return encodeWords(words);
  }

  private byte[] createValue(Partition partition, long writeId, RandomGenerator random) {
    return Payloads.createValue(writeId, partition.getKeyId(), valueSizes.drawByteCount(random));
  }

  private Answer decodeTransaction(int keyIndex, Action.Transaction sent, Reply reply) {
    List<Reply> fields = Replies.getElements(reply, 2);
    if (fields.get(0).equals(CONDITION_FAILED) && sent.expectedRevision() != Action.UNCONDITIONAL) {
      return new Answer(Outcome.CONDITION_FAILED, sent);
    }
    if (!fields.get(0).equals(CONDITION_HELD)) {
      throw new InvalidReplyException("a condition failed that an earlier reply showed to be true");
    }
    int commandCount = 3 + Integer.bitCount(sent.putRows() | sent.deletedRows());
    List<Reply> results = Replies.getElements(fields.get(1), commandCount);
    long revision = Replies.getPositiveInteger(results.getFirst());
    observeHeader(keyIndex, revision, Replies.getPositiveInteger(results.getLast()));
    return new Answer(
        Outcome.OK,
        new Action.Transaction(
            sent.writeId(), sent.expectedRevision(), sent.putRows(), sent.deletedRows(), revision));
  }

  private Request createPageRead(Partition partition, int limit, boolean isReadBack) {
    List<Object> words =
        new ArrayList<>(List.of("RJ.RANGE", partition.createPrefix(), "LIMIT", limit));
    if (partition.getSchema().isScannedInReverse()) {
      words.add("REVERSE");
    }
    return new Request(
        partition.keyIndex(),
        encodeWords(words),
        Partition.createEmptyPage(isReadBack),
        reply -> observePage(partition.keyIndex(), partition.decodePage(reply, limit, isReadBack)));
  }

  private Answer observePage(int keyIndex, Action.Page page) {
    observeHeader(keyIndex, page.revision(), page.version());
    return new Answer(Outcome.OK, page);
  }

  /** A race may store the older of two observations, which only makes a condition fail. */
  private void observeHeader(int keyIndex, long revision, long version) {
    Observation latest = latestObservations.get(keyIndex);
    if (revision > (latest == null ? 0 : latest.revision())) {
      latestObservations.set(keyIndex, new Observation(revision, version));
    }
  }

  private static void addCommand(List<Object> words, Object... command) {
    Collections.addAll(words, "DO", command.length);
    Collections.addAll(words, command);
  }

  /** Each word is a byte array, a string or a number. */
  private static byte[][] encodeWords(List<Object> words) {
    byte[][] command = new byte[words.size()][];
    for (int index = 0; index < command.length; index++) {
      Object word = words.get(index);
      command[index] = word instanceof byte[] bytes ? bytes : word.toString().getBytes(UTF_8);
    }
    return command;
  }
}
