package io.rejoindb.cli;

import io.rejoindb.cli.options.ConfigOption;
import io.rejoindb.cli.options.PositiveIntegerConverter;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.gateway.ordering.CommandOrder;
import io.rejoindb.gateway.process.GatewayMain;
import io.rejoindb.gateway.process.GatewayOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code rejoindb gateway}. */
@Command(
    name = "gateway",
    description = "Run a gateway: one address at which the cluster looks like a standalone Valkey.",
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      " 0:Stopped by SIGTERM or SIGINT.",
      " 1:A port cannot be bound.",
      " 2:Invalid command line or configuration.",
      " 3:Out of memory.",
      "70:Internal error."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class GatewayCommand implements Callable<Integer> {
  private static final int MAX_THREAD_COUNT = 64;
  private static final Duration MAX_TIMEOUT = Duration.ofMinutes(5);

  @Mixin ConfigOption configOption;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Listen on PORT (clients) and PORT+2 (HTTP).")
  Address listenAddress;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "An address file to use instead of the configured one.")
  @Nullable Path addressFile;

  @Option(
      names = "--namespace",
      paramLabel = "NAME",
      description =
          "Serve a keyspace of this name that lives in one slot, where any keys can share a transaction.")
  @Nullable String namespaceName;

  @Option(
      names = "--order",
      paramLabel = "SCOPE",
      description =
          "Which pipelined commands take effect in order: those on one slot (slot, the default), or all of a connection (connection).")
  CommandOrder order = CommandOrder.SLOT;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "How long a command is retried before it fails (default: 10s).")
  Duration timeout = Duration.ofSeconds(10);

  @Option(
      names = "--threads",
      paramLabel = "N",
      converter = PositiveIntegerConverter.class,
      description =
          "Event loops, each with its own connections to the replicas (default: half of the CPUs, from 1 to 4).")
  int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (timeout.toMillis() < 1 || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new ConfigException("--timeout must be from 1ms to 5m");
    }
    if (threadCount > MAX_THREAD_COUNT) {
      throw new ConfigException("--threads must be at most " + MAX_THREAD_COUNT);
    }
    GatewayOptions options =
        new GatewayOptions(
            listenAddress, addressFile, parseNamespace(), order, timeout, threadCount);
    GatewayMain.run(configOption.loadConfig(), options);
    return 0;
  }

  private @Nullable Namespace parseNamespace() {
    try {
      return namespaceName == null ? null : Namespace.parse(namespaceName);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigException("--namespace: " + invalid.getMessage(), invalid);
    }
  }
}
