package io.rejoindb.simulation.client;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespProtocolException;
import io.rejoindb.simulation.history.ConnectionHistory;
import io.rejoindb.simulation.history.HistoryChecker;
import io.rejoindb.simulation.history.Operation;
import io.rejoindb.simulation.history.Operation.Content;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.SimulatedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A client's end of a connection. It speaks RESP3, and passes all it sends and receives to the
 * checker.
 */
final class ClientConnection implements SimulatedChannel.RemoteEnd {
  private static final long MAX_LATENCY = 300 * MICROSECOND;

  /** Well below the pause that ends a pipeline. */
  private static final long MAX_SEGMENT_GAP = 20 * MILLISECOND;

  private static final long MAX_READ_PAUSE = 800 * MILLISECOND;

  /** A server ends a refusal after 50 checks, each 10 ms apart unless its clock jumps. */
  private static final long MAX_REFUSAL_MILLIS = 450;

  private final Environment environment;
  private final SeededRandom random;
  private final HistoryChecker checker;
  private final ServingHost host;
  private final Consumer<Operation> onResult;
  private final ConnectionHistory history;
  private final SimulatedChannel channel;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final double readPauseProbability;
  private ByteBuf unsentBytes = Unpooled.buffer();
  private long lastArrivalTime;
  private int handshakeReplyCount;

  /** The replies to {@code MULTI} and the queued commands of the oldest pending operation. */
  private final List<Reply> queuingReplies = new ArrayList<>();

  private boolean isReadScheduled;
  private boolean isClosed;

  ClientConnection(
      String name,
      Cluster cluster,
      ServingHost host,
      HistoryChecker checker,
      Consumer<Operation> onResult) {
    this.host = host;
    this.checker = checker;
    this.onResult = onResult;
    environment = cluster.getEnvironment();
    random = environment.random().fork();
    readPauseProbability = random.drawChance(0.2) ? 0.1 : 0;
    boolean hasIndependentWrites = random.drawChance(0.3);
    history = new ConnectionHistory(name, environment.loop(), hasIndependentWrites);
    channel = host.acceptConnection(this);
    addHandshakeCommand("HELLO 3");
    if (hasIndependentWrites) {
      addHandshakeCommand("CLIENT CAPA independent-writes");
    }
    if (random.drawChance(0.2)) {
      addHandshakeCommand("RJ.STANDBY");
    }
    List<Watermark> watermarks = cluster.getWatermarks().listWatermarks();
    if (!watermarks.isEmpty() && random.drawChance(0.2)) {
      Watermark seen = watermarks.getLast();
      addHandshakeCommand(
          "RJ.SESSION %s %s %s %d %s"
              .formatted(
                  ServingHost.CLUSTER_ID,
                  host.getGroup(),
                  seen.historyId(),
                  seen.epoch(),
                  seen.position().index()));
    }
  }

  boolean isClosed() {
    return isClosed;
  }

  /** Returns the operations that still have to get a reply. */
  List<Operation> listPendingOperations() {
    return isClosed ? List.of() : history.listPendingOperations();
  }

  /**
   * Sends {@code contents}, without any write that the checker could not tell from an earlier one.
   */
  List<Operation> sendPipeline(List<Content> contents) {
    List<Content> distinctContents = new ArrayList<>();
    for (Content content : contents) {
      findDistinctSpelling(content, distinctContents).ifPresent(distinctContents::add);
    }
    distinctContents.forEach(this::encodeOperation);
    ByteBuf bytes = unsentBytes;
    unsentBytes = Unpooled.buffer();
    boolean isSplit = random.drawChance(0.15) && bytes.isReadable();
    // The server reads whatever has arrived, so earlier bytes could move the end of its read.
    List<Operation> operations = checker.addPipeline(history, distinctContents);
    operations.forEach(
        operation -> environment.trace().recordMessage("client", operation::toString));
    if (isSplit) {
      sendSegment(bytes.readSlice(random.nextInt(bytes.readableBytes())), MAX_LATENCY);
    }
    sendSegment(bytes, isSplit ? MAX_SEGMENT_GAP : MAX_LATENCY);
    return operations;
  }

  void close() {
    if (!isClosed) {
      isClosed = true;
      environment.trace().recordMessage("client", () -> history + " closes");
      checker.removeConnection(history);
      channel.resetConnection();
    }
  }

  @Override
  public void onBytesSent() {
    if (!isReadScheduled) {
      isReadScheduled = true;
      environment
          .loop()
          .schedule(
              random.nextLong(
                  random.drawChance(readPauseProbability) ? MAX_READ_PAUSE : MAX_LATENCY),
              this::readReplies);
    }
  }

  @Override
  public void onClosed() {
    environment
        .loop()
        .schedule(
            MAX_LATENCY,
            () -> {
              if (!isClosed) {
                readReplies();
                if (!history.isRefusedFor(MAX_REFUSAL_MILLIS)
                    && !history.hasBlockedOperation(host.hasBeenPaused())
                    && !checker.hasSlotReturnedToHeldRequest(history, host.findHistory())) {
                  host.checkClosedConnection();
                }
                close();
              }
            });
  }

  /** Varies the letter case of the first command's name, which has no meaning to the server. */
  private Optional<Content> findDistinctSpelling(Content content, List<Content> earlierContents) {
    if (!content.isWrite()) {
      return Optional.of(content);
    }
    List<List<String>> commands = new ArrayList<>(content.commands());
    List<String> words = new ArrayList<>(commands.getFirst());
    commands.set(0, words);
    char[] name = words.getFirst().toCharArray();
    for (int attempt = 0; attempt < 2 * name.length; attempt++) {
      if (!checker.isAmbiguous(words)
          && earlierContents.stream()
              .noneMatch(other -> other.commands().getFirst().equals(words))) {
        return Optional.of(new Content(commands, content.isTransaction(), true));
      }
      int index = random.nextInt(name.length);
      name[index] = Character.toLowerCase(name[index]);
      words.set(0, new String(name));
    }
    return Optional.empty();
  }

  private void addHandshakeCommand(String command) {
    environment.trace().recordMessage("client", () -> history + " " + command);
    encodeCommand(List.of(command.split(" ", -1)));
    handshakeReplyCount++;
  }

  private void encodeOperation(Content content) {
    if (content.isTransaction()) {
      encodeCommand(List.of("MULTI"));
    }
    content.commands().forEach(this::encodeCommand);
    if (content.isTransaction()) {
      encodeCommand(List.of("EXEC"));
    }
  }

  private void encodeCommand(List<String> words) {
    RespEncoder.writeRequest(
        unsentBytes, words.stream().map(word -> word.getBytes(ISO_8859_1)).toArray(byte[][]::new));
  }

  private void sendSegment(ByteBuf segment, long maxDelay) {
    long now = environment.loop().getTime();
    lastArrivalTime = Math.max(lastArrivalTime, now + random.nextLong(maxDelay));
    environment.loop().schedule(lastArrivalTime - now, () -> channel.addReceivedBytes(segment));
  }

  private void readReplies() {
    isReadScheduled = false;
    ByteBuf bytes = channel.takeSentBytes();
    for (Reply reply; !isClosed && (reply = decodeReply(bytes)) != null; ) {
      if (handshakeReplyCount > 0) {
        handshakeReplyCount--;
      } else {
        addReply(reply);
      }
    }
  }

  /** A server may end a stalled pipeline with a malformed reply, wherever it may evict it. */
  private @Nullable Reply decodeReply(ByteBuf bytes) {
    try {
      return decoder.decode(bytes);
    } catch (RespProtocolException failure) {
      if (!host.hasEvictedConnection()
          || !String.valueOf(failure.getMessage()).endsWith("byte " + (int) 'N')) {
        throw failure;
      }
      close();
      return null;
    }
  }

  private void addReply(Reply reply) {
    Content content = history.listPendingOperations().getFirst().getContent();
    if (content.isTransaction() && queuingReplies.size() <= content.commands().size()) {
      queuingReplies.add(reply);
      return;
    }
    environment
        .trace()
        .recordMessage(
            "client",
            () ->
                history.listPendingOperations().getFirst()
                    + " gets "
                    + Operation.abbreviateValues(
                        content.isTransaction() ? queuingReplies + " " + reply : reply));
    queuingReplies.clear();
    Operation operation = checker.addReply(history, reply);
    environment.counters().increment(ReplyKind.classifyReply(operation, reply));
    if (operation.hasResult()) {
      onResult.accept(operation);
    }
  }
}
