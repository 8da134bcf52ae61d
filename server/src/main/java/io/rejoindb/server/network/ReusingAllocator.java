package io.rejoindb.server.network;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves small direct buffers from a few that it retains. A lightly loaded event loop has cold CPU
 * caches, and thus touches the same memory at each wake-up and skips the pool's bookkeeping.
 * Confined to one event loop.
 */
final class ReusingAllocator extends AbstractByteBufAllocator {
  static final int BUFFER_BYTES = 16 << 10;

  /** Enough for one message to each member of the largest group. */
  static final int BUFFER_COUNT = 8;

  private final List<ByteBuf> buffers = new ArrayList<>();

  ReusingAllocator() {
    super(true);
  }

  @Override
  protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
    if (initialCapacity <= BUFFER_BYTES && maxCapacity == Integer.MAX_VALUE) {
      for (int index = 0; index < BUFFER_COUNT; index++) {
        if (index == buffers.size()) {
          buffers.add(ByteBufAllocator.DEFAULT.directBuffer(BUFFER_BYTES));
        }
        ByteBuf buffer = buffers.get(index);
        if (buffer.refCnt() == 1) {
          return buffer.retain().clear();
        }
      }
    }
    return ByteBufAllocator.DEFAULT.directBuffer(initialCapacity, maxCapacity);
  }

  @Override
  protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(initialCapacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return ByteBufAllocator.DEFAULT.isDirectBufferPooled();
  }

  /** Drops this allocator's references. A buffer in use is freed by its last release. */
  void releaseBuffers() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }
}
