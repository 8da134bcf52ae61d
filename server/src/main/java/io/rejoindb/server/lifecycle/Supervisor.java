package io.rejoindb.server.lifecycle;

import io.rejoindb.config.FileReloader;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.platform.concurrent.PeriodicTask;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.PrivateFiles;
import io.rejoindb.platform.disk.VolumeLockedException;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.server.node.NodeState.Phase;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRefusedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Takes a process from the volume's lock to its exit, as often as it has to reopen the volume. */
final class Supervisor {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(50);

  /** At a quota an open may succeed and the next flush fail, and each open starts a generation. */
  private static final Duration REOPEN_DELAY = Duration.ofSeconds(5);

  /** Covers an election and the default witness delay, after which silent members are absent. */
  private static final Duration SHUTDOWN_BARRIER_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration FAILURE_DRAIN_TIMEOUT = Duration.ofMillis(200);

  private final Node node;
  private final Member member;
  private final Signals signals;
  private final Path directory;
  private final Listeners listeners;
  private final List<FileReloader> reloaders;
  private final ReadErrorRepair readErrorRepair = new ReadErrorRepair();
  private final UnreadableStart unreadableStart;

  Supervisor(Node node, Member member) {
    this.node = node;
    this.member = member;
    this.signals = node.getSignals();
    this.directory = node.getVolumeDirectory();
    this.unreadableStart = new UnreadableStart(node, this::pollSignal);
    this.listeners = new Listeners(node, member);
    this.reloaders =
        List.of(
            createReloader(node.getAddressBook()::reload, this::onAddressesChanged),
            createReloader(node.getAddressBook()::reloadLayout, this::onAddressesChanged),
            createReloader(
                node.getSecrets()::reloadClusterSecrets,
                () -> {
                  node.getConnector().closeRevokedConnections();
                  node.logEvent(LifecycleEvent.SECRETS_RELOADED, "cluster.secret");
                }),
            createReloader(
                node.getSecrets()::reloadPasswordHashes,
                () -> {
                  member.onPasswordsChanged();
                  node.logEvent(LifecycleEvent.SECRETS_RELOADED, "password-hashes");
                }),
            createReloader(
                node.getSecurity()::reload,
                () -> node.logEvent(LifecycleEvent.CERTIFICATES_RELOADED, "for new connections")));
    node.setReloaders(reloaders);
  }

  /** Returns once the process must exit. It then holds neither a port nor the volume's lock. */
  Signal.Exit run() throws InterruptedException {
    try (PeriodicTask _ =
        PeriodicTask.start(
            "reload",
            FileReloader.RELOAD_INTERVAL,
            () -> reloaders.forEach(FileReloader::reloadFile))) {
      while (!prepareDirectory()) {
        if (pollSignal() instanceof Signal.Exit exit) {
          return exit;
        }
      }
      node.setState(Phase.STARTING, "");
      while (true) {
        if (signals.awaitSignal(attemptStart()) instanceof Signal.Exit exit) {
          return exit;
        }
      }
    } catch (IOException failure) {
      return new Signal.Exit(ExitCode.VOLUME_FAILED, describeFailure(failure));
    } finally {
      node.getCoreHost().stopCores();
      member.drainClients(FAILURE_DRAIN_TIMEOUT, /* isPlannedStop= */ false);
      listeners.close();
    }
  }

  static String describeFailure(Throwable failure) {
    return failure.getClass() == IOException.class
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }

  /**
   * Returns false, and reports it in the node's state, while the volume appears not to be mounted:
   * its directory cannot be created, or is empty and not writable.
   */
  private boolean prepareDirectory() {
    try {
      createMissingDirectory();
      if (Files.isDirectory(directory)
          && !Files.isWritable(directory)
          && Directories.isEmpty(directory)) {
        throw new IOException("it is empty and not writable");
      }
      return true;
    } catch (IOException failure) {
      node.setState(
          Phase.STARTING,
          LifecycleEvent.WAITING_TO_START,
          "volume " + directory + " is not available: " + describeFailure(failure));
      return false;
    }
  }

  private void createMissingDirectory() throws IOException {
    Path parent = directory.getParent();
    if (parent != null && Files.notExists(directory)) {
      PrivateFiles.restrictUmask();
      Files.createDirectories(directory);
      TextFiles.syncDirectory(parent);
    }
  }

  /** Runs on the volume for as long as possible, and returns the delay before the next attempt. */
  private Duration attemptStart() throws IOException, InterruptedException {
    String refusalReason;
    VolumeOwner owner = null;
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      member.onVolumeLocked(disk);
      if (!listeners.bindRequiredPorts()) {
        return RETRY_INTERVAL;
      }
      Member.OpenVolume volume = tryOpenVolume(disk);
      Signal signal = volume == null ? null : runOnVolume(disk, volume);
      if (signal instanceof Signal.Reopen reopen) {
        node.setState(Phase.DISK_FULL, LifecycleEvent.DISK_FULL, reopen.detail());
        return REOPEN_DELAY;
      }
      if (!(signal instanceof Signal.Refuse refuse)) {
        return Duration.ZERO;
      }
      refusalReason = refuse.detail();
    } catch (VolumeLockedException locked) {
      node.setState(
          Phase.WAITING_FOR_LOCK,
          LifecycleEvent.WAITING_FOR_LOCK,
          getMessage(locked) + "; " + LockAdvice.describeOwner(node, directory));
      listeners.onWaitingForLock();
      return RETRY_INTERVAL;
    } catch (DiskFullException full) {
      node.setState(Phase.DISK_FULL, LifecycleEvent.DISK_FULL, getMessage(full));
      listeners.bindHttpPort();
      return POLL_INTERVAL;
    } catch (VolumeRefusedException refused) {
      refusalReason = getMessage(refused);
      owner = refused.getOwner();
    }
    runRefused(refusalReason, owner);
    return Duration.ZERO;
  }

  /** Returns null after a read error that a later attempt may not have. */
  private Member.@Nullable OpenVolume tryOpenVolume(LocalDisk disk)
      throws IOException, InterruptedException {
    node.setDiskFullReason(null);
    Member.OpenVolume volume = null;
    try {
      volume = member.openVolume(disk, readErrorRepair.shouldOpenStore());
      unreadableStart.resetErrorCount();
    } catch (IOException failure) {
      signals.clearUnlessExit();
      unreadableStart.handleFailure(disk, failure);
    }
    return volume;
  }

  private Signal runOnVolume(LocalDisk disk, Member.OpenVolume volume)
      throws IOException, InterruptedException {
    try (volume) {
      Signal signal;
      boolean hasLeader;
      try {
        node.setState(Phase.RUNNING, "");
        readErrorRepair.restartTimeout(System.nanoTime());
        while ((signal = pollSignal()) == null) {
          disk.checkAttached();
          readErrorRepair.checkProgress(
              volume,
              node.getState().phase() == Phase.DISK_FULL,
              hasLeader(),
              node::areAllPeersHealthy,
              System.nanoTime());
        }
        // Stopping the cores clears their views.
        hasLeader = hasLeader();
        handOverIfStopping(signal);
      } finally {
        node.getCoreHost().stopCores();
      }
      if (signal instanceof Signal.Rebuild rebuild) {
        node.setState(Phase.STARTING, rebuild.cause(), rebuild.detail());
        if (rebuild.cause() == LifecycleEvent.VOLUME_CORRUPT) {
          volume.setCorruptDataAside(hasLeader);
        } else {
          volume.setDataAside();
        }
      } else if (signal instanceof Signal.RestoreLog) {
        node.setState(Phase.STARTING, "copying the set-aside log");
        volume.restoreLog();
      } else if (signal instanceof Signal.ReadError error) {
        readErrorRepair.recordError(error.detail(), volume.hasStore(), hasLeader);
        node.setState(Phase.STARTING, LifecycleEvent.VOLUME_UNREADABLE, error.detail());
      }
      return signal;
    } finally {
      signals.clearUnlessExit();
    }
  }

  private boolean hasLeader() {
    return node.getGroups().stream().allMatch(group -> node.getView(group).leader() != null);
  }

  private void runRefused(String reason, @Nullable VolumeOwner owner) throws InterruptedException {
    node.setState(Phase.REFUSED, LifecycleEvent.VOLUME_REFUSED, reason);
    try (RefusedVolume volume = new RefusedVolume(node, directory, owner)) {
      Signal signal;
      do {
        signal = pollSignal();
      } while (signal == null && !volume.checkReplaced());
      handOverIfStopping(signal);
    }
  }

  private @Nullable Signal pollSignal() throws InterruptedException {
    listeners.bindHttpPort();
    return signals.awaitSignal(POLL_INTERVAL);
  }

  private void onAddressesChanged() {
    node.getEventLoop().execute(node.getNetwork()::refreshAddresses);
    member.onAddressesChanged();
  }

  /** Announces a requested stop, waits for a new leader, and lets the clients move to it. */
  private void handOverIfStopping(@Nullable Signal signal) throws InterruptedException {
    if (!(signal instanceof Signal.Exit exit && exit.code() == ExitCode.STOPPED)) {
      return;
    }
    awaitShutdownBarriers();
    node.setState(Phase.STOPPING, LifecycleEvent.STOPPING, exit.detail());
    long deadlineNanos = System.nanoTime() + HANDOVER_TIMEOUT.toNanos();
    for (GroupId group : node.getGroups()) {
      node.callCore(group, Supervisor::beginShutdown);
    }
    while (isLeading() && System.nanoTime() < deadlineNanos) {
      Thread.sleep(RETRY_INTERVAL);
    }
    signals.setDrainingClients(true);
    try {
      member.drainClients(DRAIN_TIMEOUT, /* isPlannedStop= */ true);
    } finally {
      signals.setDrainingClients(false);
    }
  }

  /** The process serves meanwhile, so the bound on a blocked shutdown does not count this wait. */
  private void awaitShutdownBarriers() throws InterruptedException {
    List<GroupId> groups = node.getGroups();
    CountDownLatch pendingGroups = new CountDownLatch(groups.size());
    for (GroupId group : groups) {
      var _ =
          node.callCore(
                  group,
                  replica -> {
                    replica.prepareShutdown(pendingGroups::countDown);
                    return true;
                  })
              .exceptionally(_ -> {
                pendingGroups.countDown();
                return false;
              });
    }
    signals.setDrainingClients(true);
    try {
      var _ = pendingGroups.await(SHUTDOWN_BARRIER_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    } finally {
      signals.setDrainingClients(false);
    }
  }

  private static boolean beginShutdown(Replica replica) {
    replica.beginShutdown();
    return true;
  }

  private boolean isLeading() {
    return !node.getGroups().isEmpty()
        && node.callCore(
                node.getGroups().getFirst(),
                replica -> replica.getStatus().report().has(Report.Flag.LEADING))
            .exceptionally(_ -> false)
            .join();
  }

  private static String getMessage(IOException failure) {
    return String.valueOf(failure.getMessage());
  }

  private FileReloader createReloader(BooleanSupplier reloadAction, Runnable onChanged) {
    return new FileReloader(
        reloadAction, onChanged, error -> node.logEvent(LifecycleEvent.RELOAD_FAILED, error));
  }
}
