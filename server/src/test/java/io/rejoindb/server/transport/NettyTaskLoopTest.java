package io.rejoindb.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NettyTaskLoopTest {
  @Test
  void dropsTasksAfterItsEventLoopHasShutDown() {
    NettyTaskLoop loop = new NettyTaskLoop(Channels.createEventLoop("test"));
    AtomicInteger runCount = new AtomicInteger();
    loop.execute(runCount::incrementAndGet);
    loop.eventLoop().shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();

    loop.execute(runCount::incrementAndGet);
    loop.scheduleTask(0, runCount::incrementAndGet).cancel();

    assertThat(runCount).hasValue(1);
  }
}
