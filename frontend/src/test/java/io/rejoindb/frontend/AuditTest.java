package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.AccessRole;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AuditTest extends FrontendTestBase {
  @Test
  void logsAdministrativeCommandsWithoutTheirArguments() throws IOException {
    startLeader();

    client.callAll(
        "SET b secret",
        "FLUSHALL",
        "MULTI",
        "FLUSHDB",
        "EXEC",
        "CONFIG SET requirepass secret",
        "SLOWLOG RESET",
        "SLOWLOG GET");

    assertThat(listEvents())
        .containsExactly(
            "ADMINISTRATOR_ACTION FLUSHALL by administrator",
            "ADMINISTRATOR_ACTION FLUSHDB by administrator",
            "ADMINISTRATOR_ACTION CONFIG SET by administrator",
            "ADMINISTRATOR_ACTION SLOWLOG RESET by administrator");
  }

  @Test
  void logsAFlushThatNeverGetsItsReply() throws IOException {
    startLeader();
    server.replica.stopCommitting();

    client.send("FLUSHALL");
    await().until(server.replica::hasUncommittedProposal);

    assertThat(listEvents()).containsExactly("ADMINISTRATOR_ACTION FLUSHALL by administrator");
  }

  @Test
  void logsWrongPasswordsAndDeniedCommandsWithoutTheClientsText() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    String password = server.config.getSecrets().readPassword(AccessRole.APPLICATION);

    client.callAll(
        "AUTH secret",
        "AUTH secret\nevent=FORGED x",
        "HELLO 3 AUTH administrator secret",
        "AUTH application " + password,
        "FLUSHALL");

    assertThat(listEvents())
        .containsExactly(
            "AUTHENTICATION_FAILED wrong password for default",
            "AUTHENTICATION_FAILED wrong password for an unknown user",
            "AUTHENTICATION_FAILED wrong password for administrator",
            "ADMINISTRATOR_ACTION denied FLUSHALL by application");
  }

  /** Returns the events without their addresses, which each must have. */
  private List<String> listEvents() {
    return server.auditEvents.stream()
        .map(event -> event.kind() + " " + event.detail())
        .map(line -> line.substring(0, line.indexOf(" from 127.0.0.1:")))
        .toList();
  }
}
