package io.rejoindb.backup.valkey;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.export.RdbSource;
import io.rejoindb.backup.export.ScratchDirectory;
import io.rejoindb.backup.valkey.ClusterNodes.Primary;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** The snapshots of a running server, or of every primary of its cluster. */
public final class ValkeySource {
  private static final int CONNECT_TIMEOUT_MILLIS = 10_000;

  /** Valkey's own {@code repl-timeout}. */
  private static final int READ_TIMEOUT_MILLIS = 60_000;

  private static final long PROGRESS_BYTES = 256 << 20;

  private interface Call<T> {
    T run(ValkeyConnection connection) throws IOException;
  }

  private final ValkeyUrl url;
  private final @Nullable String password;
  private final @Nullable SSLSocketFactory tlsSockets;
  private final Consumer<String> progress;

  /** {@code trustedCertificatesFile} is null to trust the JDK's certificate authorities. */
  public ValkeySource(
      ValkeyUrl url,
      @Nullable String password,
      @Nullable Path trustedCertificatesFile,
      Consumer<String> progress) {
    this.url = url;
    this.password = password;
    this.progress = progress;
    tlsSockets = url.usesTls() ? createTlsSockets(trustedCertificatesFile) : null;
  }

  /** Writes the snapshots to {@code directory}. */
  public List<RdbSource> fetchSnapshots(ScratchDirectory directory) throws IOException {
    List<Primary> primaries = fetchPrimaries();
    List<RdbSource> snapshots = new ArrayList<>();
    for (Primary primary : primaries) {
      Address address = primary.address();
      Path file = directory.allocateFile(".rdb");
      snapshots.add(new RdbSource(file, address.toString(), primary.parseSlots()));
      progress.accept("Fetching a snapshot from " + address);
      var _ = callServer(address, connection -> copySnapshot(connection, file));
    }
    if (!fetchPrimaries().equals(primaries)) {
      throw new AdminException(
          "slots of the source's cluster changed their owner during the snapshots; run the import again");
    }
    return snapshots;
  }

  private List<Primary> fetchPrimaries() {
    if (!callServer(url.address(), connection -> connection.callCommand("INFO", "cluster"))
        .contains("cluster_enabled:1")) {
      return List.of(new Primary(url.address(), SlotSet.ALL.toString()));
    }
    List<Primary> primaries = fetchClusterNodes(url.address());
    // Only the two owners of a migrating slot list it.
    for (Primary primary : primaries) {
      if (!listSlots(fetchClusterNodes(primary.address())).equals(listSlots(primaries))) {
        throw new AdminException(
            "%s and %s disagree on the owners of their cluster's slots; run the import again"
                .formatted(url.address(), primary.address()));
      }
    }
    return primaries;
  }

  private static List<String> listSlots(List<Primary> primaries) {
    return primaries.stream().map(Primary::slots).toList();
  }

  private List<Primary> fetchClusterNodes(Address address) {
    return callServer(
        address,
        connection ->
            ClusterNodes.parsePrimaries(
                connection.callCommand("CLUSTER", "NODES"), address.host()));
  }

  private long copySnapshot(ValkeyConnection connection, Path file) throws IOException {
    connection.waitForRunningSnapshot(
        () -> progress.accept("Waiting for a snapshot that the source began earlier"));
    AtomicLong totalBytes = new AtomicLong();
    try (OutputStream target = Files.newOutputStream(file)) {
      connection.copySnapshot(
          target,
          partBytes -> {
            if (totalBytes.addAndGet(partBytes) % PROGRESS_BYTES < partBytes) {
              progress.accept("Fetched %d MiB".formatted(totalBytes.get() >> 20));
            }
          });
    }
    return totalBytes.get();
  }

  private <T> T callServer(Address address, Call<T> call) {
    try (Socket plainSocket = new Socket()) {
      plainSocket.connect(
          new InetSocketAddress(address.host(), address.port()), CONNECT_TIMEOUT_MILLIS);
      plainSocket.setSoTimeout(READ_TIMEOUT_MILLIS);
      Socket socket = startTls(plainSocket, address);
      ValkeyConnection connection =
          new ValkeyConnection(socket.getInputStream(), socket.getOutputStream());
      if (password != null) {
        connection.callCommand("AUTH", url.user() == null ? "default" : url.user(), password);
      }
      return call.run(connection);
    } catch (IOException failure) {
      Object cause = failure instanceof ProtocolException ? failure.getMessage() : failure;
      throw new AdminException("cannot fetch a snapshot from " + address + ": " + cause, failure);
    }
  }

  private Socket startTls(Socket plainSocket, Address address) throws IOException {
    if (tlsSockets == null) {
      return plainSocket;
    }
    SSLSocket socket =
        (SSLSocket) tlsSockets.createSocket(plainSocket, address.host(), address.port(), true);
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    socket.setSSLParameters(parameters);
    return socket;
  }

  private static SSLSocketFactory createTlsSockets(@Nullable Path trustedCertificatesFile) {
    try {
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (trustedCertificatesFile != null) {
        builder.trustManager(trustedCertificatesFile.toFile());
      }
      return ((JdkSslContext) builder.build()).context().getSocketFactory();
    } catch (SSLException | IllegalArgumentException invalid) {
      throw new ConfigException("--source-ca: " + invalid.getMessage(), invalid);
    }
  }
}
