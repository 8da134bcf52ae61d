package io.rejoindb.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.dns.HostResolver;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class HttpTransportTest {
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
