package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.resp.Reply;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HandshakeTest extends FrontendTestBase {
  @Test
  void encodesEachReplyInTheProtocolOfItsCommand() throws IOException {
    startLeader();

    var replies =
        client.callAll("HSET b f v", "HGETALL b", "HELLO 3", "HGETALL b", "RESET", "HGETALL b");

    assertThat(replies.get(2))
        .startsWith("map[server, rejoindb")
        .contains("proto, 3", "mode, cluster");
    assertThat(replies).containsSubsequence("[f, v]", "map[f, v]", "RESET", "[f, v]");
    assertThat(client.call("HELLO 4")).startsWith("-NOPROTO");
  }

  @Test
  void answersStockClientHandshakesWithoutLeader() throws IOException {
    startFollower();

    assertThat(
            client.callAll("CLIENT SETINFO lib-name x", "client setname n", "READONLY", "SELECT 0"))
        .containsOnly("OK");
    assertThat(client.call("CLIENT GETNAME")).isEqualTo("n");
    assertThat(client.call("CLIENT MAINT_NOTIFICATIONS on")).startsWith("-ERR unknown subcommand");
    assertThat(client.call("INFO persistence")).isEqualTo("# Persistence\r\nloading:0\r\n");
    assertThat(client.call("CLUSTER INFO")).startsWith("cluster_state:ok");
    assertThat(client.call("CLUSTER KEYSLOT {b}x")).isEqualTo("3300");
    assertThat(client.call("CLUSTER SHARDS"))
        .contains("slots, [8192, 16383]", client.call("CLUSTER MYID"));
    assertThat(client.call("CONFIG GET append*"))
        .isEqualTo("[appendfsync, always, appendonly, yes]");
    assertThat(client.call("CONFIG SET appendonly no")).startsWith("-ERR");
    assertThat(client.call("COMMAND INFO mset nosuch"))
        .isEqualTo("[[mset, -3, [write], 1, -1, 2, [], [], [], []], nil]");
    assertThat(client.call("COMMAND GETKEYS mset k 1 l 2")).isEqualTo("[k, l]");
    client.send("COMMAND");
    assertThat(((Reply.Array) client.receiveReply()).elements())
        .hasSize(Integer.parseInt(client.call("COMMAND COUNT")));
  }

  @Test
  @ExpectedToFail(value = "CLIENT TRACKING does not exist", withExceptions = AssertionError.class)
  void answersTheDefaultHandshakeOfValkeyGo() throws IOException {
    startLeader();

    assertThat(client.callAll("HELLO 3", "CLIENT TRACKING ON OPTIN").getLast()).isEqualTo("OK");
  }

  @Test
  void executesNothingAfterQuit() throws IOException {
    startLeader();

    client.send("SET b 1", "QUIT", "SET b 2");

    assertThat(client.receive(2)).containsOnly("OK");
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
    assertThat(server.connect().call("GET b")).isEqualTo("1");
  }

  @Test
  void refusesEverythingBeforeAuthentication() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    server.replica.startServing();

    assertThat(
            client.callAll(
                "GET b", "PING", "CLUSTER SLOTS", "WATCH b", "MULTI", "HELLO 3", "RJ.WATERMARK"))
        .allMatch(reply -> reply.startsWith("-NOAUTH"));
    assertThat(client.call("AUTH wrong")).startsWith("-WRONGPASS");
    assertThat(client.call("AUTH administrator " + getPassword(AccessRole.READ_ONLY)))
        .startsWith("-WRONGPASS");
    assertThat(client.call("AUTH " + "x".repeat(20_000))).contains("exceeds the limit");
    assertThat(server.getCount(ConnectionCounter.AUTHENTICATION_FAILURES)).isEqualTo(2);
  }

  @Test
  void limitsCommandsByRole() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    server.replica.startServing();

    client.call("HELLO 2 AUTH readonly " + getPassword(AccessRole.READ_ONLY));
    assertThat(client.call("GET b")).isEqualTo("nil");
    assertThat(client.callAll("SET b 1", "RJ.ONCE b token SET b 1", "RJ.TXN b DO 3 SET b 1"))
        .allMatch(reply -> reply.startsWith("-NOPERM"));

    assertThat(
            client.callAll(
                "AUTH " + getPassword(AccessRole.APPLICATION), "SET b " + "x".repeat(100_000)))
        .containsOnly("OK");
    assertThat(client.callAll("FLUSHALL", "RJ.ONCE b token FLUSHALL", "RJ.TXN b DO 1 FLUSHALL"))
        .allMatch(reply -> reply.startsWith("-"));

    assertThat(
            client.callAll("AUTH " + getPassword(AccessRole.ADMINISTRATOR), "DBSIZE", "FLUSHALL"))
        .containsExactly("OK", "1", "OK");
    assertThat(client.callAll("RESET", "GET b").getLast()).startsWith("-NOAUTH");
  }

  @Test
  void readOnlyUserRunsATransactionOfReads() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    server.replica.startServing();
    client.call("AUTH readonly " + getPassword(AccessRole.READ_ONLY));

    assertThat(client.call("RJ.TXN b DO 2 GET b")).isEqualTo("[1, [nil]]");
    assertThat(client.call("RJ.TXN b IF b EXISTS DO 2 GET b")).isEqualTo("[0, 0]");
    assertThat(client.callAll("MULTI", "RJ.TXN b DO 2 GET b", "EXEC")).endsWith("[[1, [nil]]]");
  }

  @Test
  void readOnlyUserRunsNoWriteInATransaction() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    server.replica.startServing();
    String applicationLogin = "AUTH application " + getPassword(AccessRole.APPLICATION);
    client.callAll(applicationLogin, "RJ.TXN b DO 2 INCR b");
    client.call("AUTH readonly " + getPassword(AccessRole.READ_ONLY));

    for (String write :
        List.of(
            "RJ.TXN b DO 2 INCR b",
            "rj.txn b IF b EXISTS DO 2 GET b DO 2 getdel b",
            "RJ.TXN b IF b MISSING DO 2 DEL b",
            "RJ.TXN b DO 4 GETEX b PX 1")) {
      assertThat(client.call(write)).startsWith("-NOPERM");
      assertThat(client.callAll("MULTI", write, "EXEC").getLast()).startsWith("[-NOPERM");
    }
    assertThat(client.call("RJ.ONCE b token RJ.TXN b DO 2 GET b")).startsWith("-NOPERM");
    assertThat(
            client.callAll(
                "RJ.TXN b DO 6 RJ.TXN b DO 2 DEL b",
                "RJ.TXN b DO 5 RJ.ONCE b token DEL b",
                "RJ.TXN b DO 1 FLUSHALL"))
        .allMatch(reply -> reply.startsWith("-ERR"));

    assertThat(client.callAll(applicationLogin, "RJ.TXN b DO 2 INCR b")).endsWith("[1, [2]]");
  }

  @Test
  void queuedCommandHasTheRoleOfItsTransaction() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    client.call("AUTH readonly " + getPassword(AccessRole.READ_ONLY));

    // Without a leader the transaction is held, so RESET runs before it.
    client.send("MULTI", "GET b", "SLOWLOG GET", "EXEC", "RESET");
    await().until(() -> server.getCount(ConnectionCounter.HOLDS) > 0);
    server.replica.startServing();

    assertThat(client.receive(5).get(3)).startsWith("[nil, -NOPERM");
  }

  @Test
  void closesConnectionThatDoesNotAuthenticateInTime() throws IOException {
    Duration minute = Duration.ofMinutes(1);
    startServer(
        new FrontendOptions(
            minute, new ConnectionOptions(Duration.ofMillis(50), minute, 10, 1 << 20), 1),
        true);

    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void closesConnectionThatKeepsSendingWithoutAuthenticating() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);

    client.sendRaw("PING\r\n".repeat(101));

    assertThat(client.receive(100)).allMatch(reply -> reply.startsWith("-NOAUTH"));
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @Test
  void refusesDataCommandsForAnotherClusterOrGroup() throws IOException {
    startLeader();
    String clusterId = server.config.getClusterId().toString();

    assertThat(client.callAll("RJ.SESSION " + UUID.randomUUID(), "SET b 1"))
        .allMatch(reply -> reply.startsWith("-WRONGCLUSTER"));
    assertThat(client.callAll("RJ.SESSION " + clusterId + " 1", "SET b 1"))
        .allMatch(reply -> reply.startsWith("-WRONGGROUP"));
    assertThat(client.callAll("RJ.SESSION " + clusterId + " 0", "GET b"))
        .containsExactly("OK", "nil");
  }

  @ParameterizedTest
  @CsvSource({"APPLICATION, -ROLLEDBACK", "READ_ONLY, nil"})
  void rollbackThatAGatewayProvesIsRefusedToOthersUntilItIsAccepted(
      AccessRole role, String expected) throws IOException {
    startLeader();
    String session = "RJ.SESSION " + server.config.getClusterId() + " 0";
    String capability = "CLIENT CAPA rollback-proofs";
    client.call("AUTH " + role.getUserName() + " " + getPassword(role));
    String lostSession = session + " " + FakeReplica.HISTORY.id() + " 0 99";
    assertThat(client.callAll(lostSession, capability, "GET b").getLast())
        .startsWith("-ROLLEDBACK");

    var otherGateway = server.connect();
    assertThat(otherGateway.callAll(session, capability, "GET b").getLast()).startsWith(expected);
    assertThat(server.connect().callAll(session, "GET b").getLast()).isEqualTo("nil");

    assertThat(client.call("RJ.ACCEPTLOSS")).startsWith("-NOPERM");
    client.call("AUTH administrator " + getPassword(AccessRole.ADMINISTRATOR));
    assertThat(client.call("RJ.ACCEPTLOSS")).isEqualTo("OK");
    assertThat(otherGateway.call("GET b")).isEqualTo("nil");
    assertThat(client.call("GET b")).startsWith("-ROLLEDBACK");
    assertThat(client.callAll(session, "GET b").getLast()).isEqualTo("nil");
  }

  @Test
  @ExpectedToFail(
      value = "A stored proof is refused only to connections with the capability rollback-proofs",
      withExceptions = AssertionError.class)
  void rollbackThatAGatewayProvesIsRefusedToDirectClients() throws IOException {
    startLeader();
    String lostSession =
        "RJ.SESSION %s 0 %s 0 99".formatted(server.config.getClusterId(), FakeReplica.HISTORY.id());
    String proof = client.callAll(lostSession, "CLIENT CAPA rollback-proofs", "GET b").getLast();
    if (!proof.startsWith("-ROLLEDBACK")) {
      throw new IllegalStateException("the gateway's read got " + proof + ", not ROLLEDBACK");
    }

    assertThat(server.connect().call("GET b")).startsWith("-ROLLEDBACK");
  }

  @Test
  void marksOnlyTheErrorsThatATokenHasStored() throws IOException {
    startLeader();
    client.callAll("SET b text", "CLIENT CAPA token-results");
    String write = "RJ.ONCE b token INCR b";

    assertThat(client.callAll(write, write))
        .allMatch(reply -> reply.startsWith("-TOKENRESULT ERR"));
    assertThat(client.callAll("INCR b", "RJ.ONCE b other UNKNOWN b"))
        .allMatch(reply -> reply.startsWith("-ERR"));
    assertThat(server.connect().call(write)).startsWith("-ERR");
  }

  @Test
  void refusesOnlyTheClientWhoseWatermarkIsAhead() throws IOException {
    startLeader();
    String clusterId = server.config.getClusterId().toString();
    String session = "RJ.SESSION " + clusterId + " 0 ";
    assertThat(client.call("RJ.WATERMARK")).isEqualTo("[" + clusterId + ", 0, nil, 0, 0]");
    client.call("SET b 1");
    String watermark = client.call("RJ.WATERMARK");
    assertThat(watermark).matches(".*, " + FakeReplica.HISTORY.id() + "\\.-?\\d+\\.1, 0, 1]");
    String markedHistory = watermark.split(", ", -1)[2];
    String lostHistory = FakeReplica.HISTORY.id() + ".0.1";

    assertThat(client.callAll(session + markedHistory + " 0 1", "GET b"))
        .containsExactly("OK", "1");
    assertThat(client.callAll(session + lostHistory + " 0 1", "GET b").getLast())
        .startsWith("-ROLLEDBACK");
    assertThat(client.call("RJ.WATERMARK")).contains(lostHistory);

    assertThat(client.callAll(session + FakeReplica.HISTORY.id() + " 0 2", "SET b 2").getLast())
        .startsWith("-ROLLEDBACK");
    assertThat(client.callAll(session + UUID.randomUUID() + " 1 1", "GET b").getLast())
        .startsWith("-ROLLEDBACK");
    assertThat(server.connect().callAll(session + FakeReplica.HISTORY.id() + " 0 1", "GET b"))
        .containsExactly("OK", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsAReachedWatermarkWithoutAConfirmation(boolean isFromEarlierSession)
      throws IOException {
    startLeader();
    client.call("SET b 1");
    client.call("SET c 1"); // The first entry is applied before this one commits.
    if (isFromEarlierSession) {
      server.replica.startServing();
    }
    String session =
        "RJ.SESSION %s 0 %s 0 1".formatted(server.config.getClusterId(), FakeReplica.HISTORY.id());

    assertThat(server.connect().callAll(session, "SET b 2")).containsExactly("OK", "OK");
    assertThat(server.replica.getConfirmationCount()).isZero();
  }

  @Test
  void pushesEachNewPositionBeforeTheReplyThatDependsOnIt() throws IOException {
    startLeader();
    client.call("SET b 0");
    client.call("CLIENT CAPA watermark-push");
    String history = FakeReplica.HISTORY.id() + "\\.-?\\d+";

    assertThat(client.call("SET b 1")).matches("\\[watermark, 0, " + history + "\\.2, 0, 2, .*]");
    assertThat(client.receiveReply()).isEqualTo(Reply.OK);
    assertThat(client.call("GET b")).isEqualTo("1");
    server.connect().call("SET b 2");
    assertThat(client.call("GET b")).matches("\\[watermark, 0, " + history + "\\.3, 0, 3]");
    assertThat(client.receiveReply()).isEqualTo(Reply.bulk("2"));
  }

  @Test
  void pushesAnUnchangedPositionAgainInANewSession() throws IOException {
    startLeader();
    client.call("SET b 1");
    client.call("CLIENT CAPA watermark-push");
    String push = client.call("GET b");
    assertThat(client.receive()).isEqualTo("1");

    assertThat(client.call("RJ.SESSION " + server.config.getClusterId())).isEqualTo("OK");

    assertThat(client.call("GET b")).startsWith("[watermark").isEqualTo(push);
  }

  @ParameterizedTest
  @CsvSource({
    "READ_ONLY, RJ.BATCH_RO b DO 2 GET b, true",
    "READ_ONLY, RJ.EXEC_RO b DO 2 GET b, true",
    "READ_ONLY, RJ.OWNED b DBSIZE, true",
    "READ_ONLY, RJ.BATCH b DO 2 INCR b, false",
    "READ_ONLY, RJ.EXEC b DO 2 INCR b, false",
    "APPLICATION, RJ.BATCH b DO 2 INCR b, true",
    "APPLICATION, RJ.FLUSH b 0-8191 token, false",
    "ADMINISTRATOR, RJ.FLUSH b 0-8191 token, true"
  })
  void routerCommandsNeedTheRoleOfWhatTheyRun(AccessRole role, String command, boolean isPermitted)
      throws IOException {
    startLeader();
    assertThat(client.call("AUTH " + role.getUserName() + " " + getPassword(role))).isEqualTo("OK");

    assertThat(client.call(command).startsWith("-NOPERM")).isEqualTo(!isPermitted);
  }

  private String getPassword(AccessRole role) {
    return server.config.getSecrets().readPassword(role);
  }
}
