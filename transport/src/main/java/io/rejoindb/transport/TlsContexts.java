package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateFactory;
import java.security.cert.CertificateNotYetValidException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;

/**
 * The TLS contexts of one validated set of PEM files.
 *
 * @param server for the client and HTTP ports, which ask for no certificate
 * @param peerServer checks the certificate that a dialing peer presents
 * @param client presents this process's certificate
 * @param expiryTime when the chain no longer leads to a valid authority
 */
record TlsContexts(
    PemContents contents,
    SslContext server,
    SslContext peerServer,
    SslContext client,
    Instant expiryTime) {
  record PemContents(String certificate, String privateKey, String authorities) {
    static PemContents read(TlsFiles files) {
      return new PemContents(
          TextFiles.readText(files.certificateFile()),
          TextFiles.readSecretText(files.privateKeyFile()),
          TextFiles.readText(files.caFile()));
    }
  }

  /**
   * Validates {@code contents} by a handshake in memory, which applies every check of a peer.
   *
   * @throws TemporaryConfigException if the set is invalid, as it is while its files are replaced
   */
  static TlsContexts create(PemContents contents, TlsFiles files) {
    List<X509Certificate> authorities = parseAuthorities(contents.authorities(), files);
    // The JDK does not check the validity period of a certificate that it trusts directly.
    List<X509Certificate> validAuthorities =
        authorities.stream().filter(CertificateChains::isValidNow).toList();
    if (validAuthorities.isEmpty()) {
      throw new TemporaryConfigException(
          files.caFile()
              + ": has no certificate, or only ones that have expired or are not yet valid");
    }
    TlsIdentity identity = TlsIdentity.parse(contents.certificate(), contents.privateKey(), files);
    try {
      SslContext server = configureServer(identity).build();
      runHandshake(
          server, createClientContext(validAuthorities).newEngine(ByteBufAllocator.DEFAULT));
      identity.chain().getFirst().checkValidity();
      return new TlsContexts(
          contents,
          server,
          configureServer(identity)
              .clientAuth(ClientAuth.OPTIONAL)
              .trustManager(new PeerTrustManager(authorities))
              .build(),
          configureClient(authorities).keyManager(identity.key(), identity.chain()).build(),
          CertificateChains.computeExpiryTime(identity.chain(), validAuthorities));
    } catch (SSLException | CertificateException e) {
      throw new TemporaryConfigException(
          files.certificateFile() + ": " + describeFailure(e, files), e);
    }
  }

  /** Returns why a client that checks host names rejects the certificate at {@code host}. */
  Optional<String> findHostMismatch(String host) {
    SSLEngine engine = client.newEngine(ByteBufAllocator.DEFAULT, host, /* peerPort= */ -1);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    try {
      runHandshake(server, engine);
      return Optional.empty();
    } catch (SSLException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    }
  }

  static List<X509Certificate> parseAuthorities(String text, TlsFiles files) {
    try {
      return CertificateFactory.getInstance("X.509").generateCertificates(openStream(text)).stream()
          .map(X509Certificate.class::cast)
          .toList();
    } catch (CertificateException e) {
      throw new TemporaryConfigException(files.caFile() + " is invalid: " + e.getMessage(), e);
    }
  }

  private static SslContextBuilder configureServer(TlsIdentity identity) {
    return SslContextBuilder.forServer(identity.key(), identity.chain())
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3", "TLSv1.2");
  }

  /** Returns a context that presents no certificate. */
  static SslContext createClientContext(List<X509Certificate> authorities) throws SSLException {
    return configureClient(authorities).build();
  }

  private static SslContextBuilder configureClient(List<X509Certificate> authorities) {
    return SslContextBuilder.forClient()
        .sslProvider(SslProvider.JDK)
        .protocols("TLSv1.3")
        .trustManager(authorities)
        .endpointIdentificationAlgorithm(null);
  }

  /** Completes a handshake in memory, and throws if {@code client} rejects the server. */
  private static void runHandshake(SslContext serverContext, SSLEngine client) throws SSLException {
    SSLEngine server = serverContext.newEngine(ByteBufAllocator.DEFAULT);
    int byteCount;
    do {
      byteCount = transferRecord(client, server) + transferRecord(server, client);
    } while (byteCount > 0);
    client.getSession().getPeerCertificates();
  }

  /** Delivers the next record of {@code sender}, and returns its length, or 0 if it has none. */
  private static int transferRecord(SSLEngine sender, SSLEngine receiver) throws SSLException {
    ByteBuffer packet = ByteBuffer.allocate(sender.getSession().getPacketBufferSize());
    sender.wrap(ByteBuffer.allocate(0), packet);
    int length =
        receiver.unwrap(packet.flip(), ByteBuffer.allocate(packet.capacity())).bytesConsumed();
    for (Runnable task; (task = receiver.getDelegatedTask()) != null; ) {
      task.run();
    }
    return length;
  }

  private static String describeFailure(Exception failure, TlsFiles files) {
    String description =
        "does not match the key in %s, or is unusable with TLS 1.3: %s"
            .formatted(files.privateKeyFile(), failure.getMessage());
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      description =
          switch (cause) {
            case CertificateExpiredException _ -> "has expired: " + cause.getMessage();
            case CertificateNotYetValidException _ -> "is not yet valid: " + cause.getMessage();
            case CertificateException _ ->
                "is no server certificate with a chain to a valid authority in %s: %s"
                    .formatted(files.caFile(), cause.getMessage());
            default -> description;
          };
    }
    return description;
  }

  private static InputStream openStream(String text) {
    return new ByteArrayInputStream(text.getBytes(UTF_8));
  }
}
