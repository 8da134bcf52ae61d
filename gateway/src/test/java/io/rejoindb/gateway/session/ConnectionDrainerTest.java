package io.rejoindb.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.PendingInput;
import io.rejoindb.connection.backend.PendingReplies;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.MemoryBudget;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a connection closes that is never idle. */
class ConnectionDrainerTest {
  private final ClientSession session =
      new ClientSession(0, "client", Authenticator.NONE, new MemoryBudget(0), 0);
  private final Queue<Runnable> checks = new ArrayDeque<>();
  private final ConnectionDrainer drainer =
      new ConnectionDrainer(
          createStub(Connection.class),
          createStub(TaskLoop.class),
          createStub(ConnectionDrainer.Client.class),
          TimeUnit.SECONDS.toNanos(3));
  private ClientProfile profile = ClientProfile.GENERIC;
  private boolean isIdle;
  private boolean hasResumed;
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

  @Test
  void pipelineOfRedisPyGetsItsLastReplyAfter500MillisAndOutlastsAStallOf2Seconds() {
    profile = ClientProfile.REDIS_PY;
    isBetweenRequests = true;
    runUntilOverdue();

    for (int count = 0; count < 20; count++) {
      assertThat(drainer.withholdsReply()).isEqualTo(count < 5);
      assertThat(session.isQuitting()).isFalse();
      checks.remove().run();
    }

    assertThat(session.isQuitting()).isTrue();
    assertThat(drainer.withholdsReply()).isFalse();
  }

  @Test
  void consecutivePipelinesOfRedisPyEndBehindTheSecondWithheldReply() {
    profile = ClientProfile.REDIS_PY;
    isBetweenRequests = true;
    runUntilOverdue();

    for (int pipeline = 0; pipeline < 2; pipeline++) {
      assertThat(session.isQuitting()).isFalse();
      drainer.recordInput();
      for (int count = 0; count < 6; count++) {
        assertThat(drainer.withholdsReply()).isTrue();
        checks.remove().run();
      }
      assertThat(drainer.withholdsReply()).isFalse();
    }

    assertThat(session.isQuitting()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"IOREDIS, true", "LETTUCE, true", "NODE_REDIS, true", "GENERIC, false"})
  void watchedKeysProlongARefusalOnlyIfACloseWouldStopLaterWrites(
      ClientProfile clientProfile, boolean resumesWrites) {
    profile = clientProfile;
    isBetweenRequests = true;
    isInTransaction = true;
    isIdle = true;
    runUntilOverdue();
    assertThat(hasResumed).isFalse();

    for (int count = 0; count < 10; count++) {
      checks.remove().run();
    }

    assertThat(hasResumed).isEqualTo(resumesWrites);
    assertThat(session.isQuitting()).isFalse();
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
                  case "isIdle" -> isIdle;
                  case "getProfile" -> profile;
                  case "getQueuedCount" -> 1;
                  case "isInputBurstSmall" -> false;
                  case "tryResumeWrites" -> {
                    hasResumed = true;
                    yield true;
                  }
                  case "scheduleTask" -> {
                    checks.add((Runnable) arguments[1]);
                    yield createStub(TaskLoop.ScheduledTask.class);
                  }
                  default -> null;
                }));
  }
}
