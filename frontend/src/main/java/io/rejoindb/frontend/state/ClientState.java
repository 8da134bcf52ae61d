package io.rejoindb.frontend.state;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.config.AccessRole;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.command.CommandContext;
import io.rejoindb.connection.library.ClientProfile;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.frontend.cluster.GroupRedirects;
import io.rejoindb.frontend.cluster.ReadRedirects;
import io.rejoindb.frontend.cluster.Redirections;
import io.rejoindb.frontend.library.LettuceReroutes;
import io.rejoindb.frontend.pipeline.PipelineOrder;
import io.rejoindb.frontend.pipeline.Watches;
import io.rejoindb.pubsub.Subscriber;
import io.rejoindb.pubsub.SubscriptionCommands;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.SessionCheck;
import io.rejoindb.resp.ProgressMessages;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.TokenErrors;
import io.rejoindb.topology.Topology;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What a replica keeps for one connection. Confined to the connection's event loop. */
public final class ClientState
    implements CommandContext, PipelineOrder.Client, SubscriptionCommands.Client {
  private final Connection connection;
  private final Subscriber subscriber;
  private final ClientSession session;
  private final FrontendContext context;
  private final BooleanSupplier hasHeldRequests;
  private final SessionCheck sessionCheck = new SessionCheck();
  private final RequestSequence sequence;
  private final PipelineOrder pipelineOrder;
  private final Watches watches = new Watches();
  private final Transaction<Request> transaction;
  private final ReadRedirects readRedirects;
  private final GroupRedirects groupRedirects;
  private final DeliveryDelay deliveryDelay;
  private final StartDeadline startDeadline;
  private final LettuceReroutes lettuceReroutes;

  private ClientProfile profile = ClientProfile.GENERIC;
  private @Nullable WatermarkPusher watermarkPusher;
  private @Nullable ProgressPusher progressPusher;
  private boolean followsStandby;
  private boolean acceptsFeedProgress;
  private boolean acceptsTokenErrors;
  private boolean acceptsKeyIndexes;
  private boolean hasForwardedRequest;
  private boolean isReadingMessages;

  public ClientState(
      Connection connection, FrontendContext context, BooleanSupplier hasHeldRequests) {
    this.hasHeldRequests = hasHeldRequests;
    this.context = context;
    this.connection = connection;
    subscriber = new Subscriber(connection, context.messageHub());
    session = connection.getSession();
    sequence = new RequestSequence(session.getMemory().replies());
    pipelineOrder = new PipelineOrder(connection, sequence, this, context.resends());
    transaction = new Transaction<>(session.getMemory().requests(), watches);
    readRedirects = new ReadRedirects(context.topology());
    groupRedirects = new GroupRedirects(context.topology());
    deliveryDelay = new DeliveryDelay(context, session.getCreationNanos());
    startDeadline = new StartDeadline(context.connections()::getNanos, sequence);
    lettuceReroutes = new LettuceReroutes(context.topology(), context.replica()::confirmSlotMap);
  }

  @Override
  public ClientSession getSession() {
    return session;
  }

  @Override
  public ConnectionContext getConnectionContext() {
    return context.connections();
  }

  @Override
  public Transaction<Request> getTransaction() {
    return transaction;
  }

  @Override
  public boolean isClusterMode() {
    return true;
  }

  @Override
  public boolean isPrimary() {
    return context.replica().findSession() != null;
  }

  @Override
  public void resetBackend() {
    sequence.setIndependentWrites(false);
    sequence.setDeadlineCheck(null);
    followsStandby = false;
    subscriber.reset();
    readRedirects.setReadOnly(false);
    sessionCheck.resetCheck(null, null);
  }

  @Override
  public void addCapabilities(List<String> capabilities) {
    if (capabilities.contains("independent-writes")) {
      sequence.setIndependentWrites(true);
    }
    if (capabilities.contains("elapsed-time")) {
      deliveryDelay.recordElapsedTime(0);
    }
    if (capabilities.contains("group-redirects")) {
      groupRedirects.enableGroupNames();
    }
    if (capabilities.contains("multiplexed")) {
      sequence.setMultiplexed();
    }
    if (capabilities.contains("watermark-push")) {
      watermarkPusher = new WatermarkPusher(context);
      sequence.setShared();
    }
    if (capabilities.contains(ProgressMessages.CAPABILITY)) {
      progressPusher = new ProgressPusher(connection, sequence);
      sequence.setLongRequestListener(progressPusher::watchLongRequest);
    }
    if (capabilities.contains("rollback-proofs")) {
      // Anybody can invent a watermark, so only a user that may write can stop the gateways.
      sessionCheck.enableStoredProof(session.findRole() != AccessRole.READ_ONLY);
    }
    acceptsTokenErrors |= capabilities.contains(TokenErrors.CAPABILITY);
    acceptsFeedProgress |= capabilities.contains("feed-progress");
    acceptsKeyIndexes |= capabilities.contains("wait-key-indexes");
  }

  /**
   * Returns whether the connection belongs to a gateway or the Java client, whose calls share it.
   */
  public boolean isRouter() {
    return sequence.isShared();
  }

  /** Returns whether the leader relays this connection's requests for other groups. */
  public boolean isRelayed() {
    return profile == ClientProfile.IOREDIS
        && !sequence.hasIndependentWrites()
        && context.replica().acceptsGateways();
  }

  /** Makes the next push complete. A client that renews its session may have cleared its own. */
  public void restartWatermarkPushes() {
    if (watermarkPusher != null) {
      watermarkPusher = new WatermarkPusher(context);
    }
  }

  public void onRequestSubmitted() {
    if (progressPusher != null) {
      progressPusher.onRequestSubmitted();
    }
  }

  /** Records an {@code RJ.MESSAGES}, whose reply depends on a position although it is local. */
  public void markReadingMessages() {
    isReadingMessages = true;
  }

  /** Returns the watermark that must precede the next reply, or null. */
  public @Nullable Reply pollWatermarkMessage(boolean isForRequest) {
    return watermarkPusher != null
            && (isForRequest || isReadingMessages)
            && sessionCheck.hasPassed()
        ? watermarkPusher.pollMessage()
        : null;
  }

  @Override
  public boolean isTransactionActive() {
    return transaction.isOpen() || watches.isStarted();
  }

  @Override
  public boolean hasHeldRequests() {
    return hasHeldRequests.getAsBoolean();
  }

  @Override
  public void onLibraryChanged() {
    profile = ClientProfile.of(session.getLibraryName(), session.getLibraryVersion());
  }

  @Override
  public ClientProfile getProfile() {
    return profile;
  }

  @Override
  public Reply redirectToSelf(int slot) {
    Topology topology = context.topology();
    return Redirections.createRedirection(topology, topology.getSelf().address()).apply(slot);
  }

  @Override
  public int getGroupSize() {
    return context.topology().getLayout().groupSize();
  }

  @Override
  public Subscriber getSubscriber() {
    return subscriber;
  }

  /** Returns a task that pushes a wake-up with {@code id} to this connection, on any thread. */
  public Runnable createWaker(byte[] id) {
    return () ->
        connection.push(
            PushMessage.ofRouterMessage(Reply.bulk(BlockingCall.WAKE_MESSAGE), Reply.bulk(id)));
  }

  public Connection getConnection() {
    return connection;
  }

  public FrontendContext getContext() {
    return context;
  }

  public SessionCheck getSessionCheck() {
    return sessionCheck;
  }

  public RequestSequence getSequence() {
    return sequence;
  }

  public PipelineOrder getPipelineOrder() {
    return pipelineOrder;
  }

  public Watches getWatches() {
    return watches;
  }

  public ReadRedirects getReadRedirects() {
    return readRedirects;
  }

  public GroupRedirects getGroupRedirects() {
    return groupRedirects;
  }

  public DeliveryDelay getDeliveryDelay() {
    return deliveryDelay;
  }

  public StartDeadline getStartDeadline() {
    return startDeadline;
  }

  public LettuceReroutes getLettuceReroutes() {
    return lettuceReroutes;
  }

  /**
   * Returns whether the client has sent {@code RJ.STANDBY}, and so keeps a connection to the
   * standby.
   */
  public boolean followsStandby() {
    return followsStandby;
  }

  public void markFollowingStandby() {
    followsStandby = true;
  }

  public boolean acceptsKeyIndexes() {
    return acceptsKeyIndexes;
  }

  public boolean acceptsTokenErrors() {
    return acceptsTokenErrors;
  }

  public boolean acceptsFeedProgress() {
    return acceptsFeedProgress;
  }

  /** Returns whether another leader may have executed a request of this connection. */
  public boolean hasForwardedRequest() {
    return hasForwardedRequest;
  }

  public void markRequestForwarded() {
    hasForwardedRequest = true;
  }

  /**
   * See {@link PipelineOrder#tryStartCall}. Such a client knows that a refused {@code WATCH}
   * watches nothing.
   */
  public void startCall() {
    if (pipelineOrder.tryStartCall() && !isTransactionActive() && !transaction.isRefused()) {
      transaction.unwatchKeys();
    }
  }
}
