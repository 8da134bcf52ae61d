package io.rejoindb.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.port.Network;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.transport.Channels;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CoreDriverTest {
  private static final int EVENT_COUNT = 10;

  private final EventLoop eventLoop = Channels.createEventLoop("core");
  private final AtomicInteger eventCount = new AtomicInteger();
  private final CompletableFuture<Integer> eventCountAtFirstFlush = new CompletableFuture<>();
  private final Replica replica = createReplica();
  private final CoreDriver driver =
      new CoreDriver(
          eventLoop,
          new CpuWaitMeter(CpuWaitMeter.CALLING_THREAD, System.nanoTime()),
          () -> eventCountAtFirstFlush.complete(eventCount.get()),
          eventCountAtFirstFlush::completeExceptionally);

  @AfterEach
  void stopEventLoop() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  @Test
  void eventsThatArriveDuringAPassShareItsFlush() {
    eventLoop.execute(() -> {
      driver.start(replica);
      runEventChain();
    });

    assertThat(eventCountAtFirstFlush.join()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void stopFlushesTheCurrentPass() {
    Runnable startAndStop =
        () -> {
          driver.start(replica);
          driver.runEvent(_ -> eventCount.incrementAndGet());
          driver.stop();
        };

    eventLoop.submit(startAndStop).syncUninterruptibly();

    assertThat(eventCountAtFirstFlush).isCompletedWithValue(1);
  }

  @Test
  void eventsThatPrecedeTheStartRunInOrderAfterIt() {
    List<String> steps = new ArrayList<>();
    Runnable runSteps =
        () -> {
          driver.runOrDeferEvent(_ -> steps.add("first"));
          driver.runOrDeferEvent(_ -> steps.add("second"));
          steps.add("start");
          driver.start(replica);
          driver.runOrDeferEvent(_ -> steps.add("third"));
          driver.stop();
          driver.runOrDeferEvent(_ -> steps.add("after the stop"));
        };

    eventLoop.submit(runSteps).syncUninterruptibly();

    assertThat(steps).containsExactly("start", "first", "second", "third");
  }

  /** Runs one event, and submits the next as a new task. */
  private void runEventChain() {
    driver.runEvent(_ -> eventCount.incrementAndGet());
    if (eventCount.get() < EVENT_COUNT) {
      eventLoop.execute(this::runEventChain);
    }
  }

  private static Replica createReplica() {
    var random = new SplittableRandom(1);
    var identity =
        new ReplicaIdentity(
            new GroupId(0),
            new Peer(new MemberName("orders-0-0"), ProcessId.draw(random)),
            MemberKind.DATA,
            VolumeUse.REFUSED,
            new Address("127.0.0.1", 1));
    var ports =
        new Ports(
            createIdlePort(Network.class),
            new ReadOnlyStorage(),
            createIdlePort(OutsideWatermarks.class),
            AddedMembers.NONE,
            LeaderCounter.NONE,
            createIdlePort(ReplicaListener.class),
            random,
            () -> 0);
    return new Replica(
        identity, DurableState.EMPTY, LogSummary.EMPTY, Timing.DEFAULT, ports, System.nanoTime());
  }

  /** Returns an implementation of {@code type} whose methods do nothing. */
  private static <T> T createIdlePort(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) -> method.getReturnType() == int.class ? Integer.valueOf(0) : null));
  }
}
