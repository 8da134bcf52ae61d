package io.rejoindb.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rejoindb.commands.reply.ReplyEncoder;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.Channels;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Queues the exchanges of one connection, and encodes their replies in order and in slices. */
final class ReplyWriter {
  private static final int STREAMED_SLICE_BYTES = 512 << 10;

  /** Empty queues of this capacity are within the fixed memory of a connection. */
  private static final int MAX_IDLE_CAPACITY = 128;

  private final Channel channel;
  private final ClientState client;
  private final OutputQueue output;
  private final Predicate<Exchange> isReplyWithheld;
  private final Consumer<Exchange> onReplyAwaited;
  private final Runnable onSliceEncoded;

  private final ReplyEncoder encoder = new ReplyEncoder();
  private ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);
  private boolean hasQueueGrown;

  /** Whether {@link #encoder} has the reply of the first exchange. */
  private boolean isReplyStarted;

  /** Whether another thread is using {@link #encoder} and the first exchange. */
  private boolean isSliceRunning;

  /**
   * {@code onReplyAwaited} runs whenever the oldest exchange is found without a reply. {@code
   * onSliceEncoded} runs when a slice of a streamed reply has been added to {@code output}.
   */
  ReplyWriter(
      Channel channel,
      ClientState client,
      OutputQueue output,
      Predicate<Exchange> isReplyWithheld,
      Consumer<Exchange> onReplyAwaited,
      Runnable onSliceEncoded) {
    this.channel = channel;
    this.client = client;
    this.output = output;
    this.isReplyWithheld = isReplyWithheld;
    this.onReplyAwaited = onReplyAwaited;
    this.onSliceEncoded = onSliceEncoded;
  }

  void addExchange(Exchange exchange) {
    exchanges.add(exchange);
    hasQueueGrown |= exchanges.size() > MAX_IDLE_CAPACITY;
  }

  /** Replaces the queue if it is empty and a long pipeline has grown it. Returns whether it did. */
  boolean shrinkQueue() {
    if (!hasQueueGrown || !isIdle()) {
      return false;
    }
    hasQueueGrown = false;
    exchanges = new ArrayDeque<>(4);
    return true;
  }

  int getQueuedCount() {
    return exchanges.size();
  }

  /** Returns whether the reply of {@code exchange} is the next one to be encoded. */
  boolean isNext(Exchange exchange) {
    return exchange.equals(exchanges.peek());
  }

  /** Returns whether every reply has been given to the socket. */
  boolean isIdle() {
    return exchanges.isEmpty() && output.isEmpty();
  }

  /** Returns whether a further reply would have to wait, for the client or for an earlier write. */
  boolean isBlocked() {
    Exchange head = exchanges.peek();
    return isReplyStarted
        || (head != null
            && head.hasRequest()
            && head.getRequest().isWrite()
            && !head.getRequest().isDone());
  }

  boolean hasStreamedReply() {
    return exchanges.stream().anyMatch(Exchange::hasStreamedReply);
  }

  /** Encodes the known replies at the head of the queue, as far as the client is taking them. */
  void encodeReadyReplies(FrontendMetrics metrics) {
    long nowNanos = 0;
    for (Exchange head; !isSliceRunning && (head = exchanges.peek()) != null; ) {
      if (!isReplyStarted) {
        Reply reply = head.findReply();
        if (reply == null) {
          onReplyAwaited.accept(head);
          return;
        }
        if (isReplyWithheld.test(head)) {
          return;
        }
        reply = client.selfRedirects.finishReply(head, reply);
        nowNanos = nowNanos == 0 ? System.nanoTime() : nowNanos;
        recordReply(head, reply, nowNanos, metrics);
        metrics.getRecorder().recordExchange(client, head, reply, nowNanos);
        encoder.startReply(reply, head.getVersion());
        isReplyStarted = true;
      }
      if (head.hasStreamedReply()) {
        startStreamedSlice(head);
        return;
      }
      ByteBuf chunk = output.findOpenChunk();
      if (chunk == null) {
        return;
      }
      encoder.encodeSlice(chunk, chunk.writableBytes());
      removeFinishedExchange();
    }
  }

  /** Drops the first request that has no reply, and every exchange behind it. */
  void discardFromFirstUnanswered() {
    long answeredCount =
        exchanges.stream()
            .takeWhile(each -> !each.hasRequest() || each.findReply() != null)
            .count();
    while (exchanges.size() > answeredCount) {
      exchanges.removeLast().release();
    }
  }

  /** Drops the exchanges of a closed connection; after the running slice, if there is one. */
  void discardReplies() {
    if (isSliceRunning) {
      return;
    }
    // A later request in flight keeps the connection reachable, after the reply's reservation ends.
    encoder.discardReply();
    while (!exchanges.isEmpty()) {
      exchanges.remove().release();
    }
  }

  private void startStreamedSlice(Exchange head) {
    ByteBuf chunk = output.tryAllocateChunk(STREAMED_SLICE_BYTES);
    if (chunk != null) {
      isSliceRunning = true;
      client
          .context
          .requests()
          .encodeSlice(head.getRequest(), () -> encoder.encodeSlice(chunk, chunk.writableBytes()))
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

  private static void recordReply(
      Exchange exchange, Reply reply, long nowNanos, FrontendMetrics metrics) {
    if (reply instanceof Reply.SimpleError error) {
      countError(error, metrics);
    } else if (exchange.hasMeasuredRequest()) {
      (exchange.getRequest().isWrite() ? metrics.getWriteLatency() : metrics.getReadLatency())
          .recordLatency(nowNanos - exchange.getArrivalNanos());
    }
  }

  private static void countError(Reply.SimpleError error, FrontendMetrics metrics) {
    switch (error.code()) {
      case "MOVED" -> metrics.addCount(FrontendCounter.REPLIES_MOVED, 1);
      case "NOTAPPLIED" -> metrics.addCount(FrontendCounter.REPLIES_NOT_APPLIED, 1);
      case "UNKNOWNOUTCOME" -> metrics.addCount(FrontendCounter.REPLIES_UNKNOWN_OUTCOME, 1);
      case "WRONGPASS" -> metrics.addCount(FrontendCounter.AUTHENTICATION_FAILURES, 1);
      default -> {}
    }
  }
}
