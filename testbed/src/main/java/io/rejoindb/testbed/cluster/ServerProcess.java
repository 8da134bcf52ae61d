package io.rejoindb.testbed.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.admin.Poller;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/** One run of a replica, witness or gateway, with its own log file. */
public final class ServerProcess {
  public static final int EXIT_SUPERSEDED = 5;
  public static final int EXIT_VOLUME_FAILED = 4;

  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

  private final MemberName name;
  private final Address address;
  private final Path volume;
  private final boolean startedOnEmptyVolume;
  private final Path logFile;
  private final Process process;
  private volatile boolean isExitExpected;

  ServerProcess(
      MemberName name,
      Address address,
      Path volume,
      boolean startedOnEmptyVolume,
      Path logFile,
      Process process) {
    this.name = name;
    this.address = address;
    this.volume = volume;
    this.startedOnEmptyVolume = startedOnEmptyVolume;
    this.logFile = logFile;
    this.process = process;
  }

  public MemberName getName() {
    return name;
  }

  /** Returns the address at which others reach this process. */
  public Address getAddress() {
    return address;
  }

  public Path getVolume() {
    return volume;
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  public boolean isAlive() {
    return process.isAlive();
  }

  /** Returns whether the process exited although it was neither signalled nor replaced. */
  public boolean hasCrashed() {
    return !isExitExpected && !process.isAlive();
  }

  /** Sends SIGTERM and returns at once. */
  public void requestStop() {
    isExitExpected = true;
    process.destroy();
    resume();
  }

  /** Sends SIGTERM, and returns the exit code. */
  public int stop() throws IOException, InterruptedException {
    requestStop();
    return waitForExit(STOP_TIMEOUT);
  }

  /** Sends SIGKILL and returns at once. */
  public void requestKill() {
    isExitExpected = true;
    process.destroyForcibly();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void kill() {
    requestKill();
    // onExit waits by process id, which another process may have by now if this one exited long
    // ago.
    if (process.isAlive()) {
      process.onExit().join();
    }
  }

  /** Sends SIGSTOP, and waits until every thread has stopped and so writes no more. */
  public void pause() throws InterruptedException {
    Signal.STOP.sendTo(process);
    while (process.isAlive() && !areAllThreadsStopped()) {
      Thread.sleep(1);
    }
  }

  public void resume() {
    Signal.CONTINUE.sendTo(process);
  }

  /** Returns the exit code, or throws if the process still runs after {@code timeout}. */
  public int waitForExit(Duration timeout) throws IOException, InterruptedException {
    if (!process.waitFor(timeout)) {
      throw new IOException(this + " did not exit within " + timeout.toSeconds() + " s");
    }
    return process.exitValue();
  }

  public String readLog() {
    try {
      return new String(Files.readAllBytes(logFile), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns whether the log has an event of {@code kind}, such as {@code PROVEN}. */
  public boolean hasLoggedEvent(String kind) {
    return containsEvent(readLog(), kind);
  }

  /**
   * Waits for an event of {@code kind}. Throws if the process exits without one, or first logs one
   * of {@code failureKinds}.
   */
  public void waitForEvent(String kind, Duration timeout, String... failureKinds)
      throws IOException {
    Poller poller = new Poller(timeout, _ -> {});
    while (true) {
      boolean wasAlive = isAlive();
      String log = readLog();
      if (containsEvent(log, kind)) {
        return;
      }
      if (!wasAlive || Stream.of(failureKinds).anyMatch(other -> containsEvent(log, other))) {
        String lastLine = log.substring(log.stripTrailing().lastIndexOf('\n') + 1).strip();
        throw new IOException(this + " did not reach " + kind + "; its last line is: " + lastLine);
      }
      poller.waitFor("the event " + kind + " of " + this);
    }
  }

  /** Returns the latest treatment of this process, or nothing while it is undecided. */
  public Optional<Treatment> findTreatment() {
    if (!process.isAlive() && process.exitValue() == EXIT_SUPERSEDED) {
      return Optional.of(Treatment.FENCED);
    }
    String log = readLog();
    if (containsEvent(log, "VOLUME_REFUSED")) {
      return Optional.of(Treatment.REFUSED);
    }
    if (!containsEvent(log, "PROVEN")) {
      return Optional.empty();
    }
    boolean wasRebuilt =
        startedOnEmptyVolume
            || Stream.of("SNAPSHOT_INSTALLED", "LOG_COPY_INSTALLED", "VOLUME_CORRUPT")
                .anyMatch(kind -> containsEvent(log, kind));
    return Optional.of(wasRebuilt ? Treatment.REBUILT : Treatment.ADMITTED);
  }

  /** Records that this process has a reason to exit by itself, such as a replacement. */
  public void expectExit() {
    isExitExpected = true;
  }

  private static boolean containsEvent(String log, String kind) {
    return log.contains(" event=" + kind + " ");
  }

  private boolean areAllThreadsStopped() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      for (Path thread : threads.toList()) {
        String stat = Files.readString(thread.resolve("stat"));
        if (stat.charAt(stat.lastIndexOf(')') + 2) != 'T') {
          return false;
        }
      }
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false; // A thread ended during the scan.
    }
  }

  @Override
  public String toString() {
    return name + " (pid " + process.pid() + ", log " + logFile + ")";
  }
}
