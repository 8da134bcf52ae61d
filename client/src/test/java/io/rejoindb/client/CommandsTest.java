package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommandsTest {
  @ParameterizedTest
  @CsvSource({"1, 1", "999999, 1", "1000000, 1", "1000001, 2", "0, 0", "-1, 0"})
  void timeToLiveIsRoundedUpToMilliseconds(long nanos, String expectedMillis) {
    Duration timeToLive = Duration.ofNanos(nanos);

    assertThat(getLastArgument(Commands.expire("key", timeToLive))).isEqualTo(expectedMillis);
    assertThat(getLastArgument(Commands.set("key", new byte[0], timeToLive)))
        .isEqualTo(expectedMillis);
  }

  @Test
  void readWithoutArgumentsNeedsASlot() {
    Command<?> read = Command.read("DBSIZE".getBytes(UTF_8));

    assertThat(read.withSlot(42).computeSlot()).isEqualTo(42);
    assertThatIllegalArgumentException().isThrownBy(read::computeSlot);
  }

  private static String getLastArgument(Command<?> command) {
    return new String(command.arguments[command.arguments.length - 1], UTF_8);
  }
}
