package io.rejoindb.testbed.history;

import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A complete history file, which can be read any number of times in constant memory. */
public record HistoryFile(Path path, int sourceId, long operationCount, long writeCount) {

  /**
   * Reads the header and the trailer of {@code path}.
   *
   * @throws HistoryFormatException if it is not a complete history of the supported version
   */
  public static HistoryFile open(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      if (channel.size() < HistoryFormat.HEADER_BYTES) {
        throw new HistoryFormatException(path, "not a history file");
      }
      ByteBuffer header = readBytes(path, channel, HistoryFormat.HEADER_BYTES);
      if (header.getLong() != HistoryFormat.MAGIC) {
        throw new HistoryFormatException(path, "not a history file");
      }
      int version = header.getInt();
      if (version != HistoryFormat.VERSION) {
        throw new HistoryFormatException(
            path, "format version is %d, expected %d".formatted(version, HistoryFormat.VERSION));
      }
      channel.position(Math.max(channel.position(), channel.size() - HistoryFormat.TRAILER_BYTES));
      ByteBuffer trailer = readBytes(path, channel, HistoryFormat.TRAILER_BYTES);
      if (trailer.getLong() != 0) {
        throw createTruncationException(path);
      }
      return new HistoryFile(path, header.getInt(), trailer.getLong(), trailer.getLong());
    }
  }

  /**
   * Passes every operation to {@code consumer}, in no particular order.
   *
   * @throws HistoryFormatException if a block is damaged or missing
   */
  public void forEachOperation(Consumer<Operation> consumer) throws IOException {
    long decodedCount = 0;
    try (FileChannel channel = FileChannel.open(path)) {
      channel.position(HistoryFormat.HEADER_BYTES);
      for (ByteBuffer block = readBlock(channel);
          block.hasRemaining();
          block = readBlock(channel)) {
        var codec = new OperationCodec(block);
        while (block.hasRemaining()) {
          consumer.accept(decodeOperation(codec));
          decodedCount++;
        }
      }
    }
    if (decodedCount != operationCount) {
      throw new HistoryFormatException(
          path, "holds %d operations, expected %d".formatted(decodedCount, operationCount));
    }
  }

  private Operation decodeOperation(OperationCodec codec) throws HistoryFormatException {
    try {
      return codec.decode();
    } catch (BufferUnderflowException | IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new HistoryFormatException(path, "malformed operation: " + e);
    }
  }

  /** Returns the next block, which is empty at the trailer. */
  private ByteBuffer readBlock(FileChannel channel) throws IOException {
    long offset = channel.position();
    ByteBuffer header = readBytes(path, channel, HistoryFormat.BLOCK_HEADER_BYTES);
    int length = header.getInt();
    if (length < 0 || length > HistoryFormat.MAX_BLOCK_BYTES) {
      throw new HistoryFormatException(
          path, "block at offset %d has invalid length %d".formatted(offset, length));
    }
    ByteBuffer block = readBytes(path, channel, length);
    if (HistoryFormat.computeChecksum(block) != header.getInt()) {
      throw new HistoryFormatException(path, "checksum mismatch in block at offset " + offset);
    }
    return block;
  }

  private static ByteBuffer readBytes(Path path, FileChannel channel, int length)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw createTruncationException(path);
      }
    }
    return buffer.flip();
  }

  private static HistoryFormatException createTruncationException(Path path) {
    return new HistoryFormatException(
        path, "the history is truncated; the run that recorded it did not finish");
  }
}
