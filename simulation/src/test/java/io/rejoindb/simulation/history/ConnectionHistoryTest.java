package io.rejoindb.simulation.history;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.serving.GroupLinks;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which operations excuse the close of a connection. */
class ConnectionHistoryTest {
  private final EventLoop loop = Environment.create(0, Trace.Output.NONE).loop();
  private ConnectionHistory history = new ConnectionHistory("client", loop, false);

  @ParameterizedTest
  @CsvSource({
    "NOTAPPLIED no leader, 100, INCR {a}, true",
    "UNKNOWNOUTCOME no quorum, 100, INCR {b}, true",
    "MOVED 1 leader:1, 100, GET {a}, true",
    "NOTAPPLIED no leader, 0, INCR {a}, false",
    "UNKNOWNOUTCOME no quorum, 60, INCR {a}, false",
    "NOTAPPLIED no leader, 100, GET {a}, false",
    "WRONGTYPE not a string, 100, INCR {a}, false",
  })
  void acceptsOnlyACloseThatKeepsTheOrder(
      String error, long gapMillis, String nextCommand, boolean isExpected) {
    sendBehindError(error, gapMillis, nextCommand);

    assertThat(history.hasBlockedOperation(false)).isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"INCR {a}, true", "INCR {b}, false"})
  void redirectionToAnotherGroupBlocksOnlyItsSlot(String nextCommand, boolean isExpected) {
    sendBehindError("MOVED 1 " + GroupLinks.OTHER_GROUP_ADDRESS.host(), 100, nextCommand);

    assertThat(history.hasBlockedOperation(false)).isEqualTo(isExpected);
  }

  @Test
  void rejectsACloseWithIndependentWrites() {
    history = new ConnectionHistory("client", loop, true);

    sendBehindError("NOTAPPLIED no leader", 100, "INCR {a}");

    assertThat(history.hasBlockedOperation(false)).isFalse();
  }

  private void sendBehindError(String error, long gapMillis, String nextCommand) {
    sendCommand("INCR {a}");
    loop.runFor(gapMillis * MILLISECOND);
    sendCommand(nextCommand);
    history.addReply(Reply.error(error));
  }

  private void sendCommand(String command) {
    List<String> words = List.of(command.split(" ", -1));
    history.addPipeline(List.of(Operation.Content.ofCommand(words, words.contains("INCR"))));
  }
}
