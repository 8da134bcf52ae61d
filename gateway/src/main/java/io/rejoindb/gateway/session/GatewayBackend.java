package io.rejoindb.gateway.session;

import io.rejoindb.client.RoutingEngine;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.Waiter;
import io.rejoindb.connection.command.CommandContext;
import io.rejoindb.connection.command.LocalInterpreter;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Credential;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.RequestExchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.gateway.command.RequestPlanner;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Sequencer;
import io.rejoindb.gateway.ordering.Upstream;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.pubsub.Subscriber;
import io.rejoindb.pubsub.SubscriptionCommands;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Executes the commands of one client connection of a gateway. */
public final class GatewayBackend implements Backend, CommandContext, SubscriptionCommands.Client {
  /** The shortest socket timeout of common libraries. */
  private static final long ABANDONED_CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Connection connection;
  private final ClientSession session;
  private final LoopEngines engines;
  private final GatewaySettings settings;
  private final LocalInterpreter<GatewayBackend> localInterpreter;
  private final Transaction<Invocation> transaction;
  private final Sequencer sequencer;
  private final ConnectionDrainer drainer;
  private final BooleanSupplier isStopping;
  private final MessageHub messageHub;
  private final Subscriber subscriber;
  private final TransientErrors transientErrors;
  private ClientProfile profile = ClientProfile.GENERIC;
  private RequestPlanner planner;

  private @Nullable Upstream upstream;
  private @Nullable Credential upstreamCredential;
  private RespVersion upstreamVersion = RespVersion.RESP2;

  /** Once {@code isStopping} is true, the connection closes between two requests. */
  public GatewayBackend(
      Connection connection,
      LoopEngines engines,
      GatewaySettings settings,
      MessageHub messageHub,
      BooleanSupplier isStopping) {
    this.isStopping = isStopping;
    this.connection = connection;
    this.engines = engines;
    this.settings = settings;
    this.messageHub = messageHub;
    subscriber = new Subscriber(connection, messageHub);
    session = connection.getSession();
    planner = createPlanner();
    localInterpreter = new LocalInterpreter<>(GatewayCommands.TABLE, this);
    transaction = new Transaction<>(session.getMemory().requests(), new TransactionExecutor());
    TaskLoop loop = new NettyTaskLoop(connection.getLoop().getEventLoop());
    sequencer =
        new Sequencer(
            loop, new SequencerClient(), session.getMemory().replies(), settings.sequencing());
    drainer =
        new ConnectionDrainer(
            connection, loop, new DrainerClient(), settings.sequencing().timeoutNanos());
    transientErrors = new TransientErrors(connection);
  }

  private RequestPlanner createPlanner() {
    RequestPlanner created =
        new RequestPlanner(settings.namespace(), engines.getRandom(), messageHub);
    created.setGroupHints(slot -> selectUpstream().findGroupHint(slot), this::isIdle);
    return created;
  }

  @Override
  public long computeSize(byte[][] arguments) {
    boolean isWatch = Arguments.equalsIgnoreCase(arguments[0], CommandSpecs.WATCH.getName());
    return Backend.super.computeSize(arguments)
        + planner.estimatePlanBytes(arguments)
        + (isWatch ? RequestPlanner.computeWatchSize(arguments) : 0);
  }

  @Override
  public Exchange interpretCommand(byte[][] arguments) {
    Exchange subscribedExchange = subscriber.tryInterpretCommand(arguments);
    if (subscribedExchange != null) {
      return subscribedExchange;
    }
    CommandSpec spec = CommandSpecs.find(arguments[0]);
    if (spec == null || !spec.isSupported()) {
      Exchange local = localInterpreter.tryInterpretCommand(arguments);
      if (local != null) {
        return local;
      }
    }
    return spec == null
        ? localInterpreter.rejectUnknownCommand(arguments)
        : interpretDataCommand(spec.resolveVariant(session.findRole()), arguments)
            .setCommand(CommandId.ofSpec(spec));
  }

  private Exchange interpretDataCommand(CommandSpec spec, byte[][] words) {
    Reply error = localInterpreter.findAccessError(spec.getRequiredRole(), spec.getName());
    error = error != null ? error : spec.validate(words);
    if (error != null) {
      return localInterpreter.rejectCommand(error);
    }
    try {
      if (!transaction.isOpen()) {
        ClientRequest request =
            spec.getDistribution() == Distribution.INDEXES
                ? planner.planIndexCommand(
                    spec, words, session.getVersion(), engines.getCatalogCache())
                : planner.planCommand(spec, words);
        PlannedExchange exchange = new PlannedExchange(request, selectUpstream(), null);
        exchange.isAttempt = spec.hasFlag(CommandFlag.BLOCKING);
        return exchange.isAttempt
            ? connection.startBlocking(spec, words, exchange, this::createWaiter)
            : exchange;
      }
      RequestPlanner.checkQueueable(spec, words);
      Invocation invocation = new Invocation(spec, words);
      return transaction.queueCommand(
          invocation, CommandSizes.estimateHeapBytes(words), invocation);
    } catch (CommandException refusal) {
      return localInterpreter.rejectCommand(refusal.toReply());
    }
  }

  private Waiter createWaiter(Runnable onWake) {
    return new RemoteWaiter(
        getEngine(),
        planner,
        request -> new PlannedExchange(request, selectUpstream(), null),
        onWake);
  }

  private Upstream selectUpstream() {
    if (upstream == null
        || upstreamVersion != session.getVersion()
        || !Objects.equals(upstreamCredential, session.findCredential())) {
      upstreamCredential = session.findCredential();
      upstreamVersion = session.getVersion();
      upstream = engines.getUpstream(upstreamCredential, upstreamVersion);
    }
    return upstream;
  }

  @Override
  public void startExchange(Exchange exchange) {
    if (exchange instanceof PlannedExchange planned) {
      sequencer.addRequest(planned.request, planned.upstream, planned::setReceivedReply);
    } else if (exchange.isRefusal()) {
      sequencer.stopLaterWrites();
    }
  }

  @Override
  public void flush() {
    sequencer.advance();
  }

  @Override
  public void finishPasses() {
    if (connection.getInput().isWaitingForMemory()) {
      sequencer.recordStall();
    } else if (sequencer.isIdle() && connection.getInput().isBetweenRequests()) {
      sequencer.endStall();
    }
    if (sequencer.hasStoppedWrites() || isStopping.getAsBoolean()) {
      drainer.closeWhenDrained();
    }
  }

  @Override
  public void recordInput(int byteCount) {
    drainer.recordInput();
    if (hasTransientErrors()) {
      transientErrors.recordInput(byteCount);
    }
  }

  @Override
  public @Nullable Reply finishReply(Exchange head, Reply reply) {
    if (drainer.withholdsReply()) {
      return null;
    }
    if (!hasTransientErrors()) {
      return reply;
    }
    return head instanceof PlannedExchange planned
        ? transientErrors.finishReply(
            reply,
            planned.isWrite() && !(planned.isAttempt && reply instanceof Reply.Null),
            planned.isExec)
        : transientErrors.finishReply(reply, /* isWrite= */ false, /* isExec= */ false);
  }

  /** Job queues need a namespace. Other programs keep the documented {@code NOTAPPLIED}. */
  private boolean hasTransientErrors() {
    return profile.repeatsCalls() && settings.namespace() != null;
  }

  @Override
  public boolean mayBeReceivingCall() {
    return profile.repeatsCalls() && connection.mayBeWithinPipeline();
  }

  @Override
  public void onLibraryChanged() {
    profile = ClientProfile.of(session.getLibraryName(), session.getLibraryVersion());
  }

  @Override
  public void onInputEnded() {
    sequencer.cancelRequestsIfSlow(ABANDONED_CALL_TIMEOUT_NANOS);
  }

  @Override
  public boolean isIdle() {
    return sequencer.isIdle();
  }

  @Override
  public boolean finishSentWrites() {
    return sequencer.finishSentWrites();
  }

  @Override
  public void cancelRequests() {
    sequencer.cancelRequests();
  }

  @Override
  public Transaction<?> getTransaction() {
    return transaction;
  }

  @Override
  public ClientSession getSession() {
    return session;
  }

  @Override
  public ConnectionContext getConnectionContext() {
    return connection.getContext();
  }

  @Override
  public boolean isClusterMode() {
    return false;
  }

  @Override
  public boolean isPrimary() {
    return true;
  }

  @Override
  public void resetBackend() {
    planner = createPlanner();
    sequencer.setIndependentWrites(false);
    subscriber.reset();
  }

  @Override
  public void addCapabilities(List<String> capabilities) {
    if (capabilities.contains("independent-writes")) {
      sequencer.setIndependentWrites(true);
    }
  }

  @Override
  public void onClosed() {
    subscriber.reset();
  }

  @Override
  public int getGroupSize() {
    return settings.groupSize();
  }

  @Override
  public Subscriber getSubscriber() {
    return subscriber;
  }

  GatewaySettings getSettings() {
    return settings;
  }

  RoutingEngine getEngine() {
    return engines.getEngine(session.findCredential(), session.getVersion());
  }

  RoutingEngine getEngineWithoutProofs() {
    return engines.getEngineWithoutProofs(session.findCredential());
  }

  RequestPlanner getPlanner() {
    return planner;
  }

  private static final class PlannedExchange extends RequestExchange {
    final ClientRequest request;
    final Upstream upstream;
    final boolean isExec;

    /** Whether it executes a blocking command, which has no effect if it replies nil. */
    boolean isAttempt;

    PlannedExchange(ClientRequest request, Upstream upstream, @Nullable ReplyMapper replyMapper) {
      super(replyMapper);
      this.request = request;
      this.upstream = upstream;
      isExec = replyMapper != null;
    }

    @Override
    public boolean isWrite() {
      return request.isWrite();
    }
  }

  private final class TransactionExecutor implements Transaction.Executor<Invocation> {
    @Override
    public @Nullable Exchange createExchange(
        List<Invocation> commands, Exchange.ReplyMapper mapper) {
      try {
        ClientRequest request = planner.planTransaction(commands);
        return request == null ? null : new PlannedExchange(request, selectUpstream(), mapper);
      } catch (CommandException refusal) {
        return Exchange.ofReply(refusal.toReply());
      }
    }

    @Override
    public void unwatchKeys() {
      planner.unwatchKeys();
    }

    @Override
    public long getWatchedBytes() {
      return planner.getWatchedBytes();
    }
  }

  private final class DrainerClient implements ConnectionDrainer.Client {
    @Override
    public ClientProfile getProfile() {
      return profile;
    }

    @Override
    public boolean tryResumeWrites() {
      boolean canResume =
          transaction.isActive()
              && !transaction.isOpen()
              && sequencer.isIdle()
              && !isStopping.getAsBoolean();
      if (canResume) {
        sequencer.resumeWrites();
      }
      return canResume;
    }
  }

  private final class SequencerClient implements Sequencer.Client {
    /** The writer starts the next reply, and keeps it if the client is not taking its output. */
    @Override
    public boolean canAcceptReply() {
      connection.getReplies().encodeReadyReplies(connection.getLoop());
      return !connection.getReplies().isReplyStarted();
    }

    @Override
    public boolean holdsPooledMemory() {
      return session.getMemory().requests().exceedsAllowance();
    }

    @Override
    public boolean isMemoryScarce() {
      return connection.getContext().memoryBudget().isScarce();
    }

    @Override
    public void onProgress() {
      connection.advance();
    }

    @Override
    public void onFailure(RuntimeException failure) {
      connection.fail(failure);
    }
  }
}
