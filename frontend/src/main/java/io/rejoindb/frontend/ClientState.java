package io.rejoindb.frontend;

import io.rejoindb.connection.command.CommandContext;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.ConnectionContext;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.SessionCheck;
import java.util.List;

/** What a replica keeps for one connection. Confined to the connection's event loop. */
final class ClientState implements CommandContext {
  final ClientSession session;
  final FrontendContext context;
  final SessionCheck sessionCheck = new SessionCheck();
  final RequestSequence sequence;
  final Watches watches = new Watches();
  final Transaction<Request> transaction;
  final ReadRedirects readRedirects;
  final DeliveryDelay deliveryDelay;
  final DefaultConnectionDetector defaultConnection = new DefaultConnectionDetector(this);
  final SelfRedirects selfRedirects = new SelfRedirects(this);

  /** Whether the client has sent {@code RJ.STANDBY}, and so keeps a connection to the standby. */
  boolean followsStandby;

  boolean acceptsGroupRedirects;
  boolean acceptsFeedProgress;

  /** Whether another leader may have executed a request of this connection. */
  boolean hasForwardedRequest;

  ClientState(ClientSession session, FrontendContext context) {
    this.session = session;
    this.context = context;
    sequence = new RequestSequence(session.getMemory().replies());
    transaction = new Transaction<>(session.getMemory().requests(), watches);
    readRedirects = new ReadRedirects(context.topology());
    deliveryDelay = new DeliveryDelay(context, session.getCreationNanos());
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
    followsStandby = false;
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
    acceptsGroupRedirects |= capabilities.contains("group-redirects");
    acceptsFeedProgress |= capabilities.contains("feed-progress");
  }

  /**
   * Returns whether a transaction is open, or this process has executed a {@code WATCH} for one.
   */
  boolean isTransactionActive() {
    return transaction.isOpen() || watches.isStarted();
  }
}
