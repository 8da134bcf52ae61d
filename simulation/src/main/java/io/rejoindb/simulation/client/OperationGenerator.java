package io.rejoindb.simulation.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.history.Operation;
import io.rejoindb.simulation.history.Operation.Content;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.model.ModelState;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws pipelines of commands, transactions, and {@code RJ.ONCE} with its retries. */
final class OperationGenerator {
  private static final int STREAM_COUNT = 2;

  private final SeededRandom random;
  private final WorkloadPlan plan;
  private final CommandGenerator commands;
  private final double readProbability;
  private final double onceProbability;
  private final double transactionProbability;
  private final double keylessProbability;
  private final Map<String, List<List<String>>> onceCommandsByPartition = new HashMap<>();
  private long tokenCount;

  OperationGenerator(SeededRandom random, EventLoop loop, WorkloadPlan plan) {
    this.random = random;
    this.plan = plan;
    commands = new CommandGenerator(random, loop, plan);
    readProbability = random.nextDouble(0.2, 0.7);
    onceProbability = random.drawElement(List.of(0.05, 0.2, 0.6));
    transactionProbability = random.drawElement(List.of(0.02, 0.1, 0.3));
    keylessProbability = random.drawElement(List.of(0.0, 0.005, 0.04));
  }

  /** Most operations are on slots that a process with {@code ownership} accepts. */
  List<Content> drawPipeline(int length, SlotOwnership ownership) {
    // Reads bypass the write executor only while their connection has no write in flight.
    boolean isReadOnly = random.drawChance(0.2);
    return Stream.generate(
            () -> drawOperation(isReadOnly || random.drawChance(readProbability), ownership))
        .limit(length)
        .toList();
  }

  void recordResult(Operation operation) {
    Content content = operation.getContent();
    Reply reply = operation.findReply();
    if (content.isCommand("RJ.GET") && reply instanceof Reply.Array(List<Reply> elements)) {
      reply = elements.getFirst();
    }
    if ((content.isCommand("RJ.GET") || content.isCommand("RJ.VERSION"))
        && operation.hasBoundVariables()
        && reply instanceof Reply.Int(long version)) {
      commands.recordVersion(content.commands().getFirst().get(1), version);
    }
  }

  private String drawPartition(SlotOwnership ownership) {
    String partition;
    do {
      partition = ModelState.PARTITIONS.get(random.nextInt(plan.partitionCount()));
    } while (!ownership.acceptsSlot(ModelState.computeSlot(partition)) && random.drawChance(0.9));
    return partition;
  }

  private Content drawOperation(boolean isRead, SlotOwnership ownership) {
    String partition = drawPartition(ownership);
    if (isRead || !random.drawChance(2 * transactionProbability)) {
      return Content.ofCommand(drawCommand(partition, isRead, true), !isRead);
    }
    if (random.drawChance(0.4)) {
      return Content.ofCommand(
          List.of("WATCH", commands.drawKey(partition), commands.drawKey(partition))
              .subList(0, random.nextInt(2, 4)),
          true);
    }
    Supplier<List<String>> queuedCommand =
        () ->
            drawCommand(partition, random.drawChance(readProbability), !plan.hasSmallTokenTable());
    return new Content(
        Stream.generate(queuedCommand).limit(random.nextInt(1, 5)).toList(), true, true);
  }

  private List<String> drawCommand(String partition, boolean isRead, boolean mayUseToken) {
    if (random.drawChance(keylessProbability)) {
      return isRead ? List.of("KEYS", "*") : List.of("FLUSHALL");
    }
    if (isRead) {
      return commands.drawRead(partition);
    }
    return mayUseToken && random.drawChance(onceProbability)
        ? drawOnce(partition)
        : drawWrite(partition);
  }

  private List<String> drawWrite(String partition) {
    return random.drawChance(transactionProbability)
        ? drawConditionalTransaction(partition)
        : commands.drawWrite(partition);
  }

  private List<String> drawConditionalTransaction(String partition) {
    List<String> words = new ArrayList<>(List.of("RJ.TXN", partition));
    for (int count = random.nextInt(3); count > 0; count--) {
      words.addAll(commands.drawCondition(partition));
    }
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      addTransactionCommand(
          words,
          random.drawChance(0.3) ? commands.drawRead(partition) : commands.drawWrite(partition));
    }
    return words;
  }

  /** A retry mostly repeats a recent command, whose first attempt may still be in flight. */
  private List<String> drawOnce(String partition) {
    List<List<String>> onceCommands =
        onceCommandsByPartition.computeIfAbsent(partition, _ -> new ArrayList<>());
    List<String> earlier =
        !plan.retriesTokens() || onceCommands.isEmpty() || random.nextBoolean()
            ? null
            : onceCommands
                .reversed()
                .get(random.nextInt(Math.min(onceCommands.size(), 2 << random.nextInt(6))));
    if (earlier != null && (plan.hasSmallTokenTable() || random.drawChance(0.95))) {
      return earlier;
    }
    List<String> words =
        new ArrayList<>(
            List.of("RJ.ONCE", partition, earlier != null ? earlier.get(2) : createToken()));
    if (plan.hasSmallTokenTable()) {
      // The new version tells a second execution from a remembered reply.
      words.addAll(drawConditionalTransaction(partition));
      addTransactionCommand(words, List.of("SET", partition + "n0", "1"));
      addTransactionCommand(words, List.of("RJ.VERSION", partition + "n0"));
    } else {
      words.addAll(drawWrite(partition));
    }
    onceCommands.add(words);
    return words;
  }

  private String createToken() {
    if (random.drawChance(0.3)) {
      return "token" + tokenCount++;
    }
    byte[] token = new byte[1 + 3 * Long.BYTES];
    ByteBuffer.wrap(token)
        .put((byte) 1)
        .putLong(0)
        .putLong(random.nextInt(STREAM_COUNT))
        .putLong(tokenCount++);
    return new String(token, ISO_8859_1);
  }

  private static void addTransactionCommand(List<String> words, List<String> command) {
    Collections.addAll(words, "DO", Integer.toString(command.size()));
    words.addAll(command);
  }
}
