package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.topology.Topology;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.TransportSecurity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import javax.net.SocketFactory;

/**
 * The frontend of {@code orders-0-0} on a loopback port. Of the two groups, its own has the keys
 * with the tags {@code {b}} and {@code {c}}, and the other those with {@code {a}}.
 */
final class FrontendFixture implements AutoCloseable {
  static final FrontendOptions LONG_TIMEOUTS =
      new FrontendOptions(
          Duration.ofMinutes(1),
          new ConnectionOptions(Duration.ofMinutes(1), Duration.ofMinutes(1), 10_000, 64 << 20),
          2);

  final ClusterConfig config;
  final FakeReplica replica;
  final Queue<AuditEvent> auditEvents = new ConcurrentLinkedQueue<>();
  final Frontend frontend;

  private final EventLoop coreLoop = Channels.createEventLoop("core");
  private final Map<MemberName, Address> addresses;
  final Topology topology;
  private final InetSocketAddress socketAddress;
  private final List<RespSocket> sockets = new ArrayList<>();

  FrontendFixture(
      Path directory,
      FrontendOptions options,
      boolean isAuthenticationRequired,
      TransportSecurity security)
      throws IOException {
    ClusterLayout layout = new ClusterLayout("orders", 2, 3, 0);
    config = ConfigCreator.createCluster(directory.resolve("config"), layout, 7000);
    addresses = ConfigCreator.assignLoopbackAddresses(layout, 7000);
    MemberName name = new MemberName("orders-0-0");
    topology =
        new Topology(layout, name, addresses.get(name), other -> Optional.of(addresses.get(other)));
    replica = new FakeReplica(directory.resolve("volume"), coreLoop);
    frontend =
        new Frontend(
            options,
            config.getClusterId(),
            new Authenticator(config.getSecrets()::readPasswordHashes, isAuthenticationRequired),
            topology,
            replica,
            replica.records.getRequestService(),
            new ConnectionLoops(coreLoop, options.workerLoopCount()),
            security::secureInbound,
            auditEvents::add,
            MessageHub.createUnused(),
            Frontend.NO_ENGINES);
    var binding = frontend.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    socketAddress = (InetSocketAddress) binding.syncUninterruptibly().channel().localAddress();
  }

  RespSocket connect() throws IOException {
    return connect(SocketFactory.getDefault());
  }

  RespSocket connect(SocketFactory factory) throws IOException {
    return connect(factory.createSocket());
  }

  RespSocket connect(Socket socket) throws IOException {
    sockets.add(new RespSocket(socket, socketAddress));
    return sockets.getLast();
  }

  /** Announces {@code name} as the group's serving leader. */
  void setLeader(String name) {
    MemberName leader = new MemberName(name);
    LeaderHint hint = new LeaderHint(leader, addresses.get(leader), new Term(2));
    coreLoop.submit(() -> topology.setOwnLeader(hint)).syncUninterruptibly();
  }

  void clearLeader() {
    coreLoop.submit(() -> topology.setOwnLeader(null)).syncUninterruptibly();
  }

  /** Keeps the core's loop busy until {@code release} completes. */
  void blockCoreLoop(CompletableFuture<?> release) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    coreLoop.execute(() -> {
      started.complete(true);
      release.join();
    });
    started.join();
  }

  /**
   * Waits for {@code secondCount} consecutive timers of 1 s on the core's loop, and for the tasks
   * that earlier timers have submitted. A pause of the JVM delays them like the server's timers.
   */
  void waitOnCoreLoop(int secondCount) {
    for (int index = 0; index < secondCount; index++) {
      coreLoop.schedule(() -> {}, 1, TimeUnit.SECONDS).syncUninterruptibly();
      coreLoop.submit(() -> {}).syncUninterruptibly();
    }
  }

  long getCount(ConnectionCounter counter) {
    return frontend.getMetrics().getCount(counter);
  }

  @Override
  public void close() throws IOException {
    for (RespSocket socket : sockets) {
      socket.close();
    }
    assertThat(frontend.drain(Duration.ZERO)).succeedsWithin(Duration.ofSeconds(30));
    replica.close();
    coreLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
