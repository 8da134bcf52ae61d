package io.rejoindb.server.network;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReusingAllocatorTest {
  private final ReusingAllocator allocator = new ReusingAllocator();

  @AfterEach
  void releaseBuffers() {
    allocator.releaseBuffers();
  }

  @Test
  void reusesABufferOnlyAfterItsLastSliceIsReleased() {
    ByteBuf first = allocator.ioBuffer(4).writeInt(1);
    ByteBuf slice = first.retainedSlice();
    first.release();

    allocator.ioBuffer(4).writeInt(2).release();
    assertThat(slice.readInt()).isEqualTo(1);
    slice.release();

    ByteBuf reused = allocator.ioBuffer(4);
    assertThat(reused).isSameAs(first);
    assertThat(reused.writerIndex()).isZero();
    reused.release();
  }

  @Test
  void buffersInUseAreDistinctAndOutliveTheAllocator() {
    List<Integer> values = IntStream.range(0, 2 * ReusingAllocator.BUFFER_COUNT).boxed().toList();
    List<ByteBuf> buffers =
        values.stream().map(value -> allocator.ioBuffer(4).writeInt(value)).toList();

    allocator.releaseBuffers();

    assertThat(buffers).map(ByteBuf::readInt).isEqualTo(values);
    assertThat(buffers).map(ByteBuf::release).containsOnly(true);
  }

  @Test
  void doesNotRetainLargeOrBoundedBuffers() {
    assertThat(allocator.ioBuffer(ReusingAllocator.BUFFER_BYTES + 1).release()).isTrue();
    assertThat(allocator.ioBuffer(4, 4).release()).isTrue();
  }
}
