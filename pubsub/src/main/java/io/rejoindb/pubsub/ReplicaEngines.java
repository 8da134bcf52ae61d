package io.rejoindb.pubsub;

import io.netty.channel.epoll.EpollSocketChannel;
import io.rejoindb.client.EngineFactory;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.TransportSecurity;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** How a server process reaches the replicas as their client. */
public final class ReplicaEngines {
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);

  private ReplicaEngines() {}

  public static EngineFactory createFactory(
      ClusterConfig config, AddressBook addresses, TransportSecurity security, Duration timeout) {
    return RejoinClient.builder()
        .seeds(() -> listReplicas(addresses).stream().map(Address::toString).toList())
        .clusterId(config.getClusterId().toString())
        .timeout(timeout)
        .optionalTls(security::findOutboundContext)
        .buildEngineFactory();
  }

  /** Starts the event loop of a {@link MessageHub}. */
  public static MessageHub.Network createNetwork(
      ClusterConfig config, AddressBook addresses, TransportSecurity security) {
    EngineFactory factory = createFactory(config, addresses, security, READ_TIMEOUT);
    return new MessageHub.Network(
        factory, factory.createHost(Channels.createEventLoop("pubsub"), EpollSocketChannel.class));
  }

  public static List<Address> listReplicas(AddressBook addresses) {
    return addresses.getAddresses().entrySet().stream()
        .filter(entry -> !addresses.getLayout().isWitness(entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }
}
