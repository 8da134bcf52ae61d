package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class PushQueueTest {
  @Test
  @ExpectedToFail(
      value = "Each queue reserves the full size of a message that all of them share",
      withExceptions = AssertionError.class)
  void sharedMessageOverflowsNoEmptyQueue() {
    MemoryBudget budget = new MemoryBudget(128 << 20);
    List<PushQueue> queues =
        Stream.generate(() -> new PushQueue(budget.openAccount(MemoryUse.REPLIES)))
            .limit(400)
            .toList();
    PushMessage message = PushMessage.of(Reply.bulk(new byte[1_000_000]));

    queues.forEach(queue -> queue.addMessage(message));

    assertThat(queues.stream().filter(PushQueue::hasOverflowed).count()).isZero();
  }
}
