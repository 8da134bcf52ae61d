package io.rejoindb.acceptance.clients;

import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.resource.ClientResources;
import io.netty.resolver.DefaultAddressResolverGroup;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.Address;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.springframework.data.redis.connection.RedisClusterConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceClientConfiguration;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import org.springframework.data.redis.core.StringRedisTemplate;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.builders.ClusterClientBuilder;

/** Java clients with the settings that {@code docs/clients.md} gives for failures. */
final class RecoveringClients {
  private static final Duration LETTUCE_TIMEOUT = Duration.ofSeconds(1);

  /** Resolves names through the JVM. Its threads are daemons. */
  private static final ClientResources LETTUCE_RESOURCES =
      ClientResources.builder().addressResolverGroup(DefaultAddressResolverGroup.INSTANCE).build();

  private static final ClusterClientOptions LETTUCE_OPTIONS =
      ClusterClientOptions.builder()
          .socketOptions(SocketOptions.builder().connectTimeout(Duration.ofMillis(500)).build())
          .topologyRefreshOptions(
              ClusterTopologyRefreshOptions.builder()
                  .dynamicRefreshSources(false)
                  .enablePeriodicRefresh(Duration.ofSeconds(1))
                  .adaptiveRefreshTriggersTimeout(Duration.ofMillis(100))
                  .build())
          .build();

  private RecoveringClients() {}

  static CounterClient connectJedis(List<Address> seeds) {
    var client = createJedisClient(seeds);
    return new CounterClient(client::incr, client);
  }

  static CounterClient connectRefreshingJedis(List<Address> seeds) {
    var client = createRefreshingJedisClient(seeds);
    return new CounterClient(client::incr, client);
  }

  static redis.clients.jedis.RedisClusterClient createRefreshingJedisClient(List<Address> seeds) {
    return createJedisBuilder(seeds).topologyRefreshPeriod(Duration.ofSeconds(1)).build();
  }

  /** Omits the periodic refresh, which only pipelines need. */
  static redis.clients.jedis.RedisClusterClient createJedisClient(List<Address> seeds) {
    return createJedisBuilder(seeds).build();
  }

  private static ClusterClientBuilder<redis.clients.jedis.RedisClusterClient> createJedisBuilder(
      List<Address> seeds) {
    boolean hasShortTimeouts = System.getenv(ClientLibrary.SHORT_TIMEOUTS_VARIABLE) != null;
    return redis.clients.jedis.RedisClusterClient.builder()
        .nodes(
            seeds.stream()
                .map(seed -> new HostAndPort(seed.host(), seed.port()))
                .collect(Collectors.toSet()))
        .clientConfig(
            DefaultJedisClientConfig.builder()
                .connectionTimeoutMillis(500)
                .socketTimeoutMillis(hasShortTimeouts ? 1_000 : 3_000)
                .build())
        .maxTotalRetriesDuration(Duration.ofSeconds(hasShortTimeouts ? 4 : 10));
  }

  static CounterClient connectLettuce(List<Address> seeds) {
    RedisClusterClient client = createLettuceClient(seeds, LETTUCE_TIMEOUT);
    return new CounterClient(client.connect().sync()::incr, client);
  }

  static RedisClusterClient createLettuceClient(List<Address> seeds, Duration timeout) {
    RedisClusterClient client =
        RedisClusterClient.create(
            LETTUCE_RESOURCES,
            seeds.stream()
                .map(seed ->
                    RedisURI.Builder.redis(seed.host(), seed.port()).withTimeout(timeout).build())
                .toList());
    client.setOptions(LETTUCE_OPTIONS);
    return client;
  }

  static CounterClient connectSpring(List<Address> seeds) {
    LettuceConnectionFactory factory = startSpringFactory(seeds);
    return new CounterClient(
        new StringRedisTemplate(factory).opsForValue()::increment, factory::destroy);
  }

  static LettuceConnectionFactory startSpringFactory(List<Address> seeds) {
    LettuceConnectionFactory factory =
        new LettuceConnectionFactory(
            new RedisClusterConfiguration(seeds.stream().map(Address::toString).toList()),
            LettuceClientConfiguration.builder()
                .clientResources(LETTUCE_RESOURCES)
                .clientOptions(LETTUCE_OPTIONS)
                .commandTimeout(LETTUCE_TIMEOUT)
                .build());
    factory.start();
    return factory;
  }

  static CounterClient connectJavaClient(List<Address> seeds) {
    RejoinClient client =
        RejoinClient.builder()
            .seeds(seeds.stream().map(Address::toString).toArray(String[]::new))
            .build();
    return new CounterClient(key -> client.execute(Commands.increment(key, 1)), client);
  }
}
