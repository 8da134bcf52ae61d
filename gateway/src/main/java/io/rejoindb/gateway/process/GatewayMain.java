package io.rejoindb.gateway.process;

import io.netty.channel.Channel;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.FileReloader;
import io.rejoindb.platform.disk.HugeCodePages;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs a gateway as the only job of this JVM. */
public final class GatewayMain {
  private static final int INTERNAL_ERROR_EXIT_CODE = 70;
  private static final long RELOAD_INTERVAL_MILLIS = 1_000;

  /** Bounds the exit if standard error is a full pipe. */
  private static final long LOG_TIMEOUT_SECONDS = 2;

  private final GatewayLog log = new GatewayLog();
  private final CompletableFuture<Integer> exitCode = new CompletableFuture<>();
  private final Gateway gateway;

  private GatewayMain(ClusterConfig config, GatewayOptions options) {
    gateway =
        new Gateway(config, options, event -> log.logEvent(event.kind().name(), event.detail()));
  }

  /** Serves until SIGTERM or SIGINT, and then halts the JVM. Returns only by an exception. */
  public static void run(ClusterConfig config, GatewayOptions options)
      throws IOException, InterruptedException {
    HugeCodePages.requestSoon();
    new GatewayMain(config, options).serveClients(options);
  }

  private void serveClients(GatewayOptions options) throws IOException, InterruptedException {
    List<FileReloader> reloaders =
        List.of(
            createReloader("the password hashes", gateway::reloadPasswordHashes),
            createReloader("the certificates", gateway::reloadCertificates),
            createReloader("the addresses", gateway::reloadAddresses));
    Channel listener =
        gateway.listen(
            () -> reloaders.stream().anyMatch(reloader -> reloader.findError().isPresent()));
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      exitCode.complete(INTERNAL_ERROR_EXIT_CODE);
      log.logEvent("FAILED", failure + " at " + List.of(failure.getStackTrace()));
    });
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopGateway(listener), "stop"));
    log.logEvent("LISTENING", "on " + options.listenAddress());
    while (!exitCode.isDone()) {
      log.writeLines(RELOAD_INTERVAL_MILLIS);
      reloaders.forEach(FileReloader::reloadFile);
    }
    log.writeLines(10);
    // After a signal, an orderly exit would have the code 128 plus the signal's number.
    Runtime.getRuntime().halt(exitCode.join());
  }

  private FileReloader createReloader(String subject, BooleanSupplier reloadAction) {
    return new FileReloader(
        reloadAction,
        () -> log.logEvent("RELOADED", subject),
        error -> log.logEvent("RELOAD_FAILED", error));
  }

  private void stopGateway(Channel listener) {
    CompletableFuture<Boolean> drained = gateway.drainConnections();
    // A client that reconnects must reach another gateway.
    listener.close().awaitUninterruptibly();
    log.logEvent("STOPPING", "received a termination signal");
    drained.join();
    exitCode.complete(0);
    log.logEvent("STOPPED", "all connections are closed");
    new CompletableFuture<>().completeOnTimeout(0, LOG_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    Runtime.getRuntime().halt(exitCode.join());
  }
}
