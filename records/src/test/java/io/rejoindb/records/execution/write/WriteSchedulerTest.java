package io.rejoindb.records.execution.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.request.InternalRequests;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WriteSchedulerTest {
  private final WriteScheduler scheduler = new WriteScheduler(() -> {});
  private final List<WriteQueue> busyQueues =
      Stream.generate(WriteSchedulerTest::createQueue).limit(100).toList();
  private final WriteQueue lightQueue = createQueue();

  @Test
  void lightQueueGoesAheadOfQueuesWhoseBacklogWasRefused() {
    refuseBacklogs();

    busyQueues.forEach(queue -> addRequest(queue, 1_100));
    addRequest(lightQueue, 1_100);

    assertThat(scheduler.beginTurn()).isSameAs(lightQueue);
  }

  @Test
  void queueIsLightAgainAfterItsBacklog() {
    refuseBacklogs();

    busyQueues.forEach(queue -> addRequest(queue, 3_000));

    assertThat(busyQueues).allMatch(WriteQueue::isLight);
  }

  private void refuseBacklogs() {
    for (WriteQueue queue : busyQueues) {
      addRequest(queue, 0);
      addRequest(queue, 500);
      while (!queue.isEmpty()) {
        scheduler.refuseFirstBatch(queue, WriteResult.OVERLOADED);
      }
    }
  }

  private void addRequest(WriteQueue queue, long millis) {
    scheduler.addRequests(
        queue,
        List.of(InternalRequests.createLookup(new byte[1])),
        TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private static WriteQueue createQueue() {
    return new WriteQueue((_, _) -> {});
  }
}
