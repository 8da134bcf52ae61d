package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.rejoindb.config.ClusterDimensions;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.dns.HostResolver;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** The event loop and the listening peer transport of one simulated process. */
public final class TestProcess implements AutoCloseable {
  public static final ClusterId CLUSTER = new ClusterId(UUID.randomUUID());
  public static final ClusterDimensions DIMENSIONS = new ClusterDimensions(2, 5, 1);
  public static final String SECRET = "0123456789abcdef0123456789abcdef";

  /** Everything but the address. */
  public record Options(
      String name,
      ClusterId cluster,
      String secret,
      TransportSecurity security,
      Duration handshakeTimeout) {
    public static Options createDefault(String name) {
      return new Options(name, CLUSTER, SECRET, TransportSecurity.PLAINTEXT, Duration.ofMinutes(1));
    }

    public Options withSecurity(TransportSecurity newSecurity) {
      return new Options(name, cluster, secret, newSecurity, handshakeTimeout);
    }
  }

  private final EventLoop eventLoop = Channels.createEventLoop("test-process");
  private final PeerTransport transport;
  private final Channel listener;

  public TestProcess(Options options, Address address) {
    this(options, address, DIMENSIONS);
  }

  public TestProcess(Options options, Address address, ClusterDimensions dimensions) {
    this(options, address, dimensions, address.host(), (name, _) -> UncachedDns.lookUpHost(name));
  }

  /** Creates a process that listens on {@code listenHost}, and has its own view of DNS. */
  public TestProcess(
      Options options,
      Address address,
      ClusterDimensions dimensions,
      String listenHost,
      HostResolver.NameService nameService) {
    ProcessInfo self = new ProcessInfo(new MemberName(options.name()), UUID.randomUUID(), address);
    Credentials credentials =
        new Credentials(
            options.cluster(),
            dimensions,
            self,
            () -> List.of(options.secret()),
            new SecureRandom());
    transport =
        new PeerTransport(
            eventLoop, credentials, options.security(), options.handshakeTimeout(), nameService);
    listener =
        transport
            .createListener()
            .bind(listenHost, Ports.getPeerPort(address))
            .syncUninterruptibly()
            .channel();
  }

  public static TestProcess start(Options options) {
    return new TestProcess(options, TestAddresses.assignAddress());
  }

  public void onConnectionAccepted(Runnable action) {
    listener
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object connection) {
                context.fireChannelRead(connection);
                action.run();
              }
            });
  }

  public void closeListener() {
    listener.close().syncUninterruptibly();
  }

  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public PeerTransport getTransport() {
    return transport;
  }

  public ProcessInfo getInfo() {
    return transport.getSelf();
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }
}
