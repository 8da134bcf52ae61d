package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.memory.MemoryBudget;
import io.rejoindb.records.serving.Request;
import io.rejoindb.records.serving.Workers;
import java.util.List;
import org.junit.jupiter.api.Test;

class FeedMemoryTest {
  private static final int VALUE_BYTES = 100_000;

  private final SteppedReplica replica = new SteppedReplica();

  @Test
  void entriesAreReservedWhileTheyWaitForAWorker() {
    MemoryBudget budget = new MemoryBudget(16 << 20);
    replica.heldPools.add(Workers.Pool.CHANGE_FEED);

    requestLargeChange(budget);

    assertThat(budget.getReservedBytes()).isGreaterThanOrEqualTo(VALUE_BYTES);
  }

  @Test
  void entriesThatExceedThePoolAreReadAgainWithAnOverdraft() {
    Request request = requestLargeChange(new MemoryBudget(0));

    assertThat(TestConnection.format(request.getReply())).hasSizeGreaterThan(VALUE_BYTES);
  }

  private Request requestLargeChange(MemoryBudget budget) {
    replica.call("SET a 1");
    LogPosition start = replica.log.getLast().position();
    replica.call("SET a " + "x".repeat(VALUE_BYTES));
    GroupId group = new GroupId(0);
    var cursor =
        new FeedCursor.Stream(group, 0, replica.history.id(), start, start, SlotSet.ALL, null);
    FeedRequest feedRequest = new FeedRequest(group, cursor, 0, null);
    Request request = Request.ofFeed(feedRequest, new byte[0][], 0);
    new SteppedConnection(replica, budget).sendRequests(List.of(request));
    replica.runUntilIdle();
    return request;
  }
}
