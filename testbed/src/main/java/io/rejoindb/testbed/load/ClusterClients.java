package io.rejoindb.testbed.load;

import io.rejoindb.client.ClientBuilder;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Configures the Java client from a cluster's configuration. */
public final class ClusterClients {
  private ClusterClients() {}

  /**
   * Returns a builder with the cluster's id, its TLS settings, the application credential if its
   * password file is present, and seeds that follow the address file.
   *
   * @param addressFile replaces the configured address file
   */
  public static ClientBuilder createBuilder(ClusterConfig config, @Nullable Path addressFile) {
    return createBuilder(config, addressFile, AccessRole.APPLICATION);
  }

  /** Returns a builder with the credential of {@code role}, if its password file is present. */
  public static ClientBuilder createBuilder(
      ClusterConfig config, @Nullable Path addressFile, AccessRole role) {
    AddressBook addresses = AddressBook.open(config, addressFile);
    ClientBuilder builder =
        RejoinClient.builder()
            .seeds(() -> listSeeds(config, addresses))
            .clusterId(config.getClusterId().toString());
    if (Files.exists(config.getSecrets().getPasswordFile(role))) {
      builder.credential(role.getUserName(), config.getSecrets().readPassword(role));
    }
    config.findTlsFiles().ifPresent(files -> builder.tls(files.caFile()));
    return builder;
  }

  private static List<String> listSeeds(ClusterConfig config, AddressBook addresses) {
    addresses.reload();
    return addresses.getAddresses().entrySet().stream()
        .filter(entry -> !config.getLayout().isWitness(entry.getKey()))
        .map(entry -> entry.getValue().toString())
        .toList();
  }
}
