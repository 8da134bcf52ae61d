package io.rejoindb.server.core;

import io.netty.channel.EventLoop;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.util.concurrent.Future;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.network.PeerListener;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Drives one {@link Replica} in passes. The first event starts a pass, which ends with the event
 * loop's iteration, so all its messages and tasks share one flush. The core gets the time before
 * each event and before the flush, so that it also notices a pause that began within a pass.
 * Confined to the event loop.
 *
 * <p>The loop reads its sockets only when its task queue is empty. If the flush were a task in that
 * queue, requests that arrive during it would cause the next one, and delay all acknowledgements.
 */
final class CoreDriver implements PeerListener {
  private final SingleThreadEventLoop eventLoop;
  private final Runnable afterFlush;
  private final Consumer<Throwable> onFailure;
  private final Runnable endPassTask = this::endPass;
  private final CpuWaitMeter cpuWait;
  private final List<Consumer<Replica>> earlyEvents = new ArrayList<>();
  private @Nullable Replica replica;
  private boolean hasStarted;
  private boolean inPass;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;

  /**
   * Creates a driver without a core.
   *
   * @param onFailure receives what an event threw. The core's state is then unknown, and it has
   *     been stopped.
   */
  CoreDriver(
      EventLoop eventLoop,
      CpuWaitMeter cpuWait,
      Runnable afterFlush,
      Consumer<Throwable> onFailure) {
    this.cpuWait = cpuWait;
    this.eventLoop = (SingleThreadEventLoop) eventLoop;
    this.afterFlush = afterFlush;
    this.onFailure = onFailure;
  }

  void start(Replica newReplica) {
    replica = newReplica;
    hasStarted = true;
    runEvent(_ -> {});
    earlyEvents.forEach(this::runEvent);
    earlyEvents.clear();
  }

  /** Ends the current pass and drops the core. Later events are ignored. */
  void stop() {
    if (inPass) {
      endPass();
    }
    dropCore();
  }

  private void dropCore() {
    replica = null;
    cancelTimer();
  }

  /**
   * Runs {@code event}, or defers it until {@link #start}. The storage starts before the core, and
   * reports a compaction only once.
   */
  void runOrDeferEvent(Consumer<Replica> event) {
    if (hasStarted) {
      runEvent(event);
    } else {
      earlyEvents.add(event);
    }
  }

  /** Runs {@code event} within a pass, and returns false if there is no core or the event threw. */
  boolean runEvent(Consumer<Replica> event) {
    Replica current = replica;
    if (current == null) {
      return false;
    }
    try {
      if (!inPass) {
        inPass = true;
        eventLoop.executeAfterEventLoopIteration(endPassTask);
      }
      current.setTime(System.nanoTime());
      event.accept(current);
      return true;
    } catch (RuntimeException | Error failure) {
      handleFailure(failure);
      return false;
    }
  }

  @Nullable ReplicaStatus findStatus() {
    return replica == null ? null : replica.getStatus();
  }

  @Override
  public void onPeerConnected(Peer peer) {
    runEvent(core -> core.onPeerConnected(peer));
  }

  @Override
  public void onPeerDisconnected(Peer peer) {
    runEvent(core -> core.onPeerDisconnected(peer));
  }

  @Override
  public void onConnectionRefused(Address address) {
    runEvent(core -> core.onConnectionRefused(address));
  }

  @Override
  public void setReachability(Reachability reachability) {
    runEvent(core -> core.setReachability(reachability));
  }

  @Override
  public boolean isLeader() {
    ReplicaStatus status = findStatus();
    return status != null && status.serving();
  }

  @Override
  public void onMessage(Peer sender, Envelope envelope) {
    runEvent(core -> core.onMessage(sender, envelope));
  }

  @Override
  public void onPartialMessage(Peer sender) {
    runEvent(core -> core.onPartialMessage(sender));
  }

  private void endPass() {
    inPass = false;
    if (replica == null) {
      return;
    }
    try {
      replica.setCpuWaitRatio(cpuWait.measureRatio(System.nanoTime()));
      replica.setTime(System.nanoTime());
      armTimer(replica.flush());
      afterFlush.run();
    } catch (RuntimeException | Error failure) {
      handleFailure(failure);
    }
  }

  /** Also postpones the timer, so that the hedge deadline of a finished read causes no wake-up. */
  private void armTimer(long deadlineNanos) {
    if (timer != null && timerDeadlineNanos == deadlineNanos) {
      return;
    }
    cancelTimer();
    timerDeadlineNanos = deadlineNanos;
    long nowNanos = System.nanoTime();
    long delayNanos = deadlineNanos <= nowNanos ? 0 : deadlineNanos - nowNanos;
    timer = eventLoop.schedule(this::onTimerExpired, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void onTimerExpired() {
    timer = null;
    runEvent(_ -> {});
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }

  private void handleFailure(Throwable failure) {
    dropCore();
    onFailure.accept(failure);
  }
}
