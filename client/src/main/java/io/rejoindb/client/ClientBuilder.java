package io.rejoindb.client;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Configures a {@link RejoinClient}. Only the seeds are required. */
public final class ClientBuilder {
  private @Nullable Supplier<? extends Collection<String>> seedSupplier;
  private @Nullable Supplier<byte[][]> authRequest;
  private @Nullable Supplier<Optional<SslContext>> sslContext;
  private @Nullable String clusterId;
  private List<Watermark> watermarks = List.of();
  private Duration timeout = Duration.ofSeconds(10);
  private int ioThreadCount = Runtime.getRuntime().availableProcessors() >= 8 ? 2 : 1;
  private int maxQueuedCalls = 65_536;

  ClientBuilder() {}

  /** Sets the {@code HOST:PORT} of some replicas, from which the client learns all others. */
  public ClientBuilder seeds(String... addresses) {
    if (addresses.length == 0) {
      throw new IllegalArgumentException("addresses must not be empty");
    }
    List<String> seeds = List.of(addresses);
    seeds.forEach(ServerAddress::parse);
    return seeds(() -> seeds);
  }

  /**
   * Sets a source of current {@code HOST:PORT} seeds. It is called again while a group is
   * unreachable, so the client recovers even if every address has changed. It may block.
   */
  public ClientBuilder seeds(Supplier<? extends Collection<String>> supplier) {
    this.seedSupplier = supplier;
    return this;
  }

  /** Sets the credential for {@code AUTH}. */
  public ClientBuilder credential(String user, String password) {
    byte[][] request = Arguments.encodeAll("AUTH", user, password);
    this.authRequest = () -> request;
    return this;
  }

  /**
   * Like {@link #credential(String, String)}. Each new connection asks {@code passwordSupplier}, on
   * an I/O thread, and fails if that throws.
   */
  public ClientBuilder credential(String user, Supplier<String> passwordSupplier) {
    this.authRequest = () -> Arguments.encodeAll("AUTH", user, passwordSupplier.get());
    return this;
  }

  /** Enables TLS with host name verification, trusting the certificates in a PEM file. */
  public ClientBuilder tls(Path trustedCertificatesFile) {
    try {
      return tls(
          SslContextBuilder.forClient().trustManager(trustedCertificatesFile.toFile()).build());
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Enables TLS with host name verification, and with the caller's client context. */
  public ClientBuilder tls(SslContext sslContext) {
    return tls(() -> sslContext);
  }

  /** Like {@link #tls(SslContext)}. Each new connection asks {@code supplier}, on an I/O thread. */
  public ClientBuilder tls(Supplier<SslContext> supplier) {
    return optionalTls(() -> Optional.of(supplier.get()));
  }

  /** Like {@link #tls(Supplier)}, but a connection uses plain text if there is no context. */
  public ClientBuilder optionalTls(Supplier<Optional<SslContext>> supplier) {
    this.sslContext = supplier;
    return this;
  }

  /** Pins the cluster id. By default the client pins the id of the first seed that answers. */
  public ClientBuilder clusterId(String clusterId) {
    this.clusterId = clusterId.strip().toLowerCase(Locale.ROOT);
    return this;
  }

  /** Sets the result of an earlier client's {@link RejoinClient#getWatermarks}. */
  public ClientBuilder watermarks(List<Watermark> watermarks) {
    this.watermarks = List.copyOf(watermarks);
    return this;
  }

  /** Sets the default timeout of a call, which covers all its attempts. Default: 10 s. */
  public ClientBuilder timeout(Duration timeout) {
    this.timeout = ClientSettings.checkTimeout(timeout);
    return this;
  }

  /**
   * Sets the number of I/O threads, each with its own connections. Up to as many again start for
   * large messages. Default: 1; 2 from 8 cores.
   */
  public ClientBuilder ioThreadCount(int ioThreadCount) {
    this.ioThreadCount = checkPositive("ioThreadCount", ioThreadCount);
    return this;
  }

  /**
   * Sets the capacity of each queue of calls (per I/O thread, group and connection). Further calls
   * fail at once with a {@link NotAppliedException}. Default: 65,536.
   */
  public ClientBuilder maxQueuedCalls(int maxQueuedCalls) {
    this.maxQueuedCalls = checkPositive("maxQueuedCalls", maxQueuedCalls);
    return this;
  }

  /** Returns a client. It opens no connection before its first call. */
  public RejoinClient build() {
    return new RejoinClient(
        createSettings(), new ClusterIdentity(clusterId, watermarks), ioThreadCount);
  }

  /**
   * Returns a factory of engines, for a proxy with its own event loops. It ignores {@link
   * #ioThreadCount} and {@link #maxQueuedCalls}.
   */
  public EngineFactory buildEngineFactory() {
    return new EngineFactory(createSettings(), new ClusterIdentity(clusterId, watermarks));
  }

  private ClientSettings createSettings() {
    if (seedSupplier == null) {
      throw new IllegalStateException("seeds must be set before build()");
    }
    return new ClientSettings(seedSupplier, authRequest, sslContext, timeout, maxQueuedCalls);
  }

  private static int checkPositive(String name, int value) {
    if (value < 1) {
      throw new IllegalArgumentException(name + " must be positive, got " + value);
    }
    return value;
  }
}
