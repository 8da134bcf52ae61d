package io.rejoindb.server.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Arrays;
import javax.net.ssl.ExtendedSSLSession;

/**
 * TLS from PEM files that may be replaced at any time. Thread-safe.
 *
 * <p>A dialing peer checks that the certificate chains to a trusted authority, but not its host
 * name, because addresses change and prove nothing. The handshake authenticates both ends, and its
 * proofs cover the TLS session, so that another holder of a trusted certificate cannot relay them.
 */
public final class TlsSecurity implements TransportSecurity {
  private static final String EXPORTER_LABEL = "EXPORTER-Channel-Binding"; // RFC 9266
  private static final int BINDING_LENGTH = 32;

  private record PemContents(byte[] certificate, byte[] privateKey, byte[] authorities) {
    boolean hasSameBytes(PemContents other) {
      return Arrays.equals(certificate, other.certificate)
          && Arrays.equals(privateKey, other.privateKey)
          && Arrays.equals(authorities, other.authorities);
    }
  }

  private record Contexts(PemContents contents, SslContext server, SslContext client) {}

  private final TlsFiles files;
  private volatile Contexts contexts;

  /** Reads the files, and throws {@link ConfigException} if they are missing or invalid. */
  public TlsSecurity(TlsFiles files) {
    this.files = files;
    this.contexts = createContexts(readContents(files), files);
  }

  @Override
  public void secureInbound(Channel channel) {
    channel.pipeline().addFirst(contexts.server().newHandler(channel.alloc()));
  }

  @Override
  public void secureOutbound(Channel channel) {
    channel.pipeline().addFirst(contexts.client().newHandler(channel.alloc()));
  }

  @Override
  public byte[] getChannelBinding(Channel channel) throws IOException {
    var session =
        (ExtendedSSLSession) channel.pipeline().get(SslHandler.class).engine().getSession();
    return session.exportKeyingMaterialData(EXPORTER_LABEL, null, BINDING_LENGTH);
  }

  @Override
  public boolean reload() {
    PemContents contents = readContents(files);
    if (contents.hasSameBytes(contexts.contents())) {
      return false;
    }
    contexts = createContexts(contents, files);
    return true;
  }

  private static PemContents readContents(TlsFiles files) {
    try {
      return new PemContents(
          Files.readAllBytes(files.certificateFile()),
          Files.readAllBytes(files.privateKeyFile()),
          Files.readAllBytes(files.caFile()));
    } catch (IOException e) {
      throw new ConfigException("cannot read a TLS file: " + e);
    }
  }

  private static Contexts createContexts(PemContents contents, TlsFiles files) {
    try {
      SslContext server =
          SslContextBuilder.forServer(
                  new ByteArrayInputStream(contents.certificate()),
                  new ByteArrayInputStream(contents.privateKey()))
              .sslProvider(SslProvider.JDK)
              .protocols("TLSv1.3", "TLSv1.2")
              .build();
      SslContext client =
          SslContextBuilder.forClient()
              .sslProvider(SslProvider.JDK)
              .protocols("TLSv1.3")
              .trustManager(new ByteArrayInputStream(contents.authorities()))
              .endpointIdentificationAlgorithm(null)
              .build();
      return new Contexts(contents, server, client);
    } catch (IOException | IllegalArgumentException e) {
      throw new ConfigException(
          "%s, %s or %s is invalid: %s"
              .formatted(
                  files.certificateFile(), files.privateKeyFile(), files.caFile(), e.getMessage()));
    }
  }
}
