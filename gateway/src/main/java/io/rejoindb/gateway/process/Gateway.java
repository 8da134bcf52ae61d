package io.rejoindb.gateway.process;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.NetUtil;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.config.Ports;
import io.rejoindb.connection.ClientPort;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.connection.session.Authenticator;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.gateway.session.GatewayBackend;
import io.rejoindb.gateway.session.GatewaySettings;
import io.rejoindb.gateway.session.LoopEngines;
import io.rejoindb.http.HttpChannelInitializer;
import io.rejoindb.platform.disk.DescriptorBudget;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.pubsub.ReplicaEngines;
import io.rejoindb.transport.Channels;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Assembles a gateway. Each event loop has its own client connections and its own connections to
 * the replicas, so a request never changes its thread.
 */
final class Gateway {
  /** Covers the wait for a boundary between requests. */
  private static final Duration DRAIN_MARGIN = Duration.ofSeconds(2);

  private final ClusterConfig config;
  private final GatewayOptions options;
  private final GatewaySettings settings;
  private final AddressBook addresses;
  private final InetAddress host;
  private final GatewaySecurity security;
  private final ConnectionContext context;
  private final ClientPort port;
  private final MessageHub messageHub;
  private final Map<EventLoop, LoopEngines> enginesByLoop = new LinkedHashMap<>();

  private volatile PasswordHashes passwordHashes;
  private volatile boolean isStopping;

  Gateway(ClusterConfig config, GatewayOptions options, Consumer<AuditEvent> auditOutput) {
    this.config = config;
    this.options = options;
    settings =
        GatewaySettings.create(
            options.namespace(),
            options.order(),
            options.timeout(),
            options.threadCount(),
            config.getLayout().groupSize());
    addresses = AddressBook.open(config, options.addressFile());
    host = resolveHost(options.listenAddress());
    security = new GatewaySecurity(config, isConfinedToLoopback());
    passwordHashes = config.getSecrets().readPasswordHashes();
    EngineFactory factory =
        ReplicaEngines.createFactory(config, addresses, security, options.timeout());
    GatewayDescriptors descriptors =
        GatewayDescriptors.divide(
            DescriptorBudget.readCurrent().limit(),
            DescriptorBudget.countOpenDescriptors(),
            addresses.getLayout().getGroups().size(),
            options.threadCount());
    factory.limitOptionalConnections(descriptors.optionalLimit());
    messageHub =
        new MessageHub(
            () -> ReplicaEngines.createNetwork(config, addresses, security), options.namespace());
    for (int index = 0; index < options.threadCount(); index++) {
      EventLoop loop = Channels.createEventLoop("gateway-" + index);
      enginesByLoop.put(
          loop,
          new LoopEngines(
              factory,
              factory.createHost(loop, EpollSocketChannel.class),
              settings,
              /* usesRollbackProofs= */ true));
    }
    context =
        new ConnectionContext(
            ConnectionOptions.createDefault(descriptors.clientCount()),
            new Authenticator(() -> passwordHashes, isAuthenticationRequired()),
            ConnectionLoops.createFixed(
                Channels.createEventLoop("accept"), List.copyOf(enginesByLoop.keySet())),
            () -> false,
            auditOutput);
    port = new ClientPort(context, security::secureInbound, this::createBackend);
  }

  /** Binds the client port and the HTTP port, and returns the former. */
  Channel listen(BooleanSupplier hasFailedReload) throws IOException {
    Address address = options.listenAddress();
    Channel listener =
        awaitBinding(port.bind(new InetSocketAddress(host, address.port())), address.port());
    ChannelHandler httpHandler =
        new HttpChannelInitializer(
            new GatewayHttpRouter(context, security, () -> isStopping, hasFailedReload)::route);
    awaitBinding(
        Channels.createServerBootstrap()
            .group(Channels.createEventLoop("http-io"))
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.secureInbound(channel);
                    channel.pipeline().addLast(httpHandler);
                  }
                })
            .bind(host, Ports.getHttpPort(address)),
        Ports.getHttpPort(address));
    return listener;
  }

  /**
   * Closes each connection after the replies to the requests that it has started. It first waits
   * for the elements that blocking commands are taking, so the port must stay open until it
   * returns.
   */
  CompletableFuture<Boolean> drainConnections() {
    isStopping = true;
    long startNanos = context.getNanos();
    port.suspendBlockingCommands(options.timeout()).join();
    return port.drain(
        options.timeout().plus(DRAIN_MARGIN).minusNanos(context.getNanos() - startNanos),
        () -> false);
  }

  /** Returns whether the file has changed, or throws a {@link ConfigException}. */
  boolean reloadPasswordHashes() {
    PasswordHashes current = config.getSecrets().readPasswordHashes();
    if (current.equals(passwordHashes)) {
      return false;
    }
    passwordHashes = current;
    port.closeRevokedConnections();
    enginesByLoop.forEach((loop, engines) ->
        loop.execute(() -> engines.closeEngines(credential -> credential.isRevoked(current))));
    return true;
  }

  boolean reloadTlsSettings() {
    return security.reloadSettings();
  }

  boolean reloadCertificates() {
    return security.reload();
  }

  boolean reloadAddresses() {
    boolean hasLayoutChanged = addresses.reloadLayout();
    return addresses.reload() || hasLayoutChanged;
  }

  private Backend createBackend(Connection connection) {
    LoopEngines engines = requireNonNull(enginesByLoop.get(connection.getLoop().getEventLoop()));
    return new GatewayBackend(connection, engines, settings, messageHub, port::isDraining);
  }

  /** The gateway has no password of its own, so its clients need one if a replica does. */
  private boolean isAuthenticationRequired() {
    return config.isAuthenticationRequired(isConfinedToLoopback());
  }

  private boolean isConfinedToLoopback() {
    return host.isLoopbackAddress()
        && ReplicaEngines.listReplicas(addresses).stream().allMatch(Gateway::isLoopback);
  }

  private static boolean isLoopback(Address address) {
    return NetUtil.createByteArrayFromIpAddressString(address.host()) == null
        ? address.host().equals("localhost")
        : InetAddress.ofLiteral(address.host()).isLoopbackAddress();
  }

  private static InetAddress resolveHost(Address address) {
    try {
      return InetAddress.getByName(address.host());
    } catch (UnknownHostException failure) {
      throw new ConfigException(
          "cannot listen on " + address + ": the host name does not resolve", failure);
    }
  }

  private Channel awaitBinding(ChannelFuture binding, int portNumber) throws IOException {
    if (!binding.awaitUninterruptibly().isSuccess()) {
      throw new BindException(
          "cannot listen on %s: %s"
              .formatted(
                  new Address(options.listenAddress().host(), portNumber),
                  binding.cause().getMessage()));
    }
    return binding.channel();
  }
}
