package io.rejoindb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class ProcessProxyTest {
  @Test
  void proxyReopensItsPortsWhileAnotherThreadStartsProcesses() throws Exception {
    try (PortRange ports = PortRange.reserve(2 * Ports.PORTS_PER_PROCESS);
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Address address = new Address("127.0.0.1", ports.getBasePort());
      Address backendAddress = new Address("127.0.0.1", address.port() + Ports.PORTS_PER_PROCESS);
      Future<?> starts =
          executor.submit(() -> {
            for (int index = 0; index < 200; index++) {
              new ProcessBuilder("true").start().waitFor();
            }
            return null;
          });

      do {
        assertThatCode(() -> new ProcessProxy(address, backendAddress, new Links()).close())
            .doesNotThrowAnyException();
      } while (!starts.isDone());
      starts.get();
    }
  }
}
