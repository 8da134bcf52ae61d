package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.HostNames;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.client.Commands;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * Every library, with the settings of {@code docs/clients.md} and host names as seeds, writes again
 * after each fault, also with shorter timeouts. It prints the recovery times; {@code
 * -Drejoindb.recoveryRounds} repeats them.
 */
class ClientRecoveryTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);
  private static final int ROUND_COUNT = Integer.getInteger("rejoindb.recoveryRounds", 1);
  private static final Duration REQUEST_INTERVAL = Duration.ofMillis(50);

  /** Each fault has a new counter that starts this much higher, which identifies its replies. */
  private static final long COUNTER_STEP = 1_000_000;

  @RegisterExtension final Clusters clusters = new Clusters();

  private final Map<String, CounterTraffic> clients = new LinkedHashMap<>();
  private LocalCluster cluster;
  private HostNames hostNames;
  private long initialValue;

  private interface Fault {
    /** Returns the members that can answer afterwards. */
    List<MemberName> inject() throws Exception;
  }

  @Test
  void everyLibraryRecoversFromAPauseAKillAndNewAddresses() throws Exception {
    cluster = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    hostNames = new HostNames(clusters.createDirectory());
    verifyRecovery("start", this::startClients);

    for (int round = 0; round < ROUND_COUNT; round++) {
      ServerProcess paused = waitForLeader();
      verifyRecovery(
          "paused leader",
          () -> {
            paused.pause();
            return listOtherMembers(paused);
          });
      paused.resume();

      ServerProcess killed = waitForLeader();
      verifyRecovery(
          "killed leader",
          () -> {
            killed.kill();
            return listOtherMembers(killed);
          });
      cluster.start(killed.getName());
      cluster.waitUntilHealthy();

      String ipAddress = "127.0.0." + (round + 2);
      verifyRecovery("new addresses", () -> restartAt(ipAddress));
    }
  }

  private List<MemberName> startClients() throws IOException {
    hostNames.setAddress("127.0.0.1");
    List<Address> seeds =
        cluster.getLocalNames().stream().map(name -> replaceHost(name, name + ".test")).toList();
    for (ClientLibrary library : ClientLibrary.values()) {
      startClient(library.name(), library.createCommand(seeds));
      if (library.hasShortTimeouts()) {
        startClient(library + "_SHORT_TIMEOUTS", library.createShortTimeoutCommand(seeds));
      }
    }
    return cluster.getLocalNames();
  }

  private void startClient(String name, List<String> command) throws IOException {
    clients.put(name, clusters.closeLater(new CounterTraffic(hostNames.wrapCommand(command))));
  }

  private List<MemberName> restartAt(String ipAddress) throws Exception {
    cluster.killAll();
    List<MemberName> names = cluster.getLocalNames();
    names.forEach(name -> cluster.getAddresses().assignAddress(name, replaceHost(name, ipAddress)));
    cluster.getAddresses().publishAddresses(names);
    hostNames.setAddress(ipAddress);
    cluster.startAll();
    return names;
  }

  private Address replaceHost(MemberName name, String host) {
    return new Address(host, cluster.getAddresses().getAddress(name).port());
  }

  private ServerProcess waitForLeader() {
    cluster.waitUntilHealthy();
    return cluster.getProcess(cluster.waitForLeader(LAYOUT.getGroups().getFirst()));
  }

  private List<MemberName> listOtherMembers(ServerProcess process) {
    return cluster.getLocalNames().stream()
        .filter(name -> !name.equals(process.getName()))
        .toList();
  }

  private void verifyRecovery(String description, Fault fault) throws Exception {
    initialValue += COUNTER_STEP;
    String key = "counter:" + initialValue;
    try (var client = clusters.connect(cluster)) {
      client.execute(Commands.set(key, Long.toString(initialValue)));
    }

    long startNanos = System.nanoTime();
    List<MemberName> members = fault.inject();
    Map<String, Long> recoveryMillis = new LinkedHashMap<>();
    Map<String, String> lastLines = new LinkedHashMap<>();
    Duration elapsed;
    do {
      clients.values().forEach(client -> client.sendIncrement(key));
      Thread.sleep(REQUEST_INTERVAL);
      boolean isServing =
          recoveryMillis.containsKey("group") || members.stream().anyMatch(this::acceptsWrite);
      elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
      if (isServing) {
        recoveryMillis.putIfAbsent("group", elapsed.toMillis());
      }
      lastLines.clear();
      for (var entry : clients.entrySet()) {
        if (entry.getValue().getMaxReply() > initialValue) {
          recoveryMillis.putIfAbsent(entry.getKey(), elapsed.toMillis());
        } else {
          lastLines.put(entry.getKey(), entry.getValue().getLastLine());
        }
      }
    } while (!lastLines.isEmpty() && elapsed.compareTo(LocalCluster.TIMEOUT) < 0);

    System.out.println("Recovery in ms, " + description + ": " + recoveryMillis);
    assertThat(lastLines).as("last output of clients without a write: " + description).isEmpty();
  }

  private boolean acceptsWrite(MemberName name) {
    try (RespConnection connection = new RespConnection(cluster.getAddresses().getAddress(name))) {
      return connection.call("SET", "probe", "1").equals(Reply.OK);
    } catch (IOException notListening) {
      return false;
    }
  }
}
