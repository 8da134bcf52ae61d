package io.rejoindb.benchmarks;

import io.lettuce.core.RedisURI;
import io.lettuce.core.SocketOptions;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.resource.ClientResources;
import io.netty.resolver.DefaultAddressResolverGroup;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import io.rejoindb.testbed.load.SenderPool;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;

/**
 * Sends {@code SET} and {@code GET} through Redis Cluster libraries, with the settings of {@code
 * docs/clients.md}. Every error that a library passes on is a failed request.
 */
record StockClients(List<Address> seeds, String password, int clientCount) {
  private static final String USER_NAME = AccessRole.APPLICATION.getUserName();
  private static final int CONNECT_TIMEOUT_MILLIS = 500;
  private static final int COMMAND_TIMEOUT_MILLIS = 1_000;

  void addLettuceClients(SenderPool pool) {
    ClientResources resources =
        ClientResources.builder()
            .addressResolverGroup(DefaultAddressResolverGroup.INSTANCE)
            .build();
    ClusterClientOptions options =
        ClusterClientOptions.builder()
            .socketOptions(
                SocketOptions.builder()
                    .connectTimeout(Duration.ofMillis(CONNECT_TIMEOUT_MILLIS))
                    .build())
            .topologyRefreshOptions(
                ClusterTopologyRefreshOptions.builder()
                    .dynamicRefreshSources(false)
                    .enablePeriodicRefresh(Duration.ofSeconds(1))
                    .adaptiveRefreshTriggersTimeout(Duration.ofMillis(100))
                    .build())
            .build();
    List<RedisURI> uris = seeds.stream().map(this::createUri).toList();
    for (int index = 0; index < clientCount; index++) {
      RedisClusterClient client = RedisClusterClient.create(resources, uris);
      client.setOptions(options);
      var commands = client.connect(ByteArrayCodec.INSTANCE).async();
      pool.addSender(createSender(commands::set, commands::get), client::shutdown);
    }
  }

  void addJedisClients(SenderPool pool) {
    Executor executor = Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    for (int index = 0; index < clientCount; index++) {
      var client =
          redis.clients.jedis.RedisClusterClient.builder()
              .nodes(
                  seeds.stream()
                      .map(seed -> new HostAndPort(seed.host(), seed.port()))
                      .collect(Collectors.toSet()))
              .clientConfig(
                  DefaultJedisClientConfig.builder()
                      .user(USER_NAME)
                      .password(password)
                      .connectionTimeoutMillis(CONNECT_TIMEOUT_MILLIS)
                      .socketTimeoutMillis(COMMAND_TIMEOUT_MILLIS)
                      .build())
              .maxTotalRetriesDuration(Duration.ofSeconds(4))
              .build();
      pool.addSender(
          createSender(
              (key, value) -> CompletableFuture.supplyAsync(() -> client.set(key, value), executor),
              key -> CompletableFuture.supplyAsync(() -> client.get(key), executor)),
          client::close);
    }
  }

  private RedisURI createUri(Address seed) {
    return RedisURI.Builder.redis(seed.host(), seed.port())
        .withAuthentication(USER_NAME, password)
        .withTimeout(Duration.ofMillis(COMMAND_TIMEOUT_MILLIS))
        .build();
  }

  private static CommandSender createSender(
      BiFunction<byte[], byte[], CompletionStage<String>> setValue,
      Function<byte[], CompletionStage<byte[]>> getValue) {
    return (command, isWrite, callback) -> {
      CompletionStage<Reply> result =
          isWrite
              ? setValue.apply(command[1], command[2]).thenApply(Reply.SimpleString::new)
              : getValue
                  .apply(command[1])
                  .thenApply(value -> value == null ? Reply.NULL : Reply.bulk(value));
      result.whenComplete((reply, failure) -> {
        if (failure == null) {
          callback.onReply(reply);
        } else {
          callback.onFailure(Outcome.UNKNOWN, String.valueOf(failure.getMessage()));
        }
      });
    };
  }
}
