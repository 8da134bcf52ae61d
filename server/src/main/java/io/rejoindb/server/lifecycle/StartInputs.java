package io.rejoindb.server.lifecycle;

import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.LoadedSecrets;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.transport.TransportSecurity;
import java.util.List;

/** What a process needs from its files and from DNS before it binds a port or opens its volume. */
record StartInputs(
    ClusterConfig config,
    List<GroupId> groups,
    LoadedSecrets secrets,
    TransportSecurity security,
    AddressBook addressBook,
    ListenAddresses addresses) {

  /**
   * Reads and validates all inputs.
   *
   * @throws TemporaryConfigException if a later attempt may succeed
   * @throws ConfigException if an operator must correct one of them
   */
  static StartInputs read(ServerOptions options) {
    ClusterConfig config = ClusterConfig.load(options.configFile());
    List<GroupId> groups = findGroups(config, options);
    LoadedSecrets secrets = new LoadedSecrets(config.getSecrets());
    TransportSecurity security = TransportSecurity.create(config);
    AddressBook addressBook = openAddressBook(config, options);
    ListenAddresses addresses = ListenAddresses.resolve(options, addressBook);
    if (!addresses.host().isLoopbackAddress()) {
      config.requireTlsChoice("a process that listens on " + addresses.host().getHostAddress());
    }
    security.setAdvertisedHost(addresses.advertisedAddress().host());
    return new StartInputs(config, groups, secrets, security, addressBook, addresses);
  }

  private static List<GroupId> findGroups(ClusterConfig config, ServerOptions options) {
    MemberName name = options.name();
    List<GroupId> groups = config.getLayout().getGroupsOf(name);
    // A StatefulSet cannot omit the ordinal of such a witness.
    boolean isIdleWitness = config.getLayout().isIdleWitness(name);
    if (groups.isEmpty() && !isIdleWitness) {
      throw new ConfigException(
          "--name %s is not a member of the cluster in %s; its names have the form %s"
              .formatted(
                  name, config.getFile(), config.getLayout().getMemberName(new GroupId(0), 0)));
    }
    boolean witness = isIdleWitness || config.getLayout().isWitness(name);
    if (witness != (options.kind() == MemberKind.WITNESS)) {
      throw new ConfigException(
          "--name %s must be started with the %s command"
              .formatted(name, witness ? "witness" : "replica"));
    }
    return groups;
  }

  /** A scheduler rewrites the address file at any time, so each of its errors is temporary. */
  private static AddressBook openAddressBook(ClusterConfig config, ServerOptions options) {
    try {
      return AddressBook.open(config, options.addressFile());
    } catch (ConfigException invalid) {
      throw new TemporaryConfigException(String.valueOf(invalid.getMessage()), invalid);
    }
  }
}
