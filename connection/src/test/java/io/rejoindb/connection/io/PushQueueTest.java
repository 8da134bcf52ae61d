package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PushQueueTest {
  @Test
  void sharedMessageOverflowsNoEmptyQueue() {
    MemoryBudget budget = new MemoryBudget(128 << 20);
    List<PushQueue> queues =
        Stream.generate(() -> new PushQueue(budget.openAccount(MemoryUse.REPLIES)))
            .limit(400)
            .toList();
    PushMessage message = PushMessage.of(Reply.bulk(new byte[1_000_000]));

    queues.forEach(queue -> queue.addMessage(message));

    assertThat(queues.stream().filter(PushQueue::hasOverflowed).count()).isZero();
    assertThat(budget.getReservedBytes()).isBetween(1_000_000L, 3_000_000L);
    queues.forEach(PushQueue::removeFirst);
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void backlogsOfDistinctMessagesStayWithinTheBudget() {
    MemoryBudget budget = new MemoryBudget(8 << 20);
    List<PushQueue> queues =
        Stream.generate(() -> new PushQueue(budget.openAccount(MemoryUse.REPLIES)))
            .limit(100)
            .toList();

    for (int round = 0; round < 3; round++) {
      queues.forEach(queue -> queue.addMessage(PushMessage.of(Reply.bulk(new byte[100_000]))));
      assertThat(budget.getReservedBytes()).isBetween(1L << 20, budget.getLimitBytes());
    }

    assertThat(queues).anyMatch(PushQueue::hasOverflowed);
    queues.forEach(PushQueue::close);
    assertThat(budget.getReservedBytes()).isZero();
  }
}
