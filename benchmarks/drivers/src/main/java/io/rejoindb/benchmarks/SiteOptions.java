package io.rejoindb.benchmarks;

import io.rejoindb.config.AccessRole;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The groups of another system, which run at the addresses of a RejoinDB configuration. */
@SuppressWarnings("NullAway.Init") // picocli calls the setter.
final class SiteOptions {
  private ClusterConfig config;

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "A cluster.toml with the groups, addresses and TLS authority of that system.")
  void loadConfig(Path file) {
    config = ClusterConfig.load(file);
  }

  ClusterLayout getLayout() {
    return config.getLayout();
  }

  List<Address> listAddresses(GroupId group) {
    AddressBook addresses = AddressBook.open(config, null);
    return getLayout().getMembers(group).stream()
        .map(member -> addresses.findAddress(member).orElseThrow())
        .toList();
  }

  String readPassword() {
    return config.getSecrets().readPassword(AccessRole.APPLICATION);
  }

  @Nullable Path findCaFile() {
    return config.findTlsFiles().map(TlsFiles::caFile).orElse(null);
  }
}
