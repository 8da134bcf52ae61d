package io.rejoindb.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.protocol.Endpoints;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.config.RereadValue;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.dns.HostResolver;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Sends one blocking HTTP request to one process, over TLS if the configuration says so. */
public final class HttpTransport {
  /** The status of another process than the named one, which has executed nothing. */
  static final int MISDIRECTED_REQUEST = 421;

  private static final int MAX_RESPONSE_BYTES = 4 << 20;
  private static final HostResolver SHARED_RESOLVER =
      new HostResolver((name, _) -> List.of(InetAddress.getAllByName(name)), Duration.ZERO);

  /** A response with any status code. */
  public record Response(int statusCode, String body) {
    public boolean isOk() {
      return statusCode == HttpURLConnection.HTTP_OK;
    }
  }

  /** A GET request, or a POST request if it has a {@code body}. */
  public record Request(
      String pathAndQuery, @Nullable String password, @Nullable String body, Duration timeout) {}

  private static final class LookupTimeoutException extends UnknownHostException {
    private static final long serialVersionUID = 1L;

    LookupTimeoutException(String host) {
      super(host);
    }
  }

  private final ClusterId clusterId;
  private final @Nullable RereadValue<List<Certificate>> authorityFile;
  private final HostResolver resolver;
  private List<Certificate> authorities = List.of();
  private volatile @Nullable SSLSocketFactory tlsSocketFactory;

  public HttpTransport(ClusterConfig config) {
    this(config, SHARED_RESOLVER);
  }

  HttpTransport(ClusterConfig config, HostResolver resolver) {
    this.resolver = resolver;
    clusterId = config.getClusterId();
    authorityFile =
        config
            .findTlsFiles()
            .map(files -> new RereadValue<>(() -> readAuthorities(files.caFile())))
            .orElse(null);
    reloadAuthorities();
  }

  /** Trusts the certificates that {@code tls.ca_file} holds now. */
  synchronized void reloadAuthorities() {
    List<Certificate> current = authorityFile == null ? List.of() : authorityFile.readValue();
    if (!current.equals(authorities)) {
      tlsSocketFactory = createSocketFactory(current);
      authorities = current;
    }
  }

  /** Sends {@code request} to the process {@code name}, whose base port is in {@code address}. */
  public Response send(MemberName name, Address address, Request request) throws IOException {
    List<InetAddress> ips = waitForLookup(address.host(), request.timeout());
    Duration connectTimeout = request.timeout().dividedBy(ips.size());
    for (int index = 0; ; index++) {
      InetAddress ip = ips.size() == 1 ? null : ips.get(index);
      HttpURLConnection connection = openConnection(address, ip, request);
      try {
        connection.setConnectTimeout(Math.toIntExact(Math.max(1, connectTimeout.toMillis())));
        setHeaders(connection, name, request);
        boolean isLastAddress = index == ips.size() - 1;
        if (tryConnect(connection, isLastAddress)) {
          Response response = exchangeRequest(connection, request);
          if (isLastAddress || response.statusCode() != MISDIRECTED_REQUEST) {
            return response;
          }
        }
      } finally {
        connection.disconnect();
      }
    }
  }

  private void setHeaders(HttpURLConnection connection, MemberName name, Request request) {
    connection.setRequestProperty(Endpoints.CLUSTER_HEADER, clusterId.toString());
    connection.setRequestProperty(Endpoints.MEMBER_HEADER, name.value());
    if (request.password() != null) {
      connection.setRequestProperty("Authorization", "Bearer " + request.password());
    }
    if (request.body() != null) {
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      // Streaming mode also turns off the automatic repetition of a failed POST.
      connection.setFixedLengthStreamingMode(request.body().getBytes(UTF_8).length);
    }
  }

  /** Returns false if the next IP address should be tried. Nothing has been sent in that case. */
  private static boolean tryConnect(HttpURLConnection connection, boolean isLastAddress)
      throws IOException {
    try {
      connection.connect();
      return true;
    } catch (IOException failure) {
      if (isLastAddress) {
        throw failure;
      }
      return false;
    }
  }

  private static Response exchangeRequest(HttpURLConnection connection, Request request)
      throws IOException {
    if (request.body() != null) {
      try (OutputStream output = connection.getOutputStream()) {
        output.write(request.body().getBytes(UTF_8));
      }
    }
    return readResponse(connection);
  }

  /** Describes a failure of {@link #send} in a few words. */
  public static String describeFailure(IOException failure) {
    return switch (failure) {
      case ConnectException _ -> "connection refused";
      case SocketTimeoutException _ -> "no answer before the timeout";
      case LookupTimeoutException _ -> "the DNS lookup timed out";
      case UnknownHostException _ -> "the host name does not resolve";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  /** Fills the JVM's cache, because {@link HttpURLConnection}'s own lookup has no timeout. */
  private List<InetAddress> waitForLookup(String host, Duration timeout) throws IOException {
    try {
      return resolver.resolveHostWithoutFallback(host).get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      throw new LookupTimeoutException(host);
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted during the DNS lookup of " + host, e);
    }
  }

  /** With an {@code ip}, connects to that one. TLS still verifies the host of {@code address}. */
  private HttpURLConnection openConnection(
      Address address, @Nullable InetAddress ip, Request request) throws IOException {
    String scheme = tlsSocketFactory == null ? "http://" : "https://";
    String host = ip == null || tlsSocketFactory != null ? address.host() : ip.getHostAddress();
    Address httpAddress = new Address(host, Ports.getHttpPort(address));
    URI uri = URI.create(scheme + httpAddress + request.pathAndQuery());
    var connection = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection tlsConnection) {
      SSLSocketFactory factory = requireNonNull(tlsSocketFactory);
      tlsConnection.setSSLSocketFactory(
          ip == null ? factory : new FixedAddressSocketFactory(factory, ip));
    }
    connection.setReadTimeout(Math.toIntExact(request.timeout().toMillis()));
    connection.setInstanceFollowRedirects(false);
    connection.setRequestProperty("Connection", "close");
    return connection;
  }

  private static Response readResponse(HttpURLConnection connection) throws IOException {
    InputStream body;
    try {
      body = connection.getInputStream();
    } catch (SocketTimeoutException | ConnectException | UnknownHostException e) {
      throw e;
    } catch (IOException e) {
      body = connection.getErrorStream();
      if (body == null) {
        throw e;
      }
    }
    try (InputStream input = body) {
      String text = new String(input.readNBytes(MAX_RESPONSE_BYTES), UTF_8);
      return new Response(connection.getResponseCode(), text.strip());
    }
  }

  private static List<Certificate> readAuthorities(Path caFile) {
    try (InputStream input = Files.newInputStream(caFile)) {
      List<Certificate> certificates =
          List.copyOf(CertificateFactory.getInstance("X.509").generateCertificates(input));
      if (certificates.isEmpty()) {
        throw new ConfigException(caFile + ": tls.ca_file holds no certificate");
      }
      return certificates;
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException(caFile + ": cannot load tls.ca_file: " + e, e);
    }
  }

  private static SSLSocketFactory createSocketFactory(List<Certificate> certificates) {
    try {
      KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
      trustStore.load(null, null);
      for (Certificate certificate : certificates) {
        trustStore.setCertificateEntry("ca-" + trustStore.size(), certificate);
      }
      var trustManagers =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trustManagers.init(trustStore);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trustManagers.getTrustManagers(), null);
      return context.getSocketFactory();
    } catch (IOException | GeneralSecurityException e) {
      throw new ConfigException("cannot trust the certificates of tls.ca_file: " + e, e);
    }
  }
}
