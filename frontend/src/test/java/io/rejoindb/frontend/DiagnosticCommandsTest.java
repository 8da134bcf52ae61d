package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.records.row.RecordLimits;
import java.io.IOException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DiagnosticCommandsTest extends FrontendTestBase {
  @Test
  void logsSlowRequestsWithAbbreviatedArguments() throws IOException {
    startLeader();
    client.callAll("CLIENT SETNAME checkout", "CONFIG SET slowlog-log-slower-than 0");
    assertThat(client.call("CONFIG GET slowlog-log*")).isEqualTo("[slowlog-log-slower-than, 0]");
    client.call("SET {b}1 " + "v".repeat(200));
    client.call("MGET" + " {b}1".repeat(40));
    client.callAll("MULTI", "GET {b}1", "DEL {b}1", "EXEC", "AUTH secret");

    assertThat(client.call("SLOWLOG GET -1"))
        .containsSubsequence(
            "[[2, ",
            "[EXEC, GET, {b}1, DEL, {b}1], 127.0.0.1:",
            "checkout",
            "... (10 more arguments)]",
            "v... (72 more bytes)]")
        .doesNotContain("secret");
    assertThat(client.call("SLOWLOG GET 1")).contains("EXEC").doesNotContain("MGET");
    assertThat(
            client.callAll(
                "SLOWLOG LEN",
                "SLOWLOG RESET",
                "CONFIG SET slowlog-log-slower-than -1",
                "GET {b}1"))
        .containsExactly("3", "OK", "OK", "nil");
    assertThat(client.call("SLOWLOG LEN")).isEqualTo("0");
  }

  @Test
  void countsCommandsAndKeys() throws IOException {
    startLeader();
    client.callAll("SET {b}1 v", "SET {b}2 v", "INCR {b}1");
    client.call("GET {b}1");

    assertThat(client.call("INFO commandstats"))
        .containsPattern("cmdstat_set:calls=2,.*failed_calls=0")
        .containsPattern("cmdstat_incr:calls=1,.*failed_calls=1");
    assertThat(client.call("INFO"))
        .contains("# Keyspace\r\ndb0:keys=2,expires=-1\r\n")
        .doesNotContain("cmdstat");
    assertThat(client.callAll("MULTI", "INFO", "EXEC").getLast()).contains("# Server");
  }

  @Test
  void countsARedirectedCommandAsRejected() throws IOException {
    startLeader();
    assertThat(client.call("GET {a}1")).startsWith("-MOVED");

    assertThat(client.call("INFO commandstats"))
        .contains("cmdstat_get:calls=0,usec=0,usec_per_call=0.00,rejected_calls=1,failed_calls=0");
  }

  @Test
  void retainsNoKeyAboveTheSizeLimit() throws IOException {
    startLeader();
    String command = "GET {b}" + "k".repeat(RecordLimits.MAX_KEY_BYTES);
    assertThat(client.callAll(command, command, command))
        .allMatch(reply -> reply.startsWith("-ERR"));

    assertThat(client.call("RJ.HOTKEYS")).isEqualTo("[]");
  }

  @Test
  void listsConnections() throws IOException {
    startLeader();
    RespSocket other = server.connect();
    String id = other.callAll("CLIENT ID", "CLIENT SETNAME other", "GET {b}1").getFirst();

    assertThat(client.call("CLIENT LIST")).hasLineCount(2);
    assertThat(client.call("CLIENT LIST ID 999 " + id))
        .hasLineCount(1)
        .contains("addr=127.0.0.1:", "name=other", "cmd=get", "tot-cmds=3");
    assertThat(client.call("CLIENT LIST TYPE pubsub")).isEmpty();
  }

  @Test
  void estimatesTheTrafficOfTheHottestKeyAndSlot() throws IOException {
    startLeader();
    for (int batchIndex = 0; batchIndex < 20; batchIndex++) {
      client.callAll(
          IntStream.range(batchIndex * 500, batchIndex * 500 + 500)
              .mapToObj(index -> index % 4 == 0 ? "GET {b}hot" : "GET {c}" + index)
              .toArray(String[]::new));
    }

    assertThat(client.call("RJ.HOTKEYS 1")).startsWith("[[{b}hot, ");
    assertThat(client.call("CLUSTER SLOT-STATS ORDERBY requests LIMIT 2"))
        .containsSubsequence("[[7365, [requests, ", "[3300, [requests, ");
    assertThat(
            server
                .frontend
                .getContext()
                .diagnostics()
                .getSlotStatistics()
                .getTraffic(7365)
                .requestCount())
        .isBetween(5_000L, 9_500L);
    assertThat(client.call("CLUSTER SLOT-STATS SLOTSRANGE 8191 9000"))
        .isEqualTo(
            "[[8191, [requests, 0, writes, 0, network-bytes-in, 0, key-count, 0, size-bytes, 0]]]");
  }

  @Test
  void refusesInvalidArguments() throws IOException {
    startFollower();
    assertThat(
            client.callAll(
                "SLOWLOG GET -2",
                "SLOWLOG GET x",
                "CLIENT LIST ID x",
                "CLIENT LIST TYPE a\r\nb",
                "CLIENT LIST x",
                "RJ.HOTKEYS 0",
                "CONFIG SET slowlog-log-slower-than x",
                "CLUSTER SLOT-STATS SLOTSRANGE 0 16384",
                "CLUSTER SLOT-STATS ORDERBY cpu-usec",
                "CLUSTER SLOT-STATS ORDERBY writes LIMIT 0"))
        .allMatch(reply -> reply.startsWith("-ERR "));
  }

  @Test
  void showsOtherConnectionsOnlyToTheAdministrator() throws IOException {
    startServer(FrontendFixture.LONG_TIMEOUTS, true);
    assertThat(client.call("RJ.HOTKEYS")).startsWith("-NOAUTH");
    client.call(
        "AUTH application " + server.config.getSecrets().readPassword(AccessRole.APPLICATION));

    assertThat(
            client.callAll(
                "SLOWLOG GET",
                "SLOWLOG RESET",
                "CLIENT LIST",
                "CONFIG SET slowlog-log-slower-than 0"))
        .allMatch(reply -> reply.startsWith("-NOPERM"));
    assertThat(client.callAll("MULTI", "SLOWLOG GET", "EXEC").getLast()).startsWith("[-NOPERM");
    assertThat(client.callAll("SLOWLOG LEN", "RJ.HOTKEYS")).containsExactly("0", "[]");
  }
}
