package io.rejoindb.testbed.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.rejoindb.client.ClientBuilder;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.FileReloader;
import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Configures the Java client from a cluster's configuration. */
public final class ClusterClients {
  private ClusterClients() {}

  /**
   * Returns a builder with the cluster's id, its TLS settings, the application credential if its
   * password file is present, and seeds that follow the address file. Each new connection uses the
   * current password and certificate authorities.
   *
   * @param addressFile replaces the configured address file
   */
  public static ClientBuilder createBuilder(ClusterConfig config, @Nullable Path addressFile) {
    return createBuilder(config, addressFile, AccessRole.APPLICATION);
  }

  /** Returns a builder with the credential of {@code role}, if its password file is present. */
  public static ClientBuilder createBuilder(
      ClusterConfig config, @Nullable Path addressFile, AccessRole role) {
    ClientBuilder builder = createAnonymousBuilder(config, addressFile);
    if (Files.exists(config.getSecrets().getPasswordFile(role))) {
      builder.credential(
          role.getUserName(),
          new ReloadedValue<>(() -> config.getSecrets().readPassword(role), text -> text));
    }
    config
        .findTlsFiles()
        .map(TlsFiles::caFile)
        .ifPresent(file ->
            builder.tls(
                new ReloadedValue<>(
                    () -> TextFiles.readText(file), text -> createContext(file, text))));
    return builder;
  }

  /**
   * Returns a builder that reads the application's password and the authorities only once. The load
   * generator needs it, because it also runs around the clients of earlier releases.
   */
  public static ClientBuilder createBuilderWithFixedSecrets(ClusterConfig config) {
    ClientBuilder builder = createAnonymousBuilder(config, null);
    AccessRole role = AccessRole.APPLICATION;
    if (Files.exists(config.getSecrets().getPasswordFile(role))) {
      builder.credential(role.getUserName(), config.getSecrets().readPassword(role));
    }
    config.findTlsFiles().ifPresent(files -> builder.tls(files.caFile()));
    return builder;
  }

  private static ClientBuilder createAnonymousBuilder(
      ClusterConfig config, @Nullable Path addressFile) {
    AddressBook addresses = AddressBook.open(config, addressFile);
    return RejoinClient.builder()
        .seeds(() -> listSeeds(config, addresses))
        .clusterId(config.getClusterId().toString());
  }

  private static List<String> listSeeds(ClusterConfig config, AddressBook addresses) {
    addresses.reload();
    return addresses.getAddresses().entrySet().stream()
        .filter(entry -> !config.getLayout().isWitness(entry.getKey()))
        .map(entry -> entry.getValue().toString())
        .toList();
  }

  private static SslContext createContext(Path file, String certificates) {
    try {
      return SslContextBuilder.forClient()
          .trustManager(new ByteArrayInputStream(certificates.getBytes(UTF_8)))
          .build();
    } catch (SSLException | IllegalArgumentException invalid) {
      throw new ConfigException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  /** Rereads a file at each use, and keeps its last valid content. */
  private static final class ReloadedValue<T> implements Supplier<T> {
    private final FileReloader reloader;
    private String text;
    private T value;

    ReloadedValue(Supplier<String> reader, Function<String, T> parser) {
      text = reader.get();
      value = parser.apply(text);
      reloader =
          new FileReloader(
              () -> replaceText(reader.get(), parser),
              () -> {},
              error -> System.err.println("rejoindb: " + error));
    }

    @Override
    public synchronized T get() {
      reloader.reloadFile();
      return value;
    }

    private boolean replaceText(String current, Function<String, T> parser) {
      if (current.equals(text)) {
        return false;
      }
      value = parser.apply(current);
      text = current;
      return true;
    }
  }
}
