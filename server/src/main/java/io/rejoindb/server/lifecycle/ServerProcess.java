package io.rejoindb.server.lifecycle;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TemporaryConfigException;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import io.rejoindb.server.node.LifecycleEvent;
import java.io.PrintStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a replica or witness. It touches no JVM-wide state, so tests can run several. */
public final class ServerProcess {
  private static final Duration LOG_CLOSE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);
  private static final long SLOW_START_SECONDS = 5;

  private final ServerOptions options;
  private final Consumer<String> output;
  private final Signals signals = new Signals();
  private final EventLog eventLog;
  private volatile @Nullable Node latestNode;

  /** Creates a process that writes its log lines to {@code output}. */
  public ServerProcess(ServerOptions options, Consumer<String> output) {
    this.options = options;
    this.output = output;
    this.eventLog = new EventLog(options.name(), output);
  }

  /** Returns a stream to the same output that never blocks. It drops what follows the exit. */
  public PrintStream createLogStream() {
    return eventLog.createLineStream();
  }

  /** Runs on the calling thread until the process must exit. */
  public ExitCode run() throws InterruptedException {
    try {
      Signal.Exit exit = runWhenInputsAreUsable();
      logExit(exit.code(), exit.detail());
      return exit.code();
    } catch (ConfigException invalid) {
      createLogStream().println("rejoindb: " + invalid.getMessage());
      return invalid instanceof TemporaryConfigException
          ? ExitCode.CONFIGURATION_UNAVAILABLE
          : ExitCode.INVALID_CONFIGURATION;
    } finally {
      eventLog.close(LOG_CLOSE_TIMEOUT);
    }
  }

  /** Makes {@link #run} hand over leadership and return. Any thread may call it. */
  public void requestStop(String cause) {
    signals.raiseExit(ExitCode.STOPPED, cause);
  }

  /**
   * Returns why {@link #run} must return. Returns null if it need not, or while it waits for
   * clients, which has its own timeout. Thread-safe.
   */
  Signal.@Nullable Exit findDueExit() {
    return signals.isDrainingClients() ? null : signals.findExit();
  }

  /** Writes the last log line in place of a {@link #run} that does not return. Thread-safe. */
  void logBlockedExit(ExitCode code, String detail) throws InterruptedException {
    try {
      logExit(code, "the shutdown is blocked; its cause: " + detail);
    } catch (OutOfMemoryError threadCreationFailure) {
      output.accept("rejoindb: " + detail);
    }
    eventLog.close(LOG_CLOSE_TIMEOUT);
  }

  /** Makes {@link #run} return because of an unexpected exception. Any thread may call it. */
  public void reportFailure(Throwable failure) {
    signals.raiseFailure(failure);
  }

  private Signal.Exit runWhenInputsAreUsable() throws InterruptedException {
    String lastReason = "";
    while (true) {
      try {
        latestNode = createNode();
        return runNode(latestNode);
      } catch (TemporaryConfigException unusable) {
        // A mistyped --config must fail at once. Its exit code makes a scheduler try again.
        if (!Files.isRegularFile(options.configFile()) || !Files.isReadable(options.configFile())) {
          throw unusable;
        }
        String reason = String.valueOf(unusable.getMessage());
        if (!reason.equals(lastReason)) {
          lastReason = reason;
          logEvent(LifecycleEvent.WAITING_TO_START, reason);
        }
      }
      if (signals.awaitSignal(RETRY_INTERVAL) instanceof Signal.Exit exit) {
        return exit;
      }
    }
  }

  private Node createNode() {
    CompletableFuture<Boolean> isSlow =
        new CompletableFuture<Boolean>()
            .completeOnTimeout(true, SLOW_START_SECONDS, TimeUnit.SECONDS);
    var _ =
        isSlow.thenRun(() ->
            logEvent(
                LifecycleEvent.WAITING_TO_START,
                "reading the configuration files, or resolving the host name of the listen address, has taken over %d s"
                    .formatted(SLOW_START_SECONDS)));
    try {
      return new Node(options, signals, eventLog);
    } finally {
      isSlow.cancel(false);
    }
  }

  private void logExit(ExitCode code, String detail) {
    logEvent(getEvent(code), "exit code " + code.getValue() + ": " + detail);
  }

  private void logEvent(LifecycleEvent event, String detail) {
    if (latestNode == null) {
      eventLog.logEvent(null, event, detail);
    } else {
      latestNode.logEvent(event, detail);
    }
  }

  private Signal.Exit runNode(Node node) throws InterruptedException {
    try {
      Member member =
          options.kind() == MemberKind.DATA ? new DataMember(node) : new WitnessMember(node);
      return new Supervisor(node, member).run();
    } finally {
      node.close();
    }
  }

  private static LifecycleEvent getEvent(ExitCode code) {
    return switch (code) {
      case SUPERSEDED -> LifecycleEvent.SUPERSEDED;
      case VOLUME_FAILED -> LifecycleEvent.VOLUME_FAILED;
      default -> LifecycleEvent.EXITED;
    };
  }
}
