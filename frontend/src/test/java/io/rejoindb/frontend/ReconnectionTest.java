package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.connection.RespSocket;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The requests of a stock library that continues a call on a new connection. */
class ReconnectionTest extends FrontendTestBase {
  private static final String CAUSE = "Nothing links a connection to the one that it replaces";

  private RespSocket otherClient;

  @BeforeEach
  void startLeaderAndConnect() throws IOException {
    startLeader();
    otherClient = server.connect();
  }

  @Test
  @ExpectedToFail(value = CAUSE, withExceptions = AssertionError.class)
  void writeThatIsResentAfterAnUnreadReplyIsAppliedOnce() throws IOException {
    client.send("INCR b");
    await().atMost(Duration.ofMinutes(1)).until(() -> otherClient.call("GET b").equals("1"));

    reconnectClient().call("INCR b");

    assertThat(otherClient.call("GET b")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(value = CAUSE, withExceptions = AssertionError.class)
  void transactionThatLostItsWatchDoesNotOverwriteALaterWrite() throws IOException {
    client.callAll("WATCH b", "GET b");
    otherClient.call("SET b later");

    reconnectClient().callAll("MULTI", "SET b stale", "EXEC");

    assertThat(otherClient.call("GET b")).isEqualTo("later");
  }

  @Test
  @ExpectedToFail(value = CAUSE, withExceptions = AssertionError.class)
  void resentWriteDoesNotPassARefusedOne() throws IOException {
    client.callAll("SET b " + "x".repeat((8 << 20) + 1), "SET {b}done 1");

    reconnectClient().call("SET {b}done 1");

    assertThat(otherClient.call("GET {b}done")).isEqualTo("nil");
  }

  private RespSocket reconnectClient() throws IOException {
    client.close();
    return server.connect();
  }
}
