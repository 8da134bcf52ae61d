package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.HttpTransport;
import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListenersTest {
  @Test
  void servesHttpWithoutTheEventLoopOfTheCore(@TempDir Path directory) throws Exception {
    ServerOptions options =
        new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 1), Map.of())
            .createOptions("t-witness-0", directory.resolve("volume"), null);
    Node node = new Node(options, new Signals(), new EventLog(options.name(), _ -> {}));
    Listeners listeners = new Listeners(node, new WitnessMember(node));
    Semaphore coreBlocker = new Semaphore(0);
    var request =
        new HttpTransport.Request(Endpoints.STARTED_PROBE, null, null, Duration.ofSeconds(30));
    try {
      listeners.bindHttpPort();
      node.getEventLoop().execute(coreBlocker::acquireUninterruptibly);

      HttpTransport.Response response =
          new HttpTransport(node.getConfig()).send(node.getName(), node.getAddress(), request);

      assertThat(response.isOk()).isTrue();
    } finally {
      coreBlocker.release();
      listeners.close();
      node.close();
    }
  }
}
