package io.rejoindb.connection.io;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.resp.Reply;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which input may continue a pipeline. */
class InputBurstTest {
  private final ClientSession session =
      new ClientSession(0, "client", Authenticator.NONE, new MemoryBudget(0), 0);
  private final InputBurst burst = new InputBurst(session);

  @ParameterizedTest
  @CsvSource({"100, false", "6020, true"})
  void answeredWriteBelongsToThePipelineOfTheNextRequestIfItIsLarge(
      int writeBytes, boolean hasPipelineWrite) {
    burst.recordInput(writeBytes, /* isIdle= */ true);
    Exchange.ofReply(Reply.OK)
        .admit(session, 0, session.getMemory().requests().createReservation());
    burst.recordWrite();

    burst.recordInput(30, /* isIdle= */ true);

    assertThat(burst.hasPipelineWrite()).isEqualTo(hasPipelineWrite);
  }
}
