package io.rejoindb.connection.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.rejoindb.connection.io.InputQueue;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import org.junit.jupiter.api.Test;

class RequestCountLimitTest {
  private static final int CONNECTION_COUNT = 2_400;

  @Test
  void readsAreSmallWhileTheLimitIsReached() {
    RequestCountLimit limit = new RequestCountLimit();
    RecvByteBufAllocator.ExtendedHandle reads =
        new InputQueue(new MemoryBudget(1 << 30).openAccount(MemoryUse.INPUT), limit).newHandle();
    reads.lastBytesRead(64 << 10);
    assertThat(measureNextRead(reads)).isEqualTo(64 << 10);

    var _ = limit.updateReservation(0, RequestCountLimit.MAX_REQUEST_COUNT);

    assertThat(measureNextRead(reads)).isEqualTo(4 << 10);
  }

  @Test
  void manyPipelinesShareOneTotalAndEachProceeds() {
    RequestCountLimit limit = new RequestCountLimit();
    int totalCount = 0;
    for (int connection = 0; connection < CONNECTION_COUNT; connection++) {
      int requestCount = 0;
      while (requestCount < 300 && limit.hasCapacity(requestCount)) {
        requestCount++;
      }
      var _ = limit.updateReservation(0, requestCount);
      assertThat(requestCount).isGreaterThanOrEqualTo(8);
      totalCount += requestCount;
    }

    assertThat(totalCount)
        .isLessThan(RequestCountLimit.MAX_REQUEST_COUNT * 3 / 2 + 8 * CONNECTION_COUNT);
  }

  private static int measureNextRead(RecvByteBufAllocator.ExtendedHandle reads) {
    ByteBuf buffer = reads.allocate(UnpooledByteBufAllocator.DEFAULT);
    int capacityBytes = buffer.capacity();
    buffer.release();
    return capacityBytes;
  }
}
