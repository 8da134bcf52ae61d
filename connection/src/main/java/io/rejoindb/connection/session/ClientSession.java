package io.rejoindb.connection.session;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.netty.channel.Channel;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.PasswordHashes;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity and state of a connection, and what its handshake has set. Only the connection's
 * event loop writes it. {@code CLIENT LIST} reads single fields without synchronization, and may
 * see earlier values.
 */
public final class ClientSession {
  private final long id;
  private final String remoteAddress;
  private final Authenticator authenticator;
  private final ConnectionMemory memory;
  private final long creationNanos;

  private ConnectionState state = ConnectionState.SERVING;
  private RespVersion version = RespVersion.RESP2;
  private @Nullable AccessRole role;

  /** The password that gave the connection its role, if one did. Any thread may read it. */
  private volatile @Nullable Credential credential;

  private String name = "";
  private String libraryName = "";
  private String libraryVersion = "";

  private long lastCommandNanos;
  private CommandId lastCommand = CommandId.UNKNOWN;
  private long commandCount;

  public ClientSession(
      long id,
      String remoteAddress,
      Authenticator authenticator,
      MemoryBudget budget,
      long nowNanos) {
    this.id = id;
    this.remoteAddress = remoteAddress;
    this.authenticator = authenticator;
    memory = ConnectionMemory.open(budget);
    creationNanos = nowNanos;
    lastCommandNanos = nowNanos;
    reset();
  }

  /** Restores the protocol version, role and name of a new connection. */
  public void reset() {
    version = RespVersion.RESP2;
    role = authenticator.isRequired() ? null : AccessRole.ADMINISTRATOR;
    credential = null;
    name = "";
  }

  public ConnectionState getState() {
    return state;
  }

  public void changeState(ConnectionState next) {
    checkInvariant(
        state.canPrecede(next), "a connection follows its life cycle", state + " -> " + next);
    state = next;
  }

  /** Changes to {@code next}, a state of the close, unless the close has already reached it. */
  public void advanceState(ConnectionState next) {
    if (!state.isAtLeast(next)) {
      changeState(next);
    }
  }

  /** Ends the connection after the replies to the commands so far. */
  public void quit() {
    advanceState(ConnectionState.QUITTING);
  }

  /** Returns whether no further request will be decoded. */
  public boolean isQuitting() {
    return state.isAtLeast(ConnectionState.QUITTING);
  }

  /** Takes the role of the user if {@code password} is right, and returns whether it is. */
  public boolean tryAuthenticate(String userName, byte[] password) {
    Optional<PasswordHashes.Entry> entry =
        authenticator.passwordHashes().get().findEntry(userName, password);
    entry.ifPresent(accepted -> {
      role = accepted.role();
      credential = new Credential(accepted, password);
    });
    return entry.isPresent();
  }

  /** Returns null until the connection has authenticated, if that is required. */
  public @Nullable AccessRole findRole() {
    return role;
  }

  public @Nullable Credential findCredential() {
    return credential;
  }

  public boolean isAuthenticated() {
    return role != null;
  }

  /** Runs {@code action} with {@code earlierRole}, which the connection had when it queued it. */
  public Reply executeWithRole(@Nullable AccessRole earlierRole, Supplier<Reply> action) {
    AccessRole currentRole = role;
    role = earlierRole;
    try {
      return action.get();
    } finally {
      role = currentRole;
    }
  }

  public boolean isPasswordRevoked() {
    return credential != null && credential.isRevoked(authenticator.passwordHashes().get());
  }

  public void recordCommand(CommandId command, long nowNanos) {
    lastCommand = command;
    lastCommandNanos = nowNanos;
    commandCount++;
  }

  public long getId() {
    return id;
  }

  public String getRemoteAddress() {
    return remoteAddress;
  }

  public ConnectionMemory getMemory() {
    return memory;
  }

  public long getCreationNanos() {
    return creationNanos;
  }

  public long getCommandCount() {
    return commandCount;
  }

  public RespVersion getVersion() {
    return version;
  }

  public void setVersion(RespVersion version) {
    this.version = version;
  }

  public String getName() {
    return name;
  }

  public void setName(String name) {
    this.name = name;
  }

  public String getLibraryName() {
    return libraryName;
  }

  public void setLibraryName(String libraryName) {
    this.libraryName = libraryName;
  }

  public String getLibraryVersion() {
    return libraryVersion;
  }

  public void setLibraryVersion(String libraryVersion) {
    this.libraryVersion = libraryVersion;
  }

  /** Returns the connection's line of {@code CLIENT LIST}. */
  public String formatDescription(long nowNanos) {
    AccessRole currentRole = role;
    return String.format(
        Locale.ROOT,
        "id=%d addr=%s name=%s age=%d idle=%d flags=N db=0 tot-mem=%d cmd=%s user=%s resp=%d lib-name=%s lib-ver=%s tot-cmds=%d\n",
        id,
        remoteAddress,
        name,
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - creationNanos),
        TimeUnit.NANOSECONDS.toSeconds(nowNanos - lastCommandNanos),
        memory.sumBytes(),
        lastCommand.name(),
        currentRole == null ? "" : currentRole.getUserName(),
        version == RespVersion.RESP2 ? 2 : 3,
        libraryName,
        libraryVersion,
        commandCount);
  }

  /** Returns the remote address of {@code channel} as {@code host:port}. */
  public static String formatRemoteAddress(Channel channel) {
    // InetSocketAddress.toString() starts with an optional host name and a slash.
    String text = String.valueOf(channel.remoteAddress());
    return text.substring(text.indexOf('/') + 1);
  }
}
