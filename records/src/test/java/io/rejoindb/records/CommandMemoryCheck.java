package io.rejoindb.records;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;

/**
 * Runs every command of {@link CommandSpecs}, with each common form of arguments, on each type of
 * record. A read has free heap for only twice what a request may reserve, so one that holds more
 * fails with an {@link OutOfMemoryError}. A streamed element, which has no reservation, must be
 * small.
 */
final class CommandMemoryCheck {

  private static final int SLICE_BYTES = 4 << 10;

  /** What the encoder may keep of a streamed element while its client does not read. */
  private static final int MAX_STREAMED_ELEMENT_BYTES = 32 << 10;

  private static final int BALLAST_ARRAY_BYTES = 64 << 10;
  private static final Set<CommandSpec> SPECS_WITHOUT_HANDLER =
      Set.of(CommandSpecs.WATCH, CommandSpecs.WAIT, CommandSpecs.CHANGES);

  /** A word before "..." is repeated, and "N" is the number of repetitions. */
  private static final List<String> ARGUMENT_FORMS =
      List.of(
          "",
          " {t}",
          " {t}k",
          " {t}k 0",
          " {t}k 100000",
          " {t}k -100000",
          " {t}k 0 -1",
          " {t}k 0 -1 WITHSCORES",
          " {t}k - +",
          " {t}k + -",
          " {t}k -inf +inf",
          " {t}k 0 COUNT 100000",
          " {t}k {t}target",
          " {t}target {t}k 0 -1",
          " {t}k 0...",
          " {t}k...",
          " {t}target {t}k...",
          " N {t}k...",
          " {t}target N {t}k...",
          " {t}k group",
          " {t}k group - + 100000",
          " {t}k group consumer 0 0 COUNT 100000",
          " STREAM {t}k",
          " STREAM {t}k FULL COUNT 0",
          " GROUPS {t}k",
          " CONSUMERS {t}k group",
          " STREAMS {t}k 0",
          " STREAMS {t}k... +...",
          " GROUP group consumer STREAMS {t}k >");

  /** Commands that add the element '@', which has the index '#'. */
  private static final List<String> ELEMENT_WRITES =
      List.of(
          "HSET {t}k @ 0",
          "HSET {t}k # @",
          "SADD {t}k @",
          "ZADD {t}k 0 @",
          "RPUSH {t}k @",
          "XADD {t}k * field @",
          "XGROUP CREATECONSUMER {t}k group #",
          "XGROUP CREATE {t}k group# 0");

  enum Content {
    PACKED(6_000, 120, Integer::toString),
    MANY_ELEMENTS(2, 30_000, Integer::toString),
    /** The small elements fill the part of a reply that is not streamed. */
    LARGE_ELEMENTS(
        8,
        206,
        index -> index + "v".repeat(index < 200 ? 2000 : index % 2 == 0 ? 100_000 : 3 << 20));

    private final int repeatCount;
    private final int elementCount;

    @SuppressWarnings("ImmutableEnumChecker") // The functions have no state.
    private final IntFunction<String> createElement;

    Content(int repeatCount, int elementCount, IntFunction<String> createElement) {
      this.repeatCount = repeatCount;
      this.elementCount = elementCount;
      this.createElement = createElement;
    }
  }

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
  private final int repeatCount;
  private final List<byte[]> ballast = new ArrayList<>();
  private final ReplyResources resources =
      new ReplyResources(
          new MemoryBudget(1L << 30).openAccount(MemoryUse.REPLIES).createReservation(),
          ReplyResources.NO_LIMIT);

  private CommandMemoryCheck(Content content, String elementWrite) {
    repeatCount = content.repeatCount;
    if (elementWrite.startsWith("X")) {
      group.call("XGROUP CREATE {t}k group 0 MKSTREAM");
    }
    for (int index = 0; index < content.elementCount; index++) {
      group.executeRequest(
          List.of(
              elementWrite
                  .replace("#", Integer.toString(index))
                  .replace("@", content.createElement.apply(index))));
      if (index % 100 == 0 || content == Content.LARGE_ELEMENTS) {
        group.commitEntry();
        group.log.clear();
      }
    }
    group.commitEntry();
    group.log.clear();
  }

  public static void main(String[] arguments) {
    for (String elementWrite : ELEMENT_WRITES) {
      CommandMemoryCheck check =
          new CommandMemoryCheck(Content.valueOf(arguments[0]), elementWrite);
      check.runCommands(elementWrite, true);
      check.limitFreeHeap(2 * RecordLimits.MAX_HELD_BYTES);
      check.runCommands(elementWrite, false);
      check.ballast.clear();
    }
  }

  private void limitFreeHeap(long freeBytes) {
    System.gc();
    for (long excessBytes = Runtime.getRuntime().freeMemory() - freeBytes;
        excessBytes > 0;
        excessBytes -= BALLAST_ARRAY_BYTES) {
      ballast.add(new byte[BALLAST_ARRAY_BYTES]);
    }
  }

  private void runCommands(String elementWrite, boolean areWrites) {
    for (String form : ARGUMENT_FORMS) {
      byte[][] words =
          TestConnection.splitWords(
              "name"
                  + form.replace(" N ", " " + repeatCount + " ")
                      .replaceAll("( \\S+)\\.{3}", "$1".repeat(repeatCount)));
      for (CommandSpec spec : CommandSpecs.getAll()) {
        if (spec.isSupported()
            && spec.isWrite() == areWrites
            && !SPECS_WITHOUT_HANDLER.contains(spec)) {
          words[0] = TestConnection.splitWords(spec.getName())[0];
          try {
            runCommand(words);
          } catch (OutOfMemoryError | AssertionError failure) {
            ballast.clear();
            throw new AssertionError("%s%s after %s".formatted(spec, form, elementWrite), failure);
          }
        }
      }
    }
  }

  private void runCommand(byte[][] words) {
    group.keyspace.beginRequest(resources);
    readStreamedParts(MemoryGroup.executeCommand(group.keyspace, words));
    group.keyspace.rollBackRequest();
    resources.release();
  }

  private static void readStreamedParts(Reply reply) {
    switch (reply) {
      case Reply.Array(List<Reply> elements) ->
          elements.forEach(CommandMemoryCheck::readStreamedParts);
      case Reply.Map(List<Reply> elements) ->
          elements.forEach(CommandMemoryCheck::readStreamedParts);
      case Reply.PairMap(List<Reply> elements) ->
          elements.forEach(CommandMemoryCheck::readStreamedParts);
      case Reply.StreamedAggregate aggregate -> {
        aggregate.firstElements().forEach(CommandMemoryCheck::readStreamedParts);
        for (long index = 0; index < aggregate.streamedCount(); index++) {
          Reply element = aggregate.source().readElement(SLICE_BYTES);
          if (ReplySizes.estimateHeapBytes(element) > MAX_STREAMED_ELEMENT_BYTES) {
            throw new AssertionError(
                "a streamed element holds " + ReplySizes.estimateHeapBytes(element) + " bytes");
          }
          readStreamedParts(element);
        }
        aggregate.source().suspend();
      }
      default -> {}
    }
  }
}
