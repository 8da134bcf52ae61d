package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import redis.clients.jedis.HostAndPort;

/**
 * A stock client that increments counters, with the settings that {@code docs/clients.md} gives for
 * planned restarts.
 */
record CounterClient(Increment increment, AutoCloseable resource) implements AutoCloseable {
  /** Sends {@code INCR}, and throws whatever error reaches the application. */
  interface Increment {
    long incrementCounter(String key) throws IOException;
  }

  static CounterClient connectJedis(List<Address> seeds) {
    var client =
        redis.clients.jedis.RedisClusterClient.builder()
            .nodes(
                seeds.stream()
                    .map(seed -> new HostAndPort(seed.host(), seed.port()))
                    .collect(Collectors.toSet()))
            .build();
    return new CounterClient(client::incr, client);
  }

  static CounterClient connectLettuce(List<Address> seeds) {
    RedisClusterClient client = createLettuceClient(seeds);
    return new CounterClient(client.connect().sync()::incr, client);
  }

  static RedisClusterClient createLettuceClient(List<Address> seeds) {
    RedisClusterClient client =
        RedisClusterClient.create(
            seeds.stream().map(seed -> RedisURI.create(seed.host(), seed.port())).toList());
    client.setOptions(
        ClusterClientOptions.builder()
            .topologyRefreshOptions(
                ClusterTopologyRefreshOptions.builder()
                    .dynamicRefreshSources(false)
                    .adaptiveRefreshTriggersTimeout(Duration.ofMillis(100))
                    .build())
            .build());
    return client;
  }

  /** Starts a program that answers each command line on standard input with one line. */
  static CounterClient startProgram(List<String> command) throws IOException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    return new CounterClient(key -> exchangeLine(process, "INCR " + key), process::destroyForcibly);
  }

  @Override
  public void close() throws Exception {
    resource.close();
  }

  private static long exchangeLine(Process process, String command) throws IOException {
    process.outputWriter(UTF_8).append(command).append('\n').flush();
    String line;
    do {
      line = process.inputReader(UTF_8).readLine();
    } while (line != null && line.startsWith("-> Redirected"));
    return Long.parseLong(line);
  }
}
