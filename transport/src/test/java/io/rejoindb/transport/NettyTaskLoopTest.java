package io.rejoindb.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NettyTaskLoopTest {
  @Test
  void passesTheFailureOfATaskToTheUncaughtExceptionHandler() throws InterruptedException {
    NettyTaskLoop loop = new NettyTaskLoop(Channels.createEventLoop("test"));
    BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    Error failure = new InternalError("injected");
    Runnable task =
        () -> {
          throw failure;
        };
    var previousHandler = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, thrown) -> failures.add(thrown));
    try {
      loop.execute(task);
      loop.scheduleTask(0, task);

      assertThat(failures.poll(30, TimeUnit.SECONDS)).isSameAs(failure);
      assertThat(failures.poll(30, TimeUnit.SECONDS)).isSameAs(failure);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previousHandler);
      loop.eventLoop().shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
  }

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
