package io.rejoindb.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HttpGatewayPasswordTest {
  @Test
  void sendsAReplacedStatusPasswordFromTheNextRoundOn(@TempDir Path directory) throws IOException {
    ClusterConfig config =
        ConfigCreator.createCluster(directory, new ClusterLayout("orders", 1, 3, 0), 7000);
    HttpGateway gateway = new HttpGateway(config, null, Duration.ofMinutes(1));
    List<String> authorizations = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          authorizations.add(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(403, -1);
          exchange.close();
        });
    server.start();
    String newPassword = "n".repeat(32);
    try {
      Files.writeString(config.getSecrets().getPasswordFile(AccessRole.READ_ONLY), newPassword);
      gateway.readAddresses();
      // The HTTP port is the base port plus 2.
      gateway.observe(
          new MemberName("orders-0-0"),
          new Address("127.0.0.1", server.getAddress().getPort() - 2));
    } finally {
      server.stop(0);
    }

    assertThat(authorizations).containsExactly("Bearer " + newPassword);
  }
}
