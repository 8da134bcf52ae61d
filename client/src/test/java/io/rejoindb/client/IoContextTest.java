package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.logging.Logger;
import org.junit.jupiter.api.Test;

class IoContextTest {
  @Test
  void exceptionOfATimerIsLogged() {
    Logger logger = Logger.getLogger(RejoinClient.class.getName());
    RuntimeException failure = new IllegalStateException("the timer failed");
    CompletableFuture<Boolean> isLogged = new CompletableFuture<>();
    logger.setFilter(entry -> !(failure.equals(entry.getThrown()) && isLogged.complete(true)));
    try (IoResources resources = new IoResources(1, eventLoop -> {})) {
      IoContext context =
          new IoContext(
              resources.createHost(0),
              new ClientSettings(List::of, null, null, Duration.ofSeconds(30), 1),
              new ClusterIdentity("cluster", List.of()));

      context.scheduleTask(
          0,
          () -> {
            throw failure;
          });

      assertThat(isLogged).succeedsWithin(Duration.ofMinutes(1));
    } finally {
      logger.setFilter(null);
    }
  }
}
