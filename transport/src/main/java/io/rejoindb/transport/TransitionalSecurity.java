package io.rejoindb.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;

/**
 * Accepts both TLS and plain text, while a cluster changes from one to the other.
 *
 * @param outbound the encryption of the connections that this process opens
 */
record TransitionalSecurity(TlsSecurity tls, TransportSecurity outbound)
    implements TransportSecurity {
  @Override
  public void secureInbound(Channel channel) {
    channel
        .pipeline()
        .addFirst(
            new OptionalSslHandler(tls.getServerContext()) {
              @Override
              protected SslHandler newSslHandler(
                  ChannelHandlerContext context, SslContext sslContext) {
                return HalfCloseSslHandler.createHandler(sslContext, channel);
              }
            });
  }

  @Override
  public void secureInboundPeer(Channel channel) {
    channel.pipeline().addFirst(new OptionalSslHandler(tls.getPeerServerContext()));
  }

  @Override
  public boolean isPeerCertificateMissing(Channel channel) {
    return tls.isPeerCertificateMissing(channel);
  }

  @Override
  public Optional<SslContext> findOutboundContext() {
    return outbound.findOutboundContext();
  }

  @Override
  public void secureOutbound(Channel channel) {
    outbound.secureOutbound(channel);
  }

  @Override
  public byte[] getChannelBinding(Channel channel) throws IOException {
    boolean isEncrypted = channel.pipeline().get(SslHandler.class) != null;
    return (isEncrypted ? tls : PLAINTEXT).getChannelBinding(channel);
  }

  @Override
  public boolean reload() {
    return tls.reload();
  }

  @Override
  public Optional<Instant> findCertificateExpiryTime() {
    return tls.findCertificateExpiryTime();
  }

  @Override
  public void setAdvertisedHost(String host) {
    tls.setAdvertisedHost(host);
  }

  @Override
  public Optional<String> findHostMismatch() {
    return tls.findHostMismatch();
  }
}
