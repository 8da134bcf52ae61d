package io.rejoindb.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.resp.Reply;
import java.lang.reflect.Proxy;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which failed calls redis-py may repeat. */
class TransientErrorsTest {
  private final ClientSession session =
      new ClientSession(0, "client", Authenticator.NONE, new MemoryBudget(0), 0);
  private final TransientErrors errors = new TransientErrors(createStub(Connection.class));

  /** Each request is answered before the next arrives, and the last fails. Upper case is large. */
  @ParameterizedTest
  @CsvSource({
    "write write, LOADING",
    "READ WRITE, LOADING",
    "WRITE read write, LOADING",
    "write read WRITE, LOADING",
    "EXEC WRITE, LOADING",
    "write EXEC, LOADING",
    "WRITE WRITE, NOTAPPLIED",
    "WRITE write, NOTAPPLIED",
    "write WRITE, NOTAPPLIED",
    "write READ write, NOTAPPLIED",
    "WRITE read WRITE, NOTAPPLIED"
  })
  void pieceOfAPipelineBehindAnAppliedWriteGetsNoTransientError(
      String requests, String expectedCode) {
    String[] names = requests.split(" ", -1);
    Reply reply = Reply.OK;
    for (int index = 0; index < names.length; index++) {
      String name = names[index];
      errors.recordInput(Character.isUpperCase(name.charAt(0)) ? 8_000 : 50);
      reply =
          errors.finishReply(
              index == names.length - 1 ? Reply.error("NOTAPPLIED timed out") : Reply.OK,
              /* isWrite= */ !name.equalsIgnoreCase("read"),
              /* isExec= */ name.equals("EXEC"));
    }

    assertThat(((Reply.SimpleError) reply).code()).isEqualTo(expectedCode);
  }

  private <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, _) ->
                switch (method.getName()) {
                  case "getSession" -> session;
                  case "getInput" -> createStub(PendingInput.class);
                  case "getReplies" -> createStub(PendingReplies.class);
                  case "getQueuedCount" -> 1;
                  default -> true;
                }));
  }
}
