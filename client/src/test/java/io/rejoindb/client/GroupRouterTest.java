package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Runs a router's ticks on a fake clock. It opens no connection. */
class GroupRouterTest {
  private static final int CAPACITY = 65_536;
  private static final long TICK_NANOS = Duration.ofMillis(10).toNanos();
  private static final int MAX_TICK_COUNT = 1_000;

  private long nowNanos = System.nanoTime();
  private final IoResources resources = new IoResources(1, eventLoop -> {});
  private final LongAdder unansweredCount = new LongAdder();
  private final LoadShedder shedder = new LoadShedder(CAPACITY, false, unansweredCount, nowNanos);
  private final GroupRouter router = createRouter();

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void admitsABurstAfterAnOverloadAndAnIdlePeriod() {
    for (int tick = 0; tick < MAX_TICK_COUNT; tick++) {
      submitReads(20);
      answerReads(10);
      runTick();
    }
    assertThat(shedder.isShedding()).isTrue();
    answerReads(shedder.getBacklog(TrafficClass.READ).getPendingCount());

    // The dispatcher stops its timer at the first tick that returns false.
    assertThat(IntStream.range(0, MAX_TICK_COUNT).allMatch(tick -> runTick())).isFalse();

    assertThat(submitReads(10_000)).isEqualTo(10_000);
  }

  @Test
  void callThatFailsWithAnOverloadErrorIsNotCountedAsUnanswered() {
    for (int tick = 0; tick < MAX_TICK_COUNT; tick++) {
      submitReads(20);
      answerReads(10);
      runTick();
    }
    long expectedCount = unansweredCount.sum();
    Call<Long> call = new Call<>(Commands.increment("key", 1), new IgnoringCallback(), TICK_NANOS);
    call.tryAdmit(shedder);
    call.setRouter(router);

    call.onReply(null, Reply.error("NOTAPPLIED overload: retry later"));

    assertThat(call.isDone()).isTrue();
    assertThat(unansweredCount.sum()).isEqualTo(expectedCount);
  }

  private static final class IgnoringCallback implements Callback<Long> {
    @Override
    public void onSuccess(Long result) {}

    @Override
    public void onFailure(RejoinException failure) {}
  }

  private boolean runTick() {
    nowNanos += TICK_NANOS;
    return router.runTick(nowNanos);
  }

  /** Returns how many of the reads were admitted. */
  private int submitReads(int callCount) {
    int admittedCount = 0;
    for (int call = 0; call < callCount; call++) {
      if (shedder.tryAdmit(TrafficClass.READ)) {
        admittedCount++;
      } else {
        shedder.recordRefusal(TrafficClass.READ);
      }
    }
    return admittedCount;
  }

  private void answerReads(int callCount) {
    Backlog backlog = shedder.getBacklog(TrafficClass.READ);
    for (int call = 0; call < callCount; call++) {
      backlog.recordAnswer(TICK_NANOS * backlog.getPendingCount() / callCount);
      backlog.removeCall();
    }
  }

  private GroupRouter createRouter() {
    IoContext context =
        new IoContext(
            resources.createHost(0),
            new ClientSettings(List::of, null, null, Duration.ofSeconds(30), CAPACITY),
            new ClusterIdentity(null, List.of()));
    return new GroupRouter(
        context,
        new GroupLayout(0, HashSlots.SLOT_COUNT - 1, /* groupId= */ 0, List.of()),
        new SlotRouter(context, new TopologyLoader(context, groups -> {}), () -> shedder),
        shedder);
  }
}
