package io.rejoindb.acceptance.clients;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The libraries that have a program which answers each line {@code INCR key} with one line. */
public enum ClientLibrary {
  REJOINDB,
  JEDIS,
  JEDIS_WITH_TOPOLOGY_REFRESH,
  LETTUCE,
  SPRING_DATA_REDIS,
  IOREDIS,
  NODE_REDIS,
  REDIS_PY;

  /** If it is set, a program gives up on a reply sooner than {@code docs/clients.md} advises. */
  static final String SHORT_TIMEOUTS_VARIABLE = "REJOINDB_SHORT_TIMEOUTS";

  boolean hasShortTimeouts() {
    return this == JEDIS || this == IOREDIS || this == REDIS_PY;
  }

  /** Like {@link #createCommand}, with the timeouts that leave the server the least time. */
  List<String> createShortTimeoutCommand(List<Address> seeds) throws IOException {
    return Stream.concat(
            Stream.of("env", SHORT_TIMEOUTS_VARIABLE + "=1"), createCommand(seeds).stream())
        .toList();
  }

  /** Returns the command line of the program. */
  List<String> createCommand(List<Address> seeds) throws IOException {
    Stream<String> program =
        switch (this) {
          case REJOINDB, JEDIS, JEDIS_WITH_TOPOLOGY_REFRESH, LETTUCE, SPRING_DATA_REDIS ->
              createJavaCommand();
          case IOREDIS -> createNodeCommand("increment.js", "ioredis");
          case NODE_REDIS -> createNodeCommand("increment.js", "node-redis");
          case REDIS_PY -> createPythonCommand("increment.py");
        };
    return Stream.concat(program, seeds.stream().map(Address::toString)).toList();
  }

  private Stream<String> createJavaCommand() {
    return Stream.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xmx128m",
        "-XX:+UseSerialGC",
        "-XX:TieredStopAtLevel=1",
        "--enable-native-access=ALL-UNNAMED",
        "-Dorg.slf4j.simpleLogger.defaultLogLevel=off",
        "-cp",
        System.getProperty("java.class.path"),
        CounterProgram.class.getName(),
        name());
  }

  public static Stream<String> createNodeCommand(String scriptName, String argument) {
    Path directory = Cli.ROOT.resolve("acceptance/src/test/node");
    ExternalPrograms.requireInstalled(
        "ioredis and node-redis", Files.exists(directory.resolve("node_modules")));
    return Stream.of("node", directory.resolve(scriptName).toString(), argument);
  }

  public static Stream<String> createPythonCommand(String scriptName) throws IOException {
    String python = System.getenv().getOrDefault("REJOINDB_CLIENT_PYTHON", "python3");
    ExternalPrograms.requireInstalled(
        "redis-py", ExternalPrograms.runProgram("env", python, "-c", "import redis"));
    return Stream.of(
        python, Cli.ROOT.resolve("acceptance/src/test/python").resolve(scriptName).toString());
  }
}
