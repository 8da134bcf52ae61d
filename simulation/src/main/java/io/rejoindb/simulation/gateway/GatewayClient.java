package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.serving.SimulatedChannel;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client's end of a connection to the gateway. Some read slowly, through a small buffer. */
final class GatewayClient implements SimulatedChannel.RemoteEnd {
  private static final long MAX_LATENCY = 300 * MICROSECOND;
  private static final long MAX_READ_PAUSE = 100 * MILLISECOND;

  private final int id;
  private final Environment environment;
  private final SeededRandom random;
  private final boolean isSlow;
  private final SimulatedChannel channel;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final Queue<Consumer<Reply>> replyConsumers = new ArrayDeque<>();
  private ByteBuf unsentBytes = Unpooled.buffer();
  private @Nullable Consumer<Reply> pushConsumer;
  private long lastArrivalTime;
  private boolean isReadScheduled;
  private boolean isClosed;

  GatewayClient(int id, Environment environment, SimulatedGateway gateway, boolean mayBeSlow) {
    this.id = id;
    this.environment = environment;
    random = environment.random().fork();
    isSlow = mayBeSlow && random.drawChance(0.3);
    channel = gateway.acceptConnection(this, isSlow ? 4 << 10 : 1 << 20);
    if (random.nextBoolean()) {
      addCommand(_ -> {}, "HELLO", "3");
    }
  }

  int getId() {
    return id;
  }

  /** {@code consumer} gets what arrives while no reply is due. */
  void setPushConsumer(Consumer<Reply> consumer) {
    pushConsumer = consumer;
  }

  boolean isClosed() {
    return isClosed;
  }

  int getPendingCount() {
    return isClosed ? 0 : replyConsumers.size();
  }

  /** Adds a command to the next {@link #flush}. If the connection closes, it gets no reply. */
  void addCommand(Consumer<Reply> replyConsumer, String... words) {
    String name = words[0] + (words.length > 1 ? " " + words[1] : "");
    environment.trace().recordMessage("client", () -> id + " sends " + name);
    replyConsumers.add(reply -> {
      environment.trace().recordMessage("client", () -> id + " " + name + " gets " + reply);
      replyConsumer.accept(reply);
    });
    RespEncoder.writeRequest(
        unsentBytes,
        Stream.of(words).map(word -> word.getBytes(ISO_8859_1)).toArray(byte[][]::new));
  }

  void flush() {
    ByteBuf bytes = unsentBytes;
    unsentBytes = Unpooled.buffer();
    long now = environment.loop().getTime();
    lastArrivalTime = Math.max(lastArrivalTime, now + random.nextLong(MAX_LATENCY));
    environment.loop().schedule(lastArrivalTime - now, () -> channel.addReceivedBytes(bytes));
  }

  void close() {
    isClosed = true;
    channel.resetConnection();
  }

  @Override
  public void onBytesSent() {
    if (!isReadScheduled) {
      isReadScheduled = true;
      long maxDelay = isSlow && random.drawChance(0.1) ? MAX_READ_PAUSE : MAX_LATENCY;
      environment.loop().schedule(random.nextLong(maxDelay), this::readReplies);
    }
  }

  @Override
  public void onClosed() {
    environment
        .loop()
        .schedule(
            MAX_LATENCY,
            () -> {
              readReplies();
              if (!isClosed) {
                environment.counters().increment(GatewayPath.CLIENT_CONNECTION_CLOSED);
              }
              isClosed = true;
            });
  }

  private void readReplies() {
    isReadScheduled = false;
    ByteBuf bytes = channel.takeSentBytes();
    for (Reply reply; !isClosed && (reply = decoder.decode(bytes)) != null; ) {
      (replyConsumers.isEmpty() ? requireNonNull(pushConsumer) : replyConsumers.remove())
          .accept(reply);
    }
  }
}
