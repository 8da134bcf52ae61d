package io.rejoindb.gateway.process;

import io.netty.channel.Channel;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.FileReloader;
import io.rejoindb.platform.concurrent.PeriodicTask;
import io.rejoindb.platform.disk.HugeCodePages;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Runs a gateway as the only job of this JVM. */
public final class GatewayMain {
  private static final int INTERNAL_ERROR_EXIT_CODE = 70;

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
            createReloader("the TLS settings", gateway::reloadTlsSettings),
            createReloader("the certificates", gateway::reloadCertificates),
            createReloader("the addresses", gateway::reloadAddresses));
    Channel listener =
        gateway.listen(
            () -> reloaders.stream().anyMatch(reloader -> reloader.findError().isPresent()));
    log.redirectStandardError();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      try {
        log.logEvent("FAILED", failure + " at " + List.of(failure.getStackTrace()));
      } finally {
        exitCode.complete(INTERNAL_ERROR_EXIT_CODE);
      }
    });
    Thread mainThread = Thread.currentThread();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> stopGateway(listener, mainThread), "stop"));
    log.logEvent("LISTENING", "on " + options.listenAddress());
    try (PeriodicTask _ =
        PeriodicTask.start(
            "reload",
            FileReloader.RELOAD_INTERVAL,
            () -> reloaders.forEach(FileReloader::reloadFile))) {
      exitCode.join();
    }
    log.close();
    // After a signal, an orderly exit would have the code 128 plus the signal's number.
    Runtime.getRuntime().halt(exitCode.join());
  }

  private FileReloader createReloader(String subject, BooleanSupplier reloadAction) {
    return new FileReloader(
        reloadAction,
        () -> log.logEvent("RELOADED", subject),
        error -> log.logEvent("RELOAD_FAILED", error));
  }

  private void stopGateway(Channel listener, Thread mainThread) {
    CompletableFuture<Boolean> drained = gateway.drainConnections();
    // A client that reconnects must reach another gateway.
    listener.close().awaitUninterruptibly();
    log.logEvent("STOPPING", "received a termination signal");
    drained.join();
    log.logEvent("STOPPED", "all connections are closed");
    exitCode.complete(0);
    try {
      mainThread.join(); // It halts the JVM, which would otherwise exit when this hook returns.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
