package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.transport.TlsContexts.PemContents;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * TLS from PEM files that may be replaced at any time. Thread-safe.
 *
 * <p>Each peer checks that the other's certificate chains to a trusted authority, but not its host
 * name, because addresses change and prove nothing. The handshake authenticates both ends, and its
 * proofs cover the TLS session, so that another holder of a trusted certificate cannot relay them.
 */
public final class TlsSecurity implements TransportSecurity {
  private static final String EXPORTER_LABEL = "EXPORTER-Channel-Binding"; // RFC 9266
  private static final int BINDING_LENGTH = 32;

  private final TlsFiles files;
  private volatile TlsContexts contexts;
  private volatile @Nullable String advertisedHost;
  private volatile Optional<String> hostMismatch = Optional.empty();

  /** Reads the files, and throws {@link ConfigException} if they are missing or invalid. */
  public TlsSecurity(TlsFiles files) {
    this.files = files;
    this.contexts = TlsContexts.create(PemContents.read(files), files);
  }

  /** Returns the security of a tool that only dials, and therefore reads only the authorities. */
  static TransportSecurity createOutboundOnly(TlsFiles files) {
    SslContext context;
    try {
      context =
          TlsContexts.createClientContext(
              TlsContexts.parseAuthorities(TextFiles.readText(files.caFile()), files));
    } catch (SSLException e) {
      throw new ConfigException(files.caFile() + " is invalid: " + e.getMessage(), e);
    }
    return new TransportSecurity() {
      @Override
      public void secureOutbound(Channel channel) {
        channel.pipeline().addFirst(context.newHandler(channel.alloc()));
      }

      @Override
      public byte[] getChannelBinding(Channel channel) throws IOException {
        return exportChannelBinding(channel);
      }
    };
  }

  SslContext getServerContext() {
    return contexts.server();
  }

  SslContext getPeerServerContext() {
    return contexts.peerServer();
  }

  @Override
  public void secureInboundPeer(Channel channel) {
    channel.pipeline().addFirst(contexts.peerServer().newHandler(channel.alloc()));
  }

  @Override
  public boolean isPeerCertificateMissing(Channel channel) {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    try {
      return handler != null && handler.engine().getSession().getPeerCertificates().length == 0;
    } catch (SSLPeerUnverifiedException _) {
      return true;
    }
  }

  @Override
  public void secureInbound(Channel channel) {
    channel.pipeline().addFirst(HalfCloseSslHandler.createHandler(contexts.server(), channel));
  }

  @Override
  public void secureOutbound(Channel channel) {
    channel.pipeline().addFirst(contexts.client().newHandler(channel.alloc()));
  }

  @Override
  public byte[] getChannelBinding(Channel channel) throws IOException {
    return exportChannelBinding(channel);
  }

  private static byte[] exportChannelBinding(Channel channel) throws IOException {
    var session =
        (ExtendedSSLSession) channel.pipeline().get(SslHandler.class).engine().getSession();
    return session.exportKeyingMaterialData(EXPORTER_LABEL, null, BINDING_LENGTH);
  }

  @Override
  public Optional<SslContext> findOutboundContext() {
    return Optional.of(contexts.client());
  }

  @Override
  public boolean reload() {
    PemContents contents = PemContents.read(files);
    if (contents.equals(contexts.contents()) && !Instant.now().isAfter(contexts.expiryTime())) {
      return false;
    }
    TlsContexts newContexts = TlsContexts.create(contents, files);
    Optional<String> newMismatch = describeHostMismatch(newContexts);
    if (newMismatch.isPresent()
        && hostMismatch.isEmpty()
        && Instant.now().isBefore(contexts.expiryTime())) {
      throw new TemporaryConfigException(newMismatch.get());
    }
    contexts = newContexts;
    hostMismatch = newMismatch;
    return true;
  }

  @Override
  public void setAdvertisedHost(String host) {
    advertisedHost = host;
    hostMismatch = describeHostMismatch(contexts);
  }

  @Override
  public Optional<String> findHostMismatch() {
    return hostMismatch;
  }

  private Optional<String> describeHostMismatch(TlsContexts candidate) {
    return Optional.ofNullable(advertisedHost)
        .flatMap(candidate::findHostMismatch)
        .map(cause ->
            "%s: does not name the advertised host %s, so clients reject it: %s"
                .formatted(files.certificateFile(), advertisedHost, cause));
  }

  @Override
  public Optional<Instant> findCertificateExpiryTime() {
    return Optional.of(contexts.expiryTime());
  }
}
