package io.rejoindb.server.lifecycle;

import io.netty.channel.ChannelInitializer;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.platform.disk.HugeCodePages;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.transport.Credentials;
import io.rejoindb.transport.UncachedDns;
import java.io.PrintStream;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** Runs a replica or witness as the only job of this JVM. */
public final class ServerMain {
  /**
   * Bounds a shutdown that blocks, for example on a hanging disk, or on a store lease that a failed
   * task still holds. Waiting for clients does not count.
   */
  private static final long STOP_TIMEOUT_SECONDS = 10;

  private ServerMain() {}

  /**
   * Runs until the process must exit, and returns the value of its {@link ExitCode}. SIGTERM and
   * SIGINT request an orderly stop.
   */
  public static int run(ServerOptions options) {
    prepareJvm(options.kind());
    HugeCodePages.requestSoon();
    PrintStream standardError = System.err;
    ServerProcess process = new ServerProcess(options, standardError::println);
    // SLF4J writes to System.err on the calling thread, which a full pipe would block.
    System.setErr(process.createLogStream());
    CompletableFuture<ExitCode> exitCode = new CompletableFuture<>();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> process.reportFailure(failure));
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(process, exitCode), "stop"));
    watchShutdown(process, 0);
    try {
      exitCode.complete(process.run());
    } catch (InterruptedException | RuntimeException | Error failure) {
      System.setErr(standardError);
      LoggerFactory.getLogger(ServerMain.class).error("The main thread failed", failure);
      exitCode.complete(ExitCode.INTERNAL_ERROR);
    }
    return exitCode.join().getValue();
  }

  /** Starts the one-time work that needs no configuration. */
  public static void prepareJvm(MemberKind kind) {
    // SLF4J can fail if one thread creates a logger while another initializes it.
    LoggerFactory.getILoggerFactory();
    Thread.Builder preloadThreads = Thread.ofPlatform().name("preload").daemon();
    if (kind == MemberKind.DATA) {
      preloadThreads.start(ServerMain::loadNativeCode);
    }
    preloadThreads.start(ServerMain::prepareNetwork);
  }

  /** Overlaps what the network needs with the parsing of the configuration. */
  private static void prepareNetwork() {
    UncachedDns.initializeClass();
    Credentials.loadProviders();
    // Netty reads this annotation at the first bind, for which the JDK generates proxy classes.
    var _ = ChannelInitializer.class.getAnnotations();
  }

  /** Overlaps what the volume needs with the start of the network. */
  private static void loadNativeCode() {
    LocalDisk.linkSystemCalls();
    RocksStoreFactory.loadLibrary();
  }

  /** Halts the JVM, because after a signal it would exit with 128 plus the signal's number. */
  private static void stopProcess(ServerProcess process, CompletableFuture<ExitCode> exitCode) {
    process.requestStop("received a termination signal");
    Runtime.getRuntime().halt(exitCode.join().getValue());
  }

  /**
   * Polls on the JDK's timer thread from the start, because an exit may be due to a thread that
   * could not be created.
   */
  private static void watchShutdown(ServerProcess process, long blockedSeconds) {
    Signal.Exit exit = process.findDueExit();
    if (exit != null && blockedSeconds == STOP_TIMEOUT_SECONDS) {
      haltBlockedProcess(process, exit);
    }
    CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run)
        .execute(() -> watchShutdown(process, blockedSeconds + (exit == null ? 0 : 1)));
  }

  private static void haltBlockedProcess(ServerProcess process, Signal.Exit exit) {
    ExitCode code = exit.code() == ExitCode.STOPPED ? ExitCode.VOLUME_FAILED : exit.code();
    try {
      process.logBlockedExit(code, exit.detail());
    } catch (InterruptedException _) {
      // The line may be missing.
    } finally {
      Runtime.getRuntime().halt(code.getValue());
    }
  }
}
