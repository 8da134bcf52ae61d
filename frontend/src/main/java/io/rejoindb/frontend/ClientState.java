package io.rejoindb.frontend;

import io.rejoindb.config.AccessRole;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.SessionCheck;
import io.rejoindb.resp.RespVersion;
import org.jspecify.annotations.Nullable;

/**
 * What a connection's commands have set. Only the connection's event loop writes it. {@code CLIENT
 * LIST} reads single fields without synchronization, and may see earlier values.
 */
final class ClientState {
  final long id;
  final FrontendContext context;
  final String remoteAddress;
  final SessionCheck sessionCheck = new SessionCheck();
  final ConnectionMemory memory;
  final RequestSequence sequence;
  final Transaction transaction;
  final ReadRedirects readRedirects;
  final DeliveryDelay deliveryDelay;
  final DefaultConnectionDetector defaultConnection = new DefaultConnectionDetector(this);
  final SelfRedirects selfRedirects = new SelfRedirects(this);

  RespVersion version = RespVersion.RESP2;

  /** Null until the connection has authenticated, if that is required. */
  @Nullable AccessRole role;

  /** The line of {@code password-hashes} that gave the connection its role, if one did. */
  PasswordHashes.@Nullable Entry passwordEntry;

  String name = "";
  String libraryName = "";
  String libraryVersion = "";

  /** Whether the client has sent {@code RJ.STANDBY}, and so keeps a connection to the standby. */
  boolean followsStandby;

  boolean acceptsGroupRedirects;

  boolean acceptsFeedProgress;

  /** Whether another leader may have executed a request of this connection. */
  boolean hasForwardedRequest;

  /** Whether the connection ends after the replies to the commands so far. */
  boolean isQuitting;

  final long creationNanos;
  long lastCommandNanos;
  int lastCommandIndex = CommandStatistics.UNKNOWN_INDEX;
  long commandCount;

  ClientState(long id, FrontendContext context, String remoteAddress) {
    this.id = id;
    this.context = context;
    // InetSocketAddress.toString() starts with an optional host name and a slash.
    this.remoteAddress = remoteAddress.substring(remoteAddress.indexOf('/') + 1);
    creationNanos = context.loops().getCoreLoop().getNanos();
    lastCommandNanos = creationNanos;
    memory = ConnectionMemory.open(context.memoryBudget());
    sequence = new RequestSequence(memory.replies());
    transaction = new Transaction(memory.requests());
    readRedirects = new ReadRedirects(context.topology());
    deliveryDelay = new DeliveryDelay(context, creationNanos);
    reset();
  }

  /** Restores the state of a new connection. */
  void reset() {
    transaction.discard();
    sequence.setIndependentWrites(false);
    version = RespVersion.RESP2;
    role = context.authenticator().isRequired() ? null : AccessRole.ADMINISTRATOR;
    passwordEntry = null;
    name = "";
    followsStandby = false;
    readRedirects.setReadOnly(false);
    sessionCheck.resetCheck(null, null);
  }

  boolean isPasswordRevoked() {
    return passwordEntry != null
        && !context.authenticator().passwordHashes().get().contains(passwordEntry);
  }

  void recordCommand(int commandIndex, long nowNanos) {
    lastCommandIndex = commandIndex;
    lastCommandNanos = nowNanos;
    commandCount++;
  }
}
