package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.api.async.RedisAsyncCommands;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;

/**
 * Five libraries, with their default settings, increment counters of their own through a gateway.
 * Each expects every reply to be the next number, so an error, a reordering, a hole or a repeat
 * ends it.
 */
class GatewayLibrariesTest {
  private static final int STEP_COUNT = 10;

  @RegisterExtension final Clusters clusters = new Clusters();

  private final Map<String, Future<?>> trafficByLibrary = new LinkedHashMap<>();
  private final List<Process> programs = new ArrayList<>();
  private volatile boolean isStopped;
  private RejoinClient observer;

  @Test
  void librariesSeeNoFaultOfARollALeaderKillOrASlotMove() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Map.of()));
    observer = clusters.connect(cluster);
    Address gateway = cluster.startGateway().getAddress();
    clusters.closeLater(() -> isStopped = true);
    startProgram("redis-py", ClientLibrary.createPythonCommand("gateway_traffic.py"), gateway);
    for (String library : List.of("ioredis", "node-redis")) {
      startProgram(
          library, ClientLibrary.createNodeCommand("gateway-traffic.js", library), gateway);
    }
    startTraffic("jedis", () -> runJedis(gateway));
    startTraffic("lettuce", () -> runLettuce(gateway));
    waitForProgress();

    for (MemberName name : cluster.getLocalNames()) {
      cluster.getProcess(name).stop();
      restartMember(cluster, name);
    }
    for (int round = 0; round < 4; round++) {
      MemberName leader = cluster.waitForLeader(new GroupId(round % 2));
      cluster.getProcess(leader).kill();
      waitForProgress();
      restartMember(cluster, leader);
    }
    // The slots of {b} and {c}, and then also those of {a} and {d}.
    for (String move : List.of("3300,7365 1", "3300,7365,11298,15495 0", "3300,15495 1")) {
      List<String> words = List.of(move.split(" ", -1));
      Path config = cluster.getConfig().getFile();
      Cli.assertSucceeds(
          "move-slots", "--config", config, "--slots", words.get(0), "--to", words.get(1));
      waitForProgress();
    }

    isStopped = true;
    for (Process program : programs) {
      program.getOutputStream().close();
    }
    for (Map.Entry<String, Future<?>> traffic : trafficByLibrary.entrySet()) {
      traffic.getValue().get();
      System.out.println(traffic.getKey() + ": " + readCount(traffic.getKey()) + " per counter");
    }
  }

  private void restartMember(LocalCluster cluster, MemberName name) throws Exception {
    cluster.start(name);
    cluster.waitUntilHealthy();
    waitForProgress();
  }

  private void waitForProgress() throws Exception {
    for (Map.Entry<String, Future<?>> traffic : trafficByLibrary.entrySet()) {
      String library = traffic.getKey();
      long targetCount = readCount(library) + 2 * STEP_COUNT;
      Conditions.waitUntil(
          "the progress of " + library,
          () -> traffic.getValue().isDone() || readCount(library) >= targetCount);
      if (traffic.getValue().isDone()) {
        throw new AssertionError(library + " has ended with " + traffic.getValue().get());
      }
    }
  }

  private long readCount(String library) {
    return observer
        .execute(Commands.get(listKeys(library).getFirst()))
        .map(value -> Long.parseLong(new String(value, StandardCharsets.UTF_8)))
        .orElse(0L);
  }

  private static List<String> listKeys(String library) {
    return Stream.of("a", "b", "c", "d").map(tag -> "{" + tag + "}:" + library).toList();
  }

  private void startProgram(String library, Stream<String> command, Address gateway)
      throws IOException {
    Path logFile = clusters.createDirectory().resolve(library + ".log");
    Process process =
        new ProcessBuilder(Stream.concat(command, Stream.of(gateway.toString())).toList())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    programs.add(process);
    clusters.closeLater(process::destroyForcibly);
    startTraffic(
        library,
        () -> {
          int exitCode = process.waitFor();
          assertThat(Files.readString(logFile)).as("the output of " + library).isEmpty();
          return assertThat(exitCode).isZero();
        });
  }

  private void startTraffic(String library, Callable<?> traffic) {
    FutureTask<?> task = new FutureTask<>(traffic);
    trafficByLibrary.put(library, task);
    Thread.ofPlatform().name(library).daemon().start(task);
  }

  private long runJedis(Address gateway) throws InterruptedException {
    List<String> keys = listKeys("jedis");
    long count = 0;
    try (Jedis jedis = new Jedis(gateway.host(), gateway.port())) {
      while (!isStopped) {
        Pipeline pipeline = jedis.pipelined();
        List<Object> expected = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
          count++;
          for (String key : keys) {
            pipeline.incr(key);
            pipeline.get(key);
            expected.addAll(List.of(count, Long.toString(count)));
          }
        }
        assertThat(pipeline.syncAndReturnAll()).isEqualTo(expected);
        count++;
        for (String key : keys) {
          jedis.watch(key);
          try (var transaction = jedis.multi()) {
            transaction.incr(key);
            assertThat(transaction.exec()).containsExactly(count);
          }
        }
        assertThat(jedis.keys("*:jedis")).containsExactlyInAnyOrderElementsOf(keys);
        Thread.sleep(5);
      }
    }
    return count;
  }

  private long runLettuce(Address gateway) throws InterruptedException {
    String[] keys = listKeys("lettuce").toArray(String[]::new);
    long count = 0;
    try (RedisClient client = RedisClient.create("redis://" + gateway)) {
      RedisAsyncCommands<String, String> commands = client.connect().async();
      while (!isStopped) {
        List<CompletableFuture<?>> checks = new ArrayList<>();
        for (int step = 0; step < STEP_COUNT; step++) {
          long expected = ++count;
          for (String key : keys) {
            checks.add(
                commands
                    .incr(key)
                    .thenAccept(value -> assertThat(value).isEqualTo(expected))
                    .toCompletableFuture());
          }
          checks.add(
              commands
                  .mget(keys)
                  .thenAccept(values ->
                      assertThat(values)
                          .extracting(KeyValue::getValue)
                          .containsOnly(Long.toString(expected)))
                  .toCompletableFuture());
        }
        checks.forEach(CompletableFuture::join);
        Thread.sleep(5);
      }
    }
    return count;
  }
}
