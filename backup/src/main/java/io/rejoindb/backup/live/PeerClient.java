package io.rejoindb.backup.live;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.RereadValue;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.FrameConnection;
import io.rejoindb.transfer.RemoteImage;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.Credentials;
import io.rejoindb.transport.PeerTransport;
import io.rejoindb.transport.ProcessInfo;
import io.rejoindb.transport.Purpose;
import io.rejoindb.transport.TransportSecurity;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Connects to replicas' peer ports from outside the cluster, authenticated by the cluster secret.
 */
public final class PeerClient implements AutoCloseable {
  private static final Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop eventLoop = Channels.createEventLoop("backup-network");
  private volatile PeerTransport transport;

  public PeerClient(ClusterConfig config) {
    transport = createTransport(config, eventLoop);
  }

  /** Applies the secrets and TLS settings of {@code config} to later connections. */
  void reloadConfig(ClusterConfig config) {
    transport = createTransport(config, eventLoop);
  }

  private static PeerTransport createTransport(ClusterConfig config, EventLoop eventLoop) {
    // The handshake needs a name and an address. Nothing connects back on an image connection.
    ProcessInfo self =
        new ProcessInfo(new MemberName("backup"), UUID.randomUUID(), new Address("localhost", 1));
    var secrets = new RereadValue<>(config.getSecrets()::readClusterSecrets);
    Credentials credentials =
        new Credentials(
            config.getClusterId(),
            config.getLayout().getDimensions(),
            self,
            secrets::readValue,
            new SecureRandom());
    TransportSecurity security = TransportSecurity.createOutboundOnly(config);
    return new PeerTransport(eventLoop, credentials, security, HANDSHAKE_TIMEOUT);
  }

  ImageSource openImage(MemberName name, Address address) throws ImageUnavailableException {
    return RemoteImage.open(connect(Purpose.IMAGE, name, address), false);
  }

  CompletableFuture<FrameConnection> connect(Purpose purpose, MemberName name, Address address) {
    return connectChannel(purpose, name, address).thenApply(FrameConnection::attach);
  }

  public CompletableFuture<Channel> connectChannel(
      Purpose purpose, MemberName name, Address address) {
    return transport.connect(purpose, name, address);
  }

  @Override
  public void close() {
    eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
