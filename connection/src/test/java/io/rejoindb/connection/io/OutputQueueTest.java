package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OutputQueueTest {
  /** The callback encodes further replies, so it would corrupt the encoding that adds the chunk. */
  @Test
  void writeThatCompletesAtOnceDoesNotCallBack() {
    EmbeddedChannel channel =
        new EmbeddedChannel(
            new ChannelOutboundHandlerAdapter() {
              @Override
              public void write(
                  ChannelHandlerContext context, Object chunk, ChannelPromise promise) {
                ((ByteBuf) chunk).release();
                promise.trySuccess();
              }
            });
    AtomicInteger callbackCount = new AtomicInteger();
    OutputQueue output =
        new OutputQueue(
            channel,
            new MemoryBudget(4 << 20).openAccount(MemoryUse.OUTPUT),
            () -> false,
            callbackCount::incrementAndGet);

    output.addChunk(output.tryAllocateChunk(512).writeByte(1));

    assertThat(callbackCount).hasValue(0);
    assertThat(output.isEmpty()).isTrue();
  }
}
