package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.connection.session.RequestCountLimit;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputQueueTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyARequestedReadMayExceedAnExhaustedBudget(boolean isReading) {
    InputQueue input =
        new InputQueue(new MemoryBudget(0).openAccount(MemoryUse.INPUT), new RequestCountLimit());
    RecvByteBufAllocator.ExtendedHandle reads = input.newHandle();
    reads.reset(new EmbeddedChannel().config().setAutoRead(isReading));

    assertThat(input.addBuffer(reads.allocate(UnpooledByteBufAllocator.DEFAULT))).isTrue();
    assertThat(input.addBuffer(reads.allocate(UnpooledByteBufAllocator.DEFAULT)))
        .isEqualTo(isReading);
    input.discardAll();
  }

  @Test
  void smallReadsShareABuffer() {
    MemoryBudget budget = new MemoryBudget(64 << 20);
    InputQueue input = new InputQueue(budget.openAccount(MemoryUse.INPUT), new RequestCountLimit());

    for (int count = 0; count < 1_000; count++) {
      assertThat(input.addBuffer(Unpooled.buffer(2 << 10).writeZero(20))).isTrue();
    }

    assertThat(budget.getReservedBytes()).isLessThan(100_000);
    input.discardAll();
  }

  @Test
  void lastReadAheadMayDecryptToMoreThanItsReservation() {
    InputQueue input =
        new InputQueue(
            new MemoryBudget(16 << 20).openAccount(MemoryUse.INPUT), new RequestCountLimit());

    while (input.tryReserveRead()) {
      assertThat(input.addBuffer(createFullBuffer(1 << 10))).isTrue();
    }

    assertThat(input.addBuffer(createFullBuffer(80 << 10))).isTrue();
    assertThat(input.addBuffer(createFullBuffer(160 << 10))).isFalse();
    input.discardAll();
  }

  private static ByteBuf createFullBuffer(int byteCount) {
    return Unpooled.wrappedBuffer(new byte[byteCount]);
  }
}
