package io.rejoindb.backup.live;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class RetryDeadlineTest {
  @Test
  void progressRestartsAnExpiredTimeout() {
    RetryDeadline deadline = new RetryDeadline(Duration.ofSeconds(1), _ -> {});
    assertThatThrownBy(
            () -> {
              while (true) {
                deadline.waitForRetry("the first source");
              }
            })
        .hasMessageContaining("timed out");

    deadline.recordProgress();

    assertThatCode(() -> deadline.waitForRetry("the second source")).doesNotThrowAnyException();
  }

  @Test
  void theTimeoutStartsAtTheFirstFailure() throws InterruptedException {
    Duration timeout = Duration.ofSeconds(1);
    RetryDeadline deadline = new RetryDeadline(timeout, _ -> {});
    Thread.sleep(timeout);

    assertThatCode(() -> deadline.waitForRetry("the second source")).doesNotThrowAnyException();
  }

  @Test
  void attemptsThatAllFailAfterProgressEnd() {
    RetryDeadline deadline = new RetryDeadline(Duration.ofMillis(200), _ -> {});

    assertThatThrownBy(
            () -> {
              for (int attempt = 0; attempt < 100; attempt++) {
                deadline.recordProgress();
                deadline.waitForRetry("an intact source");
              }
            })
        .hasMessageContaining("timed out");
  }
}
