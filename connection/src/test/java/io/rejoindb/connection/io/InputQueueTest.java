package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.rejoindb.connection.session.RequestCountLimit;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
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
}
