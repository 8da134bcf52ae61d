package io.rejoindb.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class FailStopEventLoopTest {
  @Test
  void reportsTheExceptionOfEveryKindOfTimer() throws Exception {
    List<Throwable> failures = new CopyOnWriteArrayList<>();
    RuntimeException expected = new IllegalStateException("injected");
    Runnable task =
        () -> {
          throw expected;
        };
    EventLoop loop = Channels.createEventLoop("timers");
    try {
      loop.submit(() ->
              Thread.currentThread()
                  .setUncaughtExceptionHandler((_, failure) -> failures.add(failure)))
          .sync();
      List<Future<?>> timers =
          List.of(
              loop.schedule(task, 1, MILLISECONDS),
              loop.schedule(Executors.callable(task), 1, MILLISECONDS),
              loop.scheduleAtFixedRate(task, 1, 1, MILLISECONDS),
              loop.scheduleWithFixedDelay(task, 1, 1, MILLISECONDS));
      timers.forEach(Future::awaitUninterruptibly);

      assertThat(failures).hasSameSizeAs(timers).containsOnly(expected);
    } finally {
      loop.shutdownGracefully(0, 1, SECONDS);
    }
  }
}
