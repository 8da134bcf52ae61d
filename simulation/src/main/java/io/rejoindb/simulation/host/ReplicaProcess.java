package io.rejoindb.simulation.host;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.simulation.disk.SimulatedCrash;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.disk.SimulatedSyncFailure;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** One operating-system process of a member: its clock, its threads and the ways that it ends. */
public final class ReplicaProcess {
  private static final int MAX_OPERATIONS_BEFORE_CRASH = 5;
  private static final long QUOTA_PERIOD = 100 * EventLoop.MILLISECOND;
  private static final long SHUTDOWN_BARRIER_TIMEOUT = 6 * EventLoop.SECOND;
  private static final long MAX_VERIFICATION_TIME = 2 * EventLoop.SECOND;

  private final Cluster cluster;
  private final Environment environment;
  private final SeededRandom random;
  private final String label;
  private final Member member;
  private final SimulatedVolume volume;
  private final Address address;
  private final ProcessClocks clocks;
  private final SimulatedDisk disk;
  private final CoreLauncher launcher;
  private final List<Runnable> deferredActions = new ArrayList<>();
  private ExitCause crashCause = ExitCause.KILLED;
  private long verificationTime;
  private long imageDelay;
  private boolean paused;
  private boolean hasBeenPaused;
  private boolean diskHung;
  private long syncDelay;
  private long applyDelay;
  private double cpuWaitRatio;
  private boolean stopping;
  private boolean exited;

  ReplicaProcess(
      Cluster cluster, int number, Member member, SimulatedVolume volume, Address address) {
    this.cluster = cluster;
    this.environment = cluster.getEnvironment();
    this.random = environment.random().fork();
    this.label = member + "." + number;
    this.member = member;
    this.volume = volume;
    this.address = address;
    this.verificationTime = random.drawLogUniform(EventLoop.MILLISECOND, MAX_VERIFICATION_TIME);
    this.clocks = new ProcessClocks(environment.loop(), random.nextLong() >> 8);
    this.disk =
        new SimulatedDisk(
            volume.getDevice(),
            random,
            () -> cluster.notifyObservers(observer -> observer.onVolumeModified(this)));
    this.launcher = new CoreLauncher(cluster, this);
  }

  void start() {
    schedule(random.nextLong(cluster.getSettings().maxStartupTime()), launcher::openVolume);
  }

  public Member getMember() {
    return member;
  }

  public SimulatedVolume getVolume() {
    return volume;
  }

  public Address getAddress() {
    return address;
  }

  public ProcessClocks getClocks() {
    return clocks;
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  /** Returns the core that runs under the member's name, if there is one. */
  public @Nullable CoreHost getCore() {
    return launcher.getCore();
  }

  public boolean hasRefusedVolume() {
    return launcher.hasRefusedVolume();
  }

  /** Returns whether the volume is known to hold the identity of another member. */
  public boolean hasForeignVolume() {
    return volume.getOwner() != null && !member.equals(volume.getOwner());
  }

  /** Sets how long the process takes to verify a foreign volume, in nanoseconds. */
  public void setVerificationTime(long verificationTime) {
    this.verificationTime = verificationTime;
  }

  long getVerificationTime() {
    return verificationTime;
  }

  public boolean isRunning() {
    return !exited;
  }

  public boolean isPaused() {
    return paused;
  }

  public boolean hasBeenPaused() {
    return hasBeenPaused;
  }

  public void pause() {
    paused = true;
    hasBeenPaused = true;
  }

  /** Resumes the threads. What became due meanwhile runs in order, but not necessarily at once. */
  public void resume() {
    paused = false;
    List<Runnable> actions = List.copyOf(deferredActions);
    deferredActions.clear();
    actions.forEach(action -> schedule(0, action));
  }

  /**
   * Lets the process run for only {@code share} of every 100 ms, as a CPU quota does, while {@code
   * isActive}.
   *
   * @param stopsClock whether the process's clock hides the pauses
   */
  public void throttle(double share, boolean stopsClock, BooleanSupplier isActive) {
    if (exited || paused || !isActive.getAsBoolean()) {
      return;
    }
    long pauseDuration = (long) ((1 - share) * QUOTA_PERIOD);
    pause();
    environment
        .loop()
        .schedule(
            pauseDuration,
            () -> {
              hidePause(stopsClock ? pauseDuration : 0);
              resume();
            });
    environment.loop().schedule(QUOTA_PERIOD, () -> throttle(share, stopsClock, isActive));
  }

  /** Moves the process's clock forward. */
  public void advanceClock(long duration) {
    clocks.stepMonotonic(duration);
    schedule(0, () -> listCores().forEach(CoreHost::runPass));
  }

  /**
   * Hides {@code duration} of the current pause from the process's clock, as a suspended VM does.
   */
  public void hidePause(long duration) {
    if (paused) {
      clocks.stepMonotonic(-duration);
    }
  }

  /** Delays each write to the log or the identity by {@code delay}. The store is not affected. */
  public void setSyncDelay(long delay) {
    syncDelay = delay;
  }

  /** Delays each operation on the store by {@code delay}. The log is not affected. */
  public void setApplyDelay(long delay) {
    applyDelay = delay;
  }

  long getApplyDelay() {
    return applyDelay;
  }

  /** Makes each image that this process fetches from now on take {@code delay} longer. */
  public void setImageDelay(long delay) {
    imageDelay = delay;
  }

  long getImageDelay() {
    return imageDelay;
  }

  /** Sets what the process measures. It slows nothing by itself. */
  public void setCpuWaitRatio(double ratio) {
    cpuWaitRatio = ratio;
  }

  public double getCpuWaitRatio() {
    return cpuWaitRatio;
  }

  long getSyncDelay() {
    return syncDelay;
  }

  public void setDiskHung(boolean diskHung) {
    this.diskHung = diskHung;
  }

  /** Announces the shutdown, and exits after {@code gracePeriod}. */
  public void stop(long gracePeriod) {
    stopping = true;
    CoreHost core = getCore();
    if (core != null) {
      core.deliver(Replica::beginShutdown);
      cluster.notifyObservers(observer -> observer.onShutdownStarted(core, gracePeriod));
    }
    schedule(gracePeriod, () -> exit(ExitCause.STOPPED));
  }

  /** Like {@link #stop}, after the shutdown barrier has passed or timed out, as in the server. */
  public void stopAfterBarrier(long gracePeriod) {
    CoreHost core = getCore();
    if (core == null) {
      stop(gracePeriod);
      return;
    }
    stopping = true;
    AtomicBoolean hasPassed = new AtomicBoolean();
    Runnable stopOnce =
        () -> {
          if (!hasPassed.getAndSet(true)) {
            stop(gracePeriod);
          }
        };
    schedule(SHUTDOWN_BARRIER_TIMEOUT, stopOnce);
    core.deliver(replica -> replica.prepareShutdown(() -> schedule(0, stopOnce)));
  }

  /** Returns whether a planned stop has begun. */
  public boolean isStopping() {
    return stopping;
  }

  /** Ends the process now, at an arbitrary point of the storage requests that are under way. */
  public void crash(ExitCause cause) {
    CoreHost core = getCore();
    if (core != null && !diskHung) {
      crashAfter(random.nextInt(MAX_OPERATIONS_BEFORE_CRASH), cause);
      pause();
      core.getStorage().runPendingRequests();
    }
    exit(cause);
  }

  /** Ends the process after {@code operationCount} more changes or syncs of its disk. */
  public void crashAfter(int operationCount, ExitCause cause) {
    crashCause = cause;
    disk.crashAfter(operationCount);
  }

  /** Runs {@code action} on one of the process's threads: later if paused, never after its exit. */
  public void schedule(long delay, Runnable action) {
    environment
        .loop()
        .schedule(
            delay,
            () -> {
              if (exited) {
                return;
              }
              if (paused) {
                deferredActions.add(action);
              } else {
                action.run();
              }
            });
  }

  public long readClock() {
    return clocks.readMonotonic();
  }

  boolean isDiskHung() {
    return diskHung;
  }

  List<CoreHost> listCores() {
    return launcher.listCores();
  }

  /** Sets the data aside and starts a new core, as after a read of corrupt data. */
  public void handleCorruption() {
    environment.counters().increment(RarePath.CORRUPTION_FOUND_WHILE_RUNNING);
    launcher.handleCorruption();
  }

  /** Runs {@code action}, handles its failure as the server does, and returns whether it ended. */
  boolean runOnDisk(DiskAction action) {
    try {
      action.run();
      return true;
    } catch (DiskFullException full) {
      environment.counters().increment(RarePath.WAITED_FOR_SPACE);
    } catch (ImageUnavailableException unavailable) {
      environment.trace().recordDecision(this, unavailable::toString);
    } catch (CorruptDataException corrupt) {
      environment.trace().recordDecision(this, corrupt::toString);
      handleCorruption();
    } catch (SimulatedSyncFailure failure) {
      exit(ExitCause.VOLUME_FAILED);
    } catch (IOException unexpected) {
      throw new UncheckedIOException(unexpected);
    } catch (SimulatedCrash crash) {
      CoreHost core = getCore();
      environment.counters().increment(RarePath.CRASH_BETWEEN_DISK_OPERATIONS);
      if (core != null && core.getStorage().isInstalling()) {
        environment.counters().increment(RarePath.CRASH_DURING_INSTALL);
      }
      exit(crashCause);
    }
    return false;
  }

  void onCoreStopped(CoreHost core, StopReason reason) {
    launcher.onCoreStopped(core, reason);
  }

  void exit(ExitCause cause) {
    if (exited) {
      return;
    }
    exited = true;
    environment.counters().increment(cause);
    environment.trace().recordDecision(this, () -> "exits: " + cause);
    boolean heldLock = volume.getLockHolder() == this;
    launcher.closeCores(cause != ExitCause.POWER_LOSS);
    launcher.releaseLock();
    if (cause == ExitCause.POWER_LOSS && heldLock && volume.getDevice().losePower(random)) {
      environment.counters().increment(RarePath.UNSYNCED_DATA_LOST);
    }
    cluster.removeProcess(this);
    cluster.notifyObservers(observer -> observer.onProcessExited(this, cause));
  }

  @Override
  public String toString() {
    return label;
  }
}
