package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.rejoindb.config.ClusterConfig;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/** The encryption of a process's connections. The defaults leave them in plain text. */
public interface TransportSecurity {
  TransportSecurity PLAINTEXT = new TransportSecurity() {};

  /** Returns the encryption that {@code config} selects. */
  static TransportSecurity create(ClusterConfig config) {
    if (config.isTlsTransitional()) {
      TlsSecurity tls = new TlsSecurity(config.getTlsFiles());
      return new TransitionalSecurity(tls, config.findTlsFiles().isPresent() ? tls : PLAINTEXT);
    }
    return config.findTlsFiles().<TransportSecurity>map(TlsSecurity::new).orElse(PLAINTEXT);
  }

  /** Like {@link #create}, for a tool that accepts no connection and so needs no certificate. */
  static TransportSecurity createOutboundOnly(ClusterConfig config) {
    return config.findTlsFiles().map(TlsSecurity::createOutboundOnly).orElse(PLAINTEXT);
  }

  /** Puts the server side of the encryption first in the pipeline of a new inbound channel. */
  default void secureInbound(Channel channel) {}

  /** Like {@link #secureInbound}, for the peer port, where the other end may have a certificate. */
  default void secureInboundPeer(Channel channel) {
    secureInbound(channel);
  }

  /** Returns whether {@code channel} is encrypted and its other end presented no certificate. */
  default boolean isPeerCertificateMissing(Channel channel) {
    return false;
  }

  /** Puts the client side of the encryption first in the pipeline of a new outbound channel. */
  default void secureOutbound(Channel channel) {}

  /** Returns the context of {@link #secureOutbound}, with the authorities that are trusted now. */
  default Optional<SslContext> findOutboundContext() {
    return Optional.empty();
  }

  /** Returns bytes that only the two ends of this channel's established encryption have. */
  default byte[] getChannelBinding(Channel channel) throws IOException {
    return new byte[0];
  }

  /**
   * Rereads modified certificate files for later connections, and returns whether there were any.
   * It blocks.
   *
   * @throws io.rejoindb.config.ConfigException if they are invalid as a set, or have expired; the
   *     last valid ones remain in use
   */
  default boolean reload() {
    return false;
  }

  /** Returns when the certificate in use, or one that it depends on, expires. */
  default Optional<Instant> findCertificateExpiryTime() {
    return Optional.empty();
  }

  /**
   * Checks the certificate against {@code host}, to which clients are redirected. A later {@link
   * #reload} does not replace a valid certificate that names it by one that does not. It blocks.
   */
  default void setAdvertisedHost(String host) {}

  /** Returns why clients reject the certificate in use at the advertised host, if they do. */
  default Optional<String> findHostMismatch() {
    return Optional.empty();
  }
}
