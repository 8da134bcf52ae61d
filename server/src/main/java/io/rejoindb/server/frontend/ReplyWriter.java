package io.rejoindb.server.frontend;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Queues the exchanges of one connection, and sends their replies in order and in batches. */
final class ReplyWriter {
  /**
   * Some clients read nothing until they have sent a whole pipeline. This many bytes of replies let
   * all but enormous ones finish.
   */
  private static final int MAX_UNSENT_BYTES = 32 << 20;

  private static final int MIN_CHUNK_CAPACITY = 256;
  private static final int MAX_CHUNK_CAPACITY = 64 << 10;
  private static final int FULL_CHUNK_BYTES = 56 << 10;

  private final Channel channel;
  private final MemoryBudget memoryBudget;
  private final Runnable onSent;
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>(4);

  private @Nullable ByteBuf openChunk;
  private int nextChunkCapacity = MIN_CHUNK_CAPACITY;
  private long queuedRequestBytes;
  private long unsentBytes;
  private long encodedBytes;
  private long unflushedBytes;

  /** {@code onSent} runs when the socket has taken a chunk, possibly within {@link #flush}. */
  ReplyWriter(Channel channel, MemoryBudget memoryBudget, Runnable onSent) {
    this.channel = channel;
    this.memoryBudget = memoryBudget;
    this.onSent = onSent;
  }

  void addExchange(Exchange exchange) {
    exchanges.add(exchange);
    queuedRequestBytes += exchange.getSizeBytes();
  }

  int getQueuedCount() {
    return exchanges.size();
  }

  long getQueuedRequestBytes() {
    return queuedRequestBytes;
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns the bytes of replies that were encoded since the last call. */
  long takeEncodedBytes() {
    long bytes = encodedBytes;
    encodedBytes = 0;
    return bytes;
  }

  /** Returns whether every reply has been given to the socket. */
  boolean isIdle() {
    return exchanges.isEmpty() && unsentBytes == 0 && openChunk == null;
  }

  boolean hasOutputCapacity() {
    return unsentBytes < MemoryBudget.ALLOWANCE_BYTES
        || (unsentBytes < MAX_UNSENT_BYTES && !memoryBudget.isExhausted());
  }

  /** Returns whether no reply can be sent before a write has finished. */
  boolean isWaitingForWrite() {
    Exchange head = exchanges.peek();
    return head != null
        && head.hasRequest()
        && head.getRequest().isWrite()
        && !head.getRequest().isDone();
  }

  /** Encodes the known replies at the head of the queue, as far as the client is taking them. */
  void encodeReadyReplies(FrontendMetrics metrics) {
    long nowNanos = 0;
    for (Exchange head = exchanges.peek(); head != null; head = exchanges.peek()) {
      Reply reply = head.findReply();
      if (reply == null || !hasOutputCapacity()) {
        return;
      }
      exchanges.remove();
      queuedRequestBytes -= head.getSizeBytes();
      encodeReply(reply, head.getVersion());
      if (reply instanceof Reply.SimpleError error) {
        countError(error, metrics);
      } else if (head.hasRequest()) {
        nowNanos = nowNanos == 0 ? System.nanoTime() : nowNanos;
        (head.getRequest().isWrite() ? metrics.getWriteLatency() : metrics.getReadLatency())
            .recordLatency(nowNanos - head.getArrivalNanos());
      }
    }
  }

  /** Gives all encoded replies to the socket, with one system call if it has room. */
  void flush() {
    writeOpenChunk();
    if (unflushedBytes > 0) {
      unflushedBytes = 0;
      channel.flush();
    }
  }

  /** Drops the replies of a closed connection. */
  void discardReplies() {
    exchanges.clear();
    writeOpenChunk();
  }

  /** Splits aggregates and large values: Netty copies a large buffer for every 4 MiB of growth. */
  private void encodeReply(Reply reply, RespVersion version) {
    switch (reply) {
      case Reply.Array(var elements) -> {
        RespEncoder.writeArrayHeader(getOpenChunk(), elements.size());
        elements.forEach(element -> encodeReply(element, version));
      }
      case Reply.Map(var keysAndValues) -> {
        RespEncoder.writeMapHeader(getOpenChunk(), keysAndValues.size() / 2, version);
        keysAndValues.forEach(element -> encodeReply(element, version));
      }
      case Reply.Pairs pairs -> encodeReply(pairs.toArray(version), version);
      case Reply.Bulk bulk when bulk.length() > MAX_CHUNK_CAPACITY -> encodeLargeBulk(bulk);
      default -> reply.encode(getOpenChunk(), version);
    }
    if (openChunk != null && openChunk.readableBytes() >= FULL_CHUNK_BYTES) {
      writeOpenChunk();
    }
  }

  private void encodeLargeBulk(Reply.Bulk bulk) {
    RespEncoder.writeBulkHeader(getOpenChunk(), bulk.length());
    for (int start = 0; start < bulk.length(); start += MAX_CHUNK_CAPACITY) {
      writeOpenChunk();
      int length = Math.min(MAX_CHUNK_CAPACITY, bulk.length() - start);
      openChunk = channel.alloc().ioBuffer(MAX_CHUNK_CAPACITY);
      openChunk.writeBytes(bulk.array(), bulk.offset() + start, length);
    }
    RespEncoder.writeBulkTerminator(getOpenChunk());
  }

  private ByteBuf getOpenChunk() {
    if (openChunk == null) {
      openChunk = channel.alloc().ioBuffer(nextChunkCapacity);
    }
    return openChunk;
  }

  private void writeOpenChunk() {
    ByteBuf chunk = openChunk;
    if (chunk == null) {
      return;
    }
    openChunk = null;
    int capacity = chunk.capacity();
    unflushedBytes += chunk.readableBytes();
    // Sized by the whole batch: its short last chunk says little about the next batch.
    nextChunkCapacity = Math.clamp(2 * unflushedBytes, MIN_CHUNK_CAPACITY, MAX_CHUNK_CAPACITY);
    encodedBytes += chunk.readableBytes();
    unsentBytes += capacity;
    channel
        .write(chunk)
        .addListener(_ -> {
          unsentBytes -= capacity;
          onSent.run();
        });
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
