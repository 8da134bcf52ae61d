package io.rejoindb.server.core;

import io.netty.util.concurrent.AbstractEventExecutor;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.ClockAgreement;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.server.network.CoreEndpoint;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.SystemWallClock;
import io.rejoindb.server.volume.CoreExecutor;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a consensus core, connected to the network and the event log. Its public methods may
 * be called on any thread, and take effect on the event loop in call order.
 */
public final class Core implements CoreExecutor {
  private final CoreHost host;
  private final ReplicaIdentity identity;
  private final CoreObserver observer;
  private final CoreDriver driver;
  private final PendingRequests pendingRequests = new PendingRequests();
  private @Nullable CoreEndpoint endpoint;
  private CoreView view;
  private @Nullable StandbyHint standby;

  Core(CoreHost host, ReplicaIdentity identity, CoreObserver observer) {
    this.host = host;
    this.identity = identity;
    this.observer = observer;
    this.driver =
        new CoreDriver(
            host.getEventLoop(), host.getCpuWait(), this::flushEndpoint, this::handleFailure);
    this.view = CoreView.createEmpty(identity.group());
  }

  ReplicaIdentity getIdentity() {
    return identity;
  }

  /** Starts a core that never leads or coordinates, and so needs nothing from other groups. */
  public void start(DurableState state, LogSummary log, ReplicaStorage storage) {
    start(state, log, storage, OutsideWatermarks.UNUSED, LeaderCounter.NONE);
  }

  /** Starts the core. {@code storage} must run its callbacks through {@link #execute}. */
  public void start(
      DurableState state,
      LogSummary log,
      ReplicaStorage storage,
      OutsideWatermarks watermarks,
      LeaderCounter leaderCounter) {
    host.runTask(() -> {
      CoreEndpoint created =
          host.getNetwork().createEndpoint(identity.group(), identity.self(), driver);
      endpoint = created;
      Ports ports =
          new Ports(
              created,
              storage,
              new ObserverEvents(watermarks, this),
              () -> host.listAddedMembers(identity.group()),
              leaderCounter,
              new Listener(),
              host.getRandom(),
              new SystemWallClock());
      driver.start(new Replica(identity, state, log, host.getTiming(), ports, System.nanoTime()));
      host.registerCore(this);
      host.getNetwork().attachCore(created);
    });
  }

  /** Drops the core, ends its pending requests and disconnects it. Idempotent. */
  public void stop() {
    host.runTask(this::stopNow);
  }

  /** Runs {@code callback} as an event of the core, or never if the core has stopped. */
  @Override
  public void execute(Runnable callback) {
    submitEvent(_ -> callback.run());
  }

  @Override
  public void executeLazily(Runnable callback) {
    ((AbstractEventExecutor) host.getEventLoop())
        .lazyExecute(() -> driver.runOrDeferEvent(_ -> callback.run()));
  }

  /** Runs {@code event} once the core has started, or never if it has stopped. */
  public void submitEvent(Consumer<Replica> event) {
    host.getEventLoop().execute(() -> driver.runOrDeferEvent(event));
  }

  /** See {@link Replica#propose}. The callback runs even if the core stops. */
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
    host.getEventLoop()
        .execute(() -> {
          if (!session.equals(view.session())) {
            callback.onNotApplied();
          } else {
            ProposalCallback tracked = pendingRequests.trackProposal(callback);
            driver.runEvent(replica -> replica.propose(session, payload, tracked));
          }
        });
  }

  /** See {@link Replica#confirmRead}. The callback runs even if the core stops. */
  public void confirmRead(ServingSession session, ReadCallback callback) {
    submitRead(session, callback, (replica, tracked) -> replica.confirmRead(session, tracked));
  }

  /** See {@link Replica#syncCommitPosition}. The callback runs even if the core stops. */
  public void syncCommitPosition(ServingSession session, ReadCallback callback) {
    submitRead(
        session, callback, (replica, tracked) -> replica.syncCommitPosition(session, tracked));
  }

  private void submitRead(
      ServingSession session, ReadCallback callback, BiConsumer<Replica, ReadCallback> request) {
    host.getEventLoop()
        .execute(() -> {
          if (!session.equals(view.session())) {
            callback.onRejected();
          } else {
            ReadCallback tracked = pendingRequests.trackRead(callback);
            driver.runEvent(replica -> request.accept(replica, tracked));
          }
        });
  }

  /** See {@link Replica#queryEntries}. The callback runs even if the core stops. */
  public void queryEntries(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    host.getEventLoop()
        .execute(() -> {
          if (!session.equals(view.session())) {
            callback.accept(EntryQueryResult.Failure.UNAVAILABLE);
          } else {
            Consumer<EntryQueryResult> tracked = pendingRequests.trackQuery(callback);
            driver.runEvent(replica -> replica.queryEntries(session, query, tracked));
          }
        });
  }

  /** Returns the core's status, or null if it does not run. Only the event loop may call it. */
  public @Nullable ReplicaStatus findStatus() {
    return driver.findStatus();
  }

  CoreDriver getDriver() {
    return driver;
  }

  private void stopNow() {
    if (endpoint == null) {
      return;
    }
    driver.stop();
    host.getNetwork().detachCore(endpoint);
    endpoint = null;
    standby = null;
    updateView(null, null);
    pendingRequests.abandonAll();
    host.unregisterCore(this);
  }

  private void flushEndpoint() {
    if (endpoint != null) {
      endpoint.flush();
      if (!Objects.equals(endpoint.getMembership(), view.membership())) {
        updateView(view.session(), view.leader());
      }
    }
  }

  private void updateView(@Nullable ServingSession session, @Nullable LeaderHint leader) {
    CoreView previous = view;
    view =
        new CoreView(
            identity.group(),
            session,
            leader,
            standby,
            endpoint == null ? null : endpoint.getMembership());
    observer.onViewChanged(previous, view);
    host.publishView(this, view);
  }

  private void handleFailure(Throwable failure) {
    host.reportFailure(failure);
    stop();
  }

  private final class Listener implements ReplicaListener {
    @Override
    public void onServingStarted(ServingSession session) {
      updateView(session, view.leader());
    }

    @Override
    public void onServingStopped() {
      updateView(null, view.leader());
    }

    @Override
    public void onLeaderChanged(@Nullable LeaderHint leader) {
      updateView(view.session(), leader);
    }

    @Override
    public void onStandbyChanged(@Nullable StandbyHint newStandby) {
      standby = newStandby;
      updateView(view.session(), view.leader());
    }

    @Override
    public void onEvent(ReplicaEvent event) {
      host.getEventLog().logEvent(identity.group(), event);
    }

    @Override
    public void onClockAgreementChanged(@Nullable ClockAgreement agreement) {
      observer.onClockAgreementChanged(agreement);
    }

    @Override
    public void onClockSkewMeasured(long skewMicros) {
      observer.onClockSkewMeasured(skewMicros);
    }

    @Override
    public void onStopped(StopReason reason, String detail) {
      stop();
      host.runTask(() -> observer.onStopped(reason, detail));
    }
  }
}
