package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.client.EngineHost;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.connection.ClientPort;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.ordering.Sequencer;
import io.rejoindb.gateway.session.GatewayBackend;
import io.rejoindb.gateway.session.GatewaySettings;
import io.rejoindb.gateway.session.LoopEngines;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.serving.GroupLinks;
import io.rejoindb.simulation.serving.LoopHost;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.simulation.serving.SimulatedChannel;
import io.rejoindb.simulation.serving.SimulatedEventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A gateway with one event loop. Its clock is exact. */
final class SimulatedGateway implements LoopHost, EngineHost {
  private static final long MAX_WAKE_UP_DELAY = 50 * MICROSECOND;
  private static final long MEMORY_BUDGET_BYTES = 64 << 20;

  private final Environment environment;
  private final ReplicaNetwork network;
  private final SeededRandom random;
  private final Random engineRandom;
  private final SimulatedEventLoop eventLoop;
  private final ConnectionContext context;
  private final ClientPort port;
  private final boolean mayFailRequests;
  private @Nullable Object currentThread;

  SimulatedGateway(
      Environment environment, ReplicaNetwork network, GatewaySettings settings, Duration timeout) {
    this.environment = environment;
    this.network = network;
    mayFailRequests = !timeout.equals(GatewayLoad.LONG_TIMEOUT);
    random = environment.random().fork();
    engineRandom = new Random(random.nextLong());
    eventLoop = new SimulatedEventLoop(this, random);
    EngineFactory factory =
        RejoinClient.builder()
            .seeds(GroupLinks.OTHER_GROUP_ADDRESS.toString())
            .clusterId(ServingHost.CLUSTER_ID.toString())
            .timeout(timeout)
            .buildEngineFactory();
    LoopEngines engines = new LoopEngines(factory, this, settings, /* usesRollbackProofs= */ true);
    MessageHub messageHub = new MessageHub(() -> new MessageHub.Network(factory, this), null);
    Duration clientTimeout = Duration.ofSeconds(10);
    context =
        new ConnectionContext(
            new ConnectionOptions(
                clientTimeout, clientTimeout, Integer.MAX_VALUE, MEMORY_BUDGET_BYTES),
            Authenticator.NONE,
            ConnectionLoops.createFixed(eventLoop, List.of(eventLoop)),
            () -> false,
            _ -> {});
    port =
        new ClientPort(
            context,
            _ -> {},
            connection ->
                new GatewayBackend(connection, engines, settings, messageHub, this::isDraining));
  }

  /** Returns two gateways whose requests never time out. */
  static List<SimulatedGateway> createReliablePair(
      Environment environment, ReplicaNetwork network) {
    List<SimulatedGateway> gateways = new ArrayList<>();
    Sequencer.Options sequencing =
        new Sequencer.Options(
            CommandOrder.SLOT, 1 << 20, 64 << 20, GatewayLoad.LONG_TIMEOUT.toNanos());
    while (gateways.size() < 2) {
      gateways.add(
          new SimulatedGateway(
              environment,
              network,
              new GatewaySettings(null, sequencing, 3),
              GatewayLoad.LONG_TIMEOUT));
    }
    return gateways;
  }

  /** Where no request may fail, the gateway knows that only the injected faults end servers. */
  @Override
  public boolean mayRequestEndServer() {
    return mayFailRequests;
  }

  SimulatedChannel acceptConnection(SimulatedChannel.RemoteEnd client, int socketBufferBytes) {
    SimulatedChannel channel = new SimulatedChannel(client, socketBufferBytes);
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
                reportFailure(cause);
              }
            });
    eventLoop.register(channel).addListener(_ -> port.addChannel(channel));
    return channel;
  }

  /** Starts what SIGTERM starts. The future completes when all connections are closed. */
  CompletableFuture<Boolean> stop(Duration timeout) {
    return port.suspendBlockingCommands(timeout).thenCompose(_ -> port.drain(timeout, () -> false));
  }

  /** Returns whether a real gateway would have closed its port. */
  boolean isDraining() {
    return port.isDraining();
  }

  void requireReleasedResources() {
    if (!environment.loop().runUntil(this::hasReleasedResources, GatewayLoad.REPLY_TIMEOUT)) {
      throw new Violation("GatewayReleasesResources", "a connection or its memory is left");
    }
  }

  private boolean hasReleasedResources() {
    return context.loops().getConnectionCount() == 0
        && context.memoryBudget().getReservedBytes() == 0;
  }

  @Override
  public boolean isRunning() {
    return true;
  }

  @Override
  public long readClock() {
    return environment.loop().getTime();
  }

  @Override
  public void scheduleTask(Runnable task) {
    scheduleTimer(random.nextLong(MAX_WAKE_UP_DELAY), task);
  }

  @Override
  public void scheduleTimer(long delay, Runnable task) {
    environment.loop().schedule(delay, task);
  }

  @Override
  public void submitFromCurrentThread(Runnable submission) {
    submission.run();
  }

  @Override
  public void runOnThread(@Nullable Object thread, Runnable task) {
    currentThread = thread;
    task.run();
    currentThread = null;
  }

  @Override
  public boolean isCurrentThread(Object thread) {
    return thread.equals(currentThread);
  }

  @Override
  public void reportFailure(Throwable failure) {
    environment.loop().throwLater(failure);
  }

  @Override
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  @Override
  public long getNanos() {
    return readClock();
  }

  @Override
  public long getWallClockMillis() {
    return readClock() / MILLISECOND;
  }

  @Override
  public Random getRandom() {
    return engineRandom;
  }

  @Override
  public UUID createUniqueId() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  @Override
  public Executor getBlockingExecutor() {
    return this::scheduleTask;
  }

  @Override
  public CompletableFuture<List<InetAddress>> resolveHost(String host) {
    try {
      return CompletableFuture.completedFuture(
          List.of(InetAddress.getByAddress(host, new byte[4])));
    } catch (UnknownHostException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  @Override
  public ChannelFuture connectChannel(InetSocketAddress address, int timeoutMillis) {
    SimulatedChannel channel =
        network.openConnection(new Address(address.getHostString(), address.getPort()));
    return eventLoop.register(channel).addListener(_ -> channel.config().setAutoRead(true));
  }
}
