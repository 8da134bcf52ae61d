package io.rejoindb.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.MemoryBudget;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** When a connection closes that is never idle. */
class ConnectionDrainerTest {
  private final ClientSession session =
      new ClientSession(0, "client", Authenticator.NONE, new MemoryBudget(0), 0);
  private final Queue<Runnable> checks = new ArrayDeque<>();
  private final ConnectionDrainer drainer =
      new ConnectionDrainer(createStub(Connection.class), createStub(TaskLoop.class));
  private boolean isBetweenRequests;
  private boolean isInTransaction;

  @Test
  void readThatEndsWithARequestDoesNotCutAPipeline() {
    runUntilOverdue();

    isBetweenRequests = true;
    drainer.closeWhenDrained();
    assertThat(session.isQuitting()).isFalse();

    checks.remove().run();
    assertThat(session.isQuitting()).isTrue();
  }

  @Test
  void overdueConnectionClosesAtTheEndOfItsTransaction() {
    isBetweenRequests = true;
    isInTransaction = true;
    runUntilOverdue();

    isInTransaction = false;
    drainer.closeWhenDrained();

    assertThat(session.isQuitting()).isTrue();
  }

  private void runUntilOverdue() {
    for (int count = 0; count < 20; count++) {
      drainer.recordInput();
      drainer.closeWhenDrained();
      checks.remove().run();
    }
    assertThat(session.isQuitting()).isFalse();
  }

  private <T> T createStub(Class<T> type) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "getSession" -> session;
                  case "getInput" -> createStub(PendingInput.class);
                  case "getReplies" -> createStub(PendingReplies.class);
                  case "isBetweenRequests" -> isBetweenRequests;
                  case "isAtCloseBoundary" -> isBetweenRequests && !isInTransaction;
                  case "isIdle" -> false;
                  case "scheduleTask" -> {
                    checks.add((Runnable) arguments[1]);
                    yield createStub(TaskLoop.ScheduledTask.class);
                  }
                  default -> null;
                }));
  }
}
