package io.rejoindb.connection.io;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rejoindb.commands.reply.ReplyEncoder;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.metrics.ConnectionMetrics;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.transport.Channels;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Queues the exchanges of one connection, and encodes their replies in order and in slices. */
public final class ReplyWriter implements PendingReplies {
  private static final int STREAMED_SLICE_BYTES = 512 << 10;

  /** Empty queues of this capacity are within the fixed memory of a connection. */
  private static final int MAX_IDLE_CAPACITY = 128;

  private final Channel channel;
  private final Backend backend;
  private final CommandBlocker blocker;
  private final PushQueue pushes;
  private final OutputQueue output;

  private final Consumer<Exchange> onReplyAwaited;
  private final Runnable onSliceEncoded;

  private final ReplyEncoder encoder = new ReplyEncoder();
  private ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);
  private boolean hasQueueGrown;

  /** Whether {@link #encoder} has the reply of the first exchange. */
  private boolean isReplyStarted;

  /** Whether {@link #encoder} has the first of {@link #pushes}. */
  private boolean isPushStarted;

  /** The version of the last reply. A {@code HELLO} changes that of pushes only with its reply. */
  private RespVersion pushVersion = RespVersion.RESP2;

  /** Whether another thread is using {@link #encoder} and the first exchange. */
  private boolean isSliceRunning;

  /**
   * {@code onReplyAwaited} runs whenever the oldest exchange is found without a reply. {@code
   * onSliceEncoded} runs when a slice of a streamed reply has been added to {@code output}.
   */
  public ReplyWriter(
      Channel channel,
      Backend backend,
      CommandBlocker blocker,
      PushQueue pushes,
      OutputQueue output,
      Consumer<Exchange> onReplyAwaited,
      Runnable onSliceEncoded) {
    this.channel = channel;
    this.backend = backend;
    this.blocker = blocker;
    this.pushes = pushes;
    this.output = output;

    this.onReplyAwaited = onReplyAwaited;
    this.onSliceEncoded = onSliceEncoded;
  }

  public void addExchange(Exchange exchange) {
    exchanges.add(exchange);
    hasQueueGrown |= exchanges.size() > MAX_IDLE_CAPACITY;
  }

  /** Replaces the queue if it is empty and a long pipeline has grown it. Returns whether it did. */
  public boolean shrinkQueue() {
    if (!hasQueueGrown || !isIdle()) {
      return false;
    }
    hasQueueGrown = false;
    exchanges = new ArrayDeque<>(4);
    return true;
  }

  @Override
  public int getQueuedCount() {
    return exchanges.size();
  }

  @Override
  public boolean isIdle() {
    return exchanges.isEmpty() && output.isEmpty() && pushes.isEmpty();
  }

  @Override
  public @Nullable Exchange findNextExchange() {
    return exchanges.peek();
  }

  @Override
  public boolean isReplyStarted() {
    return isReplyStarted || isPushStarted;
  }

  /** See {@link Exchange#ofBarrier}. */
  boolean hasPendingBarrier() {
    return !exchanges.isEmpty() && exchanges.getLast().isPendingBarrier();
  }

  /** Returns whether unsent pushes keep memory of the pool, which no account of theirs shows. */
  boolean hasPushBacklog() {
    return pushes.exceedsAllowance();
  }

  public boolean hasStreamedReply() {
    return exchanges.stream()
        .anyMatch(each -> each instanceof RequestExchange request && request.hasStreamedReply());
  }

  @Override
  public void encodeReadyReplies(ConnectionLoop loop) {
    long nowNanos = 0;
    for (Exchange head;
        !isSliceRunning && tryEncodePushes() && (head = exchanges.peek()) != null; ) {
      if (!isReplyStarted) {
        Reply reply = head.findReply();
        if (reply == null) {
          onReplyAwaited.accept(head);
          return;
        }
        reply = backend.finishReply(head, reply);
        if (reply == null) {
          return;
        }
        if (blocker.consumeReply(head, reply)) {
          exchanges.remove().release();
          continue;
        }
        nowNanos = nowNanos == 0 ? System.nanoTime() : nowNanos;
        recordReply(head, reply, nowNanos - head.getArrivalNanos(), loop);
        encoder.startReply(reply, head.getVersion());
        Reply leadingMessage = backend.pollLeadingMessage(head);
        if (leadingMessage != null) {
          encoder.prependMessage(leadingMessage);
        }
        pushVersion = head.getVersion();
        isReplyStarted = true;
      }
      if (head instanceof RequestExchange request && request.hasStreamedReply()) {
        startStreamedSlice(request);
        return;
      }
      if (!tryEncodeSlice()) {
        return;
      }
      removeFinishedExchange();
    }
  }

  /** Drops the first request that has no reply, and every exchange behind it. */
  public void discardFromFirstUnanswered() {
    long answeredCount =
        exchanges.stream()
            .takeWhile(each -> !(each instanceof RequestExchange) || each.findReply() != null)
            .count();
    while (exchanges.size() > answeredCount) {
      exchanges.removeLast().release();
    }
  }

  /** Drops the exchanges of a closed connection; after the running slice, if there is one. */
  @Override
  public void discardReplies() {
    if (isSliceRunning) {
      return;
    }
    // A later request in flight keeps the connection reachable, after the reply's reservation ends.
    encoder.discardReply();
    while (!exchanges.isEmpty()) {
      exchanges.remove().release();
    }
  }

  /** Returns false if a push waits for the client. Pushes go only between two replies. */
  private boolean tryEncodePushes() {
    while (!isReplyStarted && (isPushStarted || !pushes.isEmpty())) {
      if (!isPushStarted) {
        PushMessage message = pushes.findFirst();
        if (message == null) {
          break;
        }
        encoder.startReply(message.getEncoded(), pushVersion);
        isPushStarted = true;
      }
      if (!tryEncodeSlice()) {
        return false;
      }
      if (encoder.isFinished()) {
        isPushStarted = false;
        pushes.removeFirst();
      }
    }
    return true;
  }

  private boolean tryEncodeSlice() {
    ByteBuf chunk = output.findOpenChunk();
    if (chunk != null) {
      encoder.encodeSlice(chunk, chunk.writableBytes());
    }
    return chunk != null;
  }

  private void startStreamedSlice(RequestExchange head) {
    ByteBuf chunk = output.tryAllocateChunk(STREAMED_SLICE_BYTES);
    if (chunk != null) {
      isSliceRunning = true;
      head.encodeSlice(() -> encoder.encodeSlice(chunk, chunk.writableBytes()))
          .thenAcceptAsync(isEncoded -> finishStreamedSlice(chunk, isEncoded), channel.eventLoop());
    }
  }

  private void finishStreamedSlice(ByteBuf chunk, boolean isEncoded) {
    if (!isEncoded) {
      // RESP has no way to fail a reply that has begun.
      Channels.closeAtOnce(channel);
    }
    output.addChunk(chunk);
    isSliceRunning = false;
    if (isEncoded && channel.isOpen()) {
      removeFinishedExchange();
      onSliceEncoded.run();
    } else {
      discardReplies();
    }
  }

  private void removeFinishedExchange() {
    if (encoder.isFinished()) {
      isReplyStarted = false;
      exchanges.remove().release();
    }
  }

  private void recordReply(Exchange exchange, Reply reply, long latencyNanos, ConnectionLoop loop) {
    ConnectionMetrics metrics = loop.getMetrics();
    if (reply instanceof Reply.SimpleError error) {
      countError(error, metrics);
    } else if (exchange instanceof RequestExchange request && request.isMeasured()) {
      (request.isWrite() ? metrics.getWriteLatency() : metrics.getReadLatency())
          .recordLatency(latencyNanos);
    }
    loop.getCommandStatistics().recordCall(exchange.getCommand(), latencyNanos, reply);
    backend.recordReply(exchange, reply, latencyNanos);
  }

  private static void countError(Reply.SimpleError error, ConnectionMetrics metrics) {
    switch (error.code()) {
      case "MOVED" -> metrics.addCount(ConnectionCounter.REPLIES_MOVED, 1);
      case "NOTAPPLIED" -> metrics.addCount(ConnectionCounter.REPLIES_NOT_APPLIED, 1);
      case "UNKNOWNOUTCOME" -> metrics.addCount(ConnectionCounter.REPLIES_UNKNOWN_OUTCOME, 1);
      case "WRONGPASS" -> metrics.addCount(ConnectionCounter.AUTHENTICATION_FAILURES, 1);
      default -> {}
    }
  }
}
