package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeTest {
  /** No port is bound: a node only resolves its addresses. */
  @ParameterizedTest
  @CsvSource({
    "--volume v, 127.0.0.1:7000, false",
    "--volume v --listen localhost:8000, localhost:8000, false",
    "--volume v --listen 0.0.0.0:8000, 127.0.0.1:7000, true",
    "--volume v --listen 0.0.0.0:8000 --advertise proxy:9000, proxy:9000, true"
  })
  void advertisesAReachableAddressAndRequiresAuthenticationBeyondLoopback(
      String arguments, String expectedAddress, boolean expectedRequired, @TempDir Path directory)
      throws IOException {
    ClusterLayout layout = new ClusterLayout("t", 1, 3, 0);
    Path configFile =
        ConfigCreator.createCluster(
                directory,
                layout,
                ConfigCreator.assignLoopbackAddresses(layout, 7000),
                Map.of("tls.enabled", false))
            .getFile();
    String[] commandLine =
        Stream.concat(
                Stream.of("replica", "--config", configFile.toString(), "--name", "t-0-0"),
                Stream.of(arguments.split(" ", -1)))
            .toArray(String[]::new);
    ServerOptions options = ServerOptions.parse(commandLine).orElseThrow();

    Node node = new Node(options, new Signals(), new EventLog(options.name(), _ -> {}));
    node.close();

    assertThat(node.getAddress()).hasToString(expectedAddress);
    assertThat(node.isAuthenticationRequired()).isEqualTo(expectedRequired);
  }
}
