package io.rejoindb.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.Errors;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.util.concurrent.Future;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.dns.HostResolver;
import io.rejoindb.platform.disk.DescriptorBudget;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The peer port of a process, and its outbound connections. */
public final class PeerTransport implements PeerConnector {
  static final int MAX_UNAUTHENTICATED_CONNECTION_COUNT =
      DescriptorBudget.readCurrent().getHandshakeCount();
  private static final int CONNECT_TIMEOUT_MILLIS = 1000;
  private static final Duration DEAD_CONNECTION_TIMEOUT = Duration.ofSeconds(4);
  private static final ChannelHandler LENGTH_PREPENDER = new LengthFieldPrepender(Integer.BYTES);

  private final EventLoop eventLoop;
  private final Credentials credentials;
  private final TransportSecurity security;
  private final Duration handshakeTimeout;
  private final HostResolver resolver;
  private final DeadConnectionDetector deadConnectionDetector;
  private final Map<Purpose, Consumer<Channel>> receivers = new ConcurrentHashMap<>();
  private final SequencedSet<Channel> unauthenticatedChannels = new LinkedHashSet<>();
  private final Set<Channel> authenticatedChannels = ConcurrentHashMap.newKeySet();
  private final AtomicIntegerArray connectionCounts =
      new AtomicIntegerArray(Purpose.values().length);
  private final MtuFallback mtuFallback = new MtuFallback();
  private final Set<Channel> listeners = new HashSet<>();
  private volatile Consumer<String> mtuFallbackListener = _ -> {};

  public PeerTransport(
      EventLoop eventLoop,
      Credentials credentials,
      TransportSecurity security,
      Duration handshakeTimeout) {
    this(
        eventLoop,
        credentials,
        security,
        handshakeTimeout,
        (name, _) -> UncachedDns.lookUpHost(name));
  }

  PeerTransport(
      EventLoop eventLoop,
      Credentials credentials,
      TransportSecurity security,
      Duration handshakeTimeout,
      HostResolver.NameService nameService) {
    this.resolver = new HostResolver(nameService, Duration.ZERO);
    this.deadConnectionDetector =
        new DeadConnectionDetector(eventLoop, DEAD_CONNECTION_TIMEOUT, this::onStalled);
    this.eventLoop = eventLoop;
    this.credentials = credentials;
    this.security = security;
    this.handshakeTimeout = handshakeTimeout;
  }

  /** Returns the random id that both ends of an authenticated {@code channel} have for it. */
  public static UUID getConnectionId(Channel channel) {
    return channel.attr(Handshake.RESULT).get().connectionId();
  }

  /** Returns whether {@code failure} is that of a connection which led back to its dialer. */
  public static boolean isSameProcess(@Nullable Throwable failure) {
    return failure instanceof HandshakeException rejected
        && rejected.getRejection() == Rejection.SAME_PROCESS;
  }

  /**
   * Returns whether {@code failure} shows that no process listens at the dialed address. Netty
   * throws {@link ConnectException} for local errors too, such as a lack of ports, and gives the
   * errno only in the message.
   */
  public static boolean isConnectionRefused(@Nullable Throwable failure) {
    return failure instanceof ConnectException
        && String.valueOf(failure.getMessage())
            .contains("failed with error(" + Errors.ERROR_ECONNREFUSED_NEGATIVE + ")");
  }

  public TransportSecurity getSecurity() {
    return security;
  }

  public ProcessInfo getSelf() {
    return credentials.getSelf();
  }

  /** Returns the number of open, authenticated connections for {@code purpose}. */
  public int getConnectionCount(Purpose purpose) {
    return connectionCounts.get(purpose.ordinal());
  }

  /** Closes the connections whose other end used a cluster secret that has been removed. */
  public void closeRevokedConnections() {
    // On the event loop, it follows every handshake that still accepted that secret.
    eventLoop.execute(() ->
        authenticatedChannels.stream()
            .filter(
                channel -> !credentials.acceptsSecret(channel.attr(Handshake.REMOTE_SECRET).get()))
            .forEach(Channel::close));
  }

  /** {@code listener} gets a description, on the event loop, when small segments come into use. */
  public void setMtuFallbackListener(Consumer<String> listener) {
    mtuFallbackListener = listener;
  }

  /** Returns the listener for the peer port, not yet bound. */
  public ServerBootstrap createListener() {
    return Channels.createServerBootstrap()
        .group(eventLoop)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel listener) {
                listeners.removeIf(earlier -> !earlier.isOpen());
                listeners.add(listener);
              }
            })
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                acceptChannel(channel);
              }
            });
  }

  @Override
  public void accept(Purpose purpose, Consumer<Channel> receiver) {
    receivers.put(purpose, receiver);
  }

  @Override
  public CompletableFuture<Channel> connect(Purpose purpose, MemberName name, Address address) {
    CompletableFuture<Channel> result = new CompletableFuture<>();
    connect(purpose, name, address, result);
    return result;
  }

  /**
   * Connects like {@link #connect(Purpose, MemberName, Address)}. Actions that were attached to
   * {@code result} beforehand run before the first frame is read, so the acceptor may send first.
   */
  public void connect(
      Purpose purpose, MemberName name, Address address, CompletableFuture<Channel> result) {
    Handshake.Request request = new Handshake.Request(purpose, name);
    resolver
        .resolveHost(address.host())
        .whenCompleteAsync(
            (hosts, failure) -> {
              if (failure == null) {
                connectInOrder(request, hosts, Ports.getPeerPort(address), result);
              } else {
                result.completeExceptionally(failure);
              }
            },
            eventLoop);
  }

  /** Looks up {@code host} anew. The future completes on the event loop, and never fails. */
  public CompletableFuture<Boolean> isResolvable(String host) {
    return resolver
        .resolveHostWithoutFallback(host)
        .handleAsync((_, failure) -> failure == null, eventLoop);
  }

  /**
   * Opens and closes a TCP connection to the client port of {@code address}, at any of its IP
   * addresses. The future completes on the event loop, and never fails.
   */
  public CompletableFuture<Boolean> acceptsClients(Address address) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    resolver
        .resolveHost(address.host())
        .exceptionally(_ -> List.of())
        .thenAcceptAsync(hosts -> probePort(hosts, address.port(), result), eventLoop);
    return result;
  }

  private void probePort(List<InetAddress> hosts, int port, CompletableFuture<Boolean> result) {
    if (hosts.isEmpty()) {
      result.complete(false);
      return;
    }
    var connection =
        Channels.createClientBootstrap(eventLoop)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(new ChannelInboundHandlerAdapter())
            .connect(new InetSocketAddress(hosts.getFirst(), port));
    connection.addListener(attempt -> {
      if (attempt.isSuccess()) {
        connection.channel().close();
        result.complete(true);
      } else {
        probePort(hosts.subList(1, hosts.size()), port, result);
      }
    });
  }

  /**
   * Tries one of a name's IP addresses after the other. It reports the last failure, unless one has
   * shown that the name leads to this process.
   */
  void connectInOrder(
      Handshake.Request request,
      List<InetAddress> hosts,
      int port,
      CompletableFuture<Channel> result) {
    Handshake handshake = new Handshake(credentials, security, request);
    var connection =
        Channels.createClientBootstrap(eventLoop)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    mtuFallback.configureSocket(channel, System.nanoTime());
                    security.secureOutbound(channel);
                    startHandshake(channel, handshake);
                  }
                })
            .connect(new InetSocketAddress(hosts.getFirst(), port));
    connection.addListener(attempt -> {
      if (!attempt.isSuccess()) {
        handshake.getCompletion().completeExceptionally(attempt.cause());
      }
    });
    handshake
        .getCompletion()
        .whenComplete((_, failure) -> {
          if (failure == null) {
            if (!result.complete(connection.channel())) {
              connection.channel().close();
            }
          } else if (hosts.size() > 1) {
            CompletableFuture<Channel> next = new CompletableFuture<>();
            next.whenComplete((channel, nextFailure) -> {
              if (nextFailure != null) {
                result.completeExceptionally(isSameProcess(failure) ? failure : nextFailure);
              } else if (!result.complete(channel)) {
                channel.close();
              }
            });
            connectInOrder(request, hosts.subList(1, hosts.size()), port, next);
          } else {
            result.completeExceptionally(failure);
          }
        });
  }

  void onStalled(EpollSocketChannel channel, long openNanos, boolean isReceiving) {
    long nowNanos = System.nanoTime();
    InetAddress host = channel.remoteAddress().getAddress();
    boolean wasActive = mtuFallback.isActive(nowNanos);
    if (!mtuFallback.recordStall(host, openNanos, isReceiving, nowNanos)) {
      return;
    }
    configureListeners();
    if (channel.tcpInfo().sndMss() > MtuFallback.SEGMENT_BYTES) {
      // Its segment size is fixed, and the peer would replace it only after seconds.
      channel.config().setSoLinger(0);
      Channels.closeAtOnce(channel);
    }
    eventLoop.schedule(
        this::configureListeners, MtuFallback.DURATION.toNanos(), TimeUnit.NANOSECONDS);
    if (!wasActive) {
      mtuFallbackListener.accept(
          "a connection to %s has stalled although that host is reachable, as if large packets were dropped; new peer connections use segments of %d bytes for %d minutes"
              .formatted(
                  host.getHostAddress(),
                  MtuFallback.SEGMENT_BYTES,
                  MtuFallback.DURATION.toMinutes()));
    }
  }

  private void configureListeners() {
    listeners.forEach(listener -> mtuFallback.configureSocket(listener, System.nanoTime()));
  }

  private void acceptChannel(Channel channel) {
    if (unauthenticatedChannels.size() == MAX_UNAUTHENTICATED_CONNECTION_COUNT) {
      // A peer finishes in milliseconds, so the oldest connection is the least likely to be one.
      unauthenticatedChannels.removeFirst().close();
    }
    unauthenticatedChannels.add(channel);
    Handshake handshake = new Handshake(credentials, security, null);
    security.secureInboundPeer(channel);
    startHandshake(channel, handshake);
    handshake.getCompletion().whenComplete((result, _) -> dispatchChannel(channel, result));
  }

  private void dispatchChannel(Channel channel, Handshake.@Nullable Result result) {
    unauthenticatedChannels.remove(channel);
    Consumer<Channel> receiver = result == null ? null : receivers.get(result.purpose());
    if (receiver == null) {
      channel.close();
    } else {
      receiver.accept(channel);
    }
  }

  private void startHandshake(Channel channel, Handshake handshake) {
    deadConnectionDetector.addChannel(channel);
    channel.pipeline().addLast(new FrameDecoder(), LENGTH_PREPENDER, handshake);
    Future<?> timeout =
        eventLoop.schedule(() -> channel.close(), handshakeTimeout.toNanos(), TimeUnit.NANOSECONDS);
    handshake.getCompletion().whenComplete((_, _) -> timeout.cancel(false));
    handshake.getCompletion().thenAccept(result -> countConnection(channel, result.purpose()));
  }

  private void countConnection(Channel channel, Purpose purpose) {
    connectionCounts.incrementAndGet(purpose.ordinal());
    authenticatedChannels.add(channel);
    channel
        .closeFuture()
        .addListener(_ -> {
          connectionCounts.decrementAndGet(purpose.ordinal());
          authenticatedChannels.remove(channel);
        });
  }
}
