package io.rejoindb.testbed.history;

import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes a history file. Any thread may append: each fills its own block, and a background thread
 * writes full blocks, so that a slow disk does not add to the measured latency.
 */
public final class HistoryWriter implements Closeable {
  /** Beyond this many queued blocks, the appending thread writes its block itself. */
  private static final int MAX_QUEUED_BLOCK_COUNT = 256;

  private final int sourceId;
  private final DataOutputStream output;
  private final Queue<BlockBuilder> builders = new ConcurrentLinkedQueue<>();

  @SuppressWarnings("ThreadLocalUsage") // The blocks belong to this file.
  private final ThreadLocal<BlockBuilder> threadBuilder = ThreadLocal.withInitial(this::addBuilder);

  private final ExecutorService outputThread =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new ArrayBlockingQueue<>(MAX_QUEUED_BLOCK_COUNT),
          Thread.ofPlatform().name("history-writer").daemon().factory(),
          new ThreadPoolExecutor.CallerRunsPolicy());
  private volatile @Nullable IOException outputFailure;

  /**
   * Creates {@code file}, which must not exist.
   *
   * @param sourceId the source id of every write in this history
   */
  public HistoryWriter(Path file, int sourceId) throws IOException {
    this.sourceId = sourceId;
    output =
        new DataOutputStream(
            new BufferedOutputStream(Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)));
    output.writeLong(HistoryFormat.MAGIC);
    output.writeInt(HistoryFormat.VERSION);
    output.writeInt(sourceId);
  }

  public int getSourceId() {
    return sourceId;
  }

  /** Adds {@code operation}. An I/O error is thrown by {@link #close}. */
  public void append(Operation operation) {
    threadBuilder.get().append(operation);
  }

  /** Completes the file. Every call of {@link #append} must happen before this one. */
  @Override
  public void close() throws IOException {
    if (outputThread.isShutdown()) {
      return;
    }
    builders.forEach(BlockBuilder::submitBlock);
    outputThread.close();
    try (output) {
      if (outputFailure != null) {
        throw outputFailure;
      }
      output.writeLong(0);
      output.writeLong(builders.stream().mapToLong(builder -> builder.operationCount).sum());
      output.writeLong(builders.stream().mapToLong(builder -> builder.writeCount).sum());
    }
  }

  private BlockBuilder addBuilder() {
    var builder = new BlockBuilder();
    builders.add(builder);
    return builder;
  }

  private synchronized void writeBlock(ByteBuffer block) {
    try {
      output.writeInt(block.limit());
      output.writeInt(HistoryFormat.computeChecksum(block));
      output.write(block.array(), block.arrayOffset(), block.limit());
    } catch (IOException failure) {
      outputFailure = failure;
    }
  }

  /** The unfinished block of one thread. */
  private final class BlockBuilder {
    private ByteBuffer block = ByteBuffer.allocate(HistoryFormat.MAX_BLOCK_BYTES);
    private OperationCodec codec = new OperationCodec(block);
    private long operationCount;
    private long writeCount;

    void append(Operation operation) {
      if (block.remaining() < OperationCodec.MAX_OPERATION_BYTES) {
        submitBlock();
      }
      codec.encode(operation);
      operationCount++;
      if (operation.action().isWrite()) {
        writeCount++;
      }
    }

    void submitBlock() {
      ByteBuffer fullBlock = block.flip();
      block = ByteBuffer.allocate(HistoryFormat.MAX_BLOCK_BYTES);
      codec = new OperationCodec(block);
      if (fullBlock.hasRemaining()) {
        outputThread.execute(() -> writeBlock(fullBlock));
      }
    }
  }
}
