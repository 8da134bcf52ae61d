package io.rejoindb.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class DefaultSecurityTest {
  private InProcessCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), Map.of());
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  /** No port is bound: a node only resolves its addresses. */
  @Test
  void refusesPlainTextBeyondLoopback() {
    ServerOptions options =
        cluster.createOptions("t-0-0", cluster.getVolume("t-0-0"), new Address("0.0.0.0", 8000));

    assertThatThrownBy(
            () -> new Node(options, new Signals(), new EventLog(options.name(), _ -> {})).close())
        .isInstanceOf(ConfigException.class)
        .hasMessageContainingAll("enabled = true", "enabled = false");
  }

  @Test
  @ExpectedToFail(
      value = "On loopback, a connection without a password has the administrator's role",
      withExceptions = AssertionError.class)
  void refusesFlushAllWithoutAPassword() throws IOException {
    cluster.initialize();
    Address address = cluster.getAddress("t-0-0");

    try (Socket socket = new Socket(address.host(), address.port())) {
      socket.getOutputStream().write("FLUSHALL\r\n".getBytes(UTF_8));
      String reply =
          new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
      assertThat(reply).containsAnyOf("NOAUTH", "NOPERM");
    }
  }
}
