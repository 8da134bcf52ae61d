package io.rejoindb.gateway.process;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.transport.TransportSecurity;
import java.time.Instant;
import java.util.Optional;

/**
 * The encryption of a gateway's new connections. It follows the TLS settings of {@code
 * cluster.toml}, because no rolling restart includes gateways.
 */
final class GatewaySecurity implements TransportSecurity {
  private final boolean isConfinedToLoopback;
  private ClusterConfig config;
  private volatile TransportSecurity current;

  GatewaySecurity(ClusterConfig config, boolean isConfinedToLoopback) {
    this.config = config;
    this.isConfinedToLoopback = isConfinedToLoopback;
    current = createSecurity(config);
  }

  private TransportSecurity createSecurity(ClusterConfig settings) {
    if (!isConfinedToLoopback) {
      settings.requireTlsChoice("a gateway with clients or replicas beyond loopback");
    }
    return TransportSecurity.create(settings);
  }

  /** Returns whether the settings have changed, or throws a {@link ConfigException}. */
  boolean reloadSettings() {
    ClusterConfig loaded = ClusterConfig.load(config.getFile());
    if (loaded.isTlsTransitional() == config.isTlsTransitional()
        && loaded.findTlsFiles().isPresent() == config.findTlsFiles().isPresent()) {
      return false;
    }
    current = createSecurity(loaded);
    config = loaded;
    return true;
  }

  @Override
  public void secureInbound(Channel channel) {
    current.secureInbound(channel);
  }

  @Override
  public void secureOutbound(Channel channel) {
    current.secureOutbound(channel);
  }

  @Override
  public Optional<SslContext> findOutboundContext() {
    return current.findOutboundContext();
  }

  @Override
  public boolean reload() {
    return current.reload();
  }

  @Override
  public Optional<Instant> findCertificateExpiryTime() {
    return current.findCertificateExpiryTime();
  }
}
