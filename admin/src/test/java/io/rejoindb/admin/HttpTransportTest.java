package io.rejoindb.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import com.sun.net.httpserver.HttpServer;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.dns.HostResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpTransportTest {
  @ParameterizedTest(name = "another member listens at the first: {0}")
  @ValueSource(booleans = {false, true})
  void triesEveryIpAddressOfAName(boolean isRecycled, @TempDir Path directory) throws IOException {
    InetAddress listeningIp = InetAddress.ofLiteral("127.0.0.1");
    List<InetAddress> ips = List.of(InetAddress.ofLiteral("127.0.0.2"), listeningIp);
    HttpServer server = HttpServer.create(new InetSocketAddress(listeningIp, 0), 0);
    server.createContext(
        "/",
        exchange -> {
          byte[] body = exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(200, body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    HttpServer otherMember = HttpServer.create();
    if (isRecycled) {
      otherMember.bind(new InetSocketAddress(ips.getFirst(), server.getAddress().getPort()), 0);
      otherMember.createContext(
          "/",
          exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(421, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
          });
      otherMember.start();
    }
    try (var resolver = new HostResolver((_, _) -> ips, Duration.ZERO)) {
      var transport = new HttpTransport(FakeCluster.createHealthy(directory, 1).config, resolver);
      int httpOffset = Ports.getHttpPort(new Address("db.test", 7000)) - 7000;
      Address address = new Address("db.test", server.getAddress().getPort() - httpOffset);
      var request = new HttpTransport.Request("/", null, "{}", Duration.ofSeconds(30));

      assertThat(transport.send(new MemberName("orders-0-0"), address, request))
          .isEqualTo(new HttpTransport.Response(200, "{}"));
    } finally {
      server.stop(0);
      otherMember.stop(0);
    }
  }

  @Test
  @Timeout(30)
  void timeoutCoversTheDnsLookup(@TempDir Path directory) throws IOException {
    CompletableFuture<List<InetAddress>> answer = new CompletableFuture<>();
    var request = new HttpTransport.Request("/", null, null, Duration.ofMillis(50));
    try (var resolver = new HostResolver((_, _) -> answer.join(), Duration.ZERO)) {
      var transport = new HttpTransport(FakeCluster.createHealthy(directory, 1).config, resolver);

      IOException failure =
          catchIOException(() ->
              transport.send(new MemberName("orders-0-0"), new Address("db.test", 7000), request));

      assertThat(HttpTransport.describeFailure(failure)).isEqualTo("the DNS lookup timed out");
      assertThat(HttpGateway.classifyFailure(failure)).isEqualTo(StatusFailure.Kind.UNRESOLVED);
    } finally {
      answer.complete(List.of());
    }
  }
}
