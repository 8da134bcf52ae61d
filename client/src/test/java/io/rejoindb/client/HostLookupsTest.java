package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class HostLookupsTest {
  private static final long LOOKUP_INTERVAL_MILLIS = 250;

  @Test
  void hangingLookupTakesOneThreadAndYieldsTheLastAddress() throws InterruptedException {
    Queue<Runnable> tasks = new ArrayDeque<>();
    HostLookups lookups = new HostLookups(tasks::add, name -> InetAddress.getLoopbackAddress());
    lookups.resolveHost("orders.test");
    tasks.remove().run();

    for (int i = 0; i < 3; i++) {
      Thread.sleep(LOOKUP_INTERVAL_MILLIS);
      assertThat(lookups.resolveHost("orders.test").join().isLoopbackAddress()).isTrue();
    }

    assertThat(tasks).hasSize(1);
  }

  @Test
  void failedLookupYieldsTheLastAddress() throws InterruptedException {
    Queue<InetAddress> answers = new ArrayDeque<>(List.of(InetAddress.getLoopbackAddress()));
    HostLookups lookups =
        new HostLookups(
            Runnable::run,
            name -> Optional.ofNullable(answers.poll()).orElseThrow(UnknownHostException::new));
    lookups.resolveHost("orders.test");
    Thread.sleep(LOOKUP_INTERVAL_MILLIS);

    assertThat(lookups.resolveHost("orders.test").join().isLoopbackAddress()).isTrue();
    assertThat(lookups.resolveHost("other.test")).isCompletedExceptionally();
  }

  @Test
  void followsAnAddressChangeThatTheJvmCacheHides() throws IOException, InterruptedException {
    Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
    HostLookups lookups = new HostLookups(Runnable::run, InetAddress::getByName);
    Files.writeString(hostsFile, "127.0.0.2 orders.test\n");
    assertThat(lookups.resolveHost("orders.test").join().getHostAddress()).isEqualTo("127.0.0.2");

    Files.writeString(hostsFile, "127.0.0.3 orders.test Orders.test\n");
    Thread.sleep(LOOKUP_INTERVAL_MILLIS);

    assertThat(lookups.resolveHost("orders.test").join().getHostAddress()).isEqualTo("127.0.0.3");
    assertThat(InetAddress.getAllByName("orders.test")[0].getHostAddress()).isEqualTo("127.0.0.2");
  }
}
