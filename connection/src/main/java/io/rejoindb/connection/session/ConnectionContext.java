package io.rejoindb.connection.session;

import io.rejoindb.commands.script.ScriptSources;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.connection.audit.AuditLog;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.platform.memory.MemoryBudget;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What all connections of a port share. Every part is thread-safe.
 *
 * @param isMachineSaturated says whether the process mostly waits for a CPU
 */
public record ConnectionContext(
    ConnectionOptions options,
    Authenticator authenticator,
    ConnectionLoops loops,
    BooleanSupplier isMachineSaturated,
    MemoryBudget memoryBudget,
    RequestCountLimit requestCountLimit,
    SessionRegistry sessions,
    BlockingAttempts blockingAttempts,
    ScriptSources scripts,
    AuditLog auditLog) {
  /** {@code auditOutput} must not block. */
  public ConnectionContext(
      ConnectionOptions options,
      Authenticator authenticator,
      ConnectionLoops loops,
      BooleanSupplier isMachineSaturated,
      Consumer<AuditEvent> auditOutput) {
    this(
        options,
        authenticator,
        loops,
        isMachineSaturated,
        new MemoryBudget(options.memoryBudgetBytes()),
        new RequestCountLimit(),
        new SessionRegistry(loops),
        new BlockingAttempts(),
        new ScriptSources(options.memoryBudgetBytes() / 16),
        new AuditLog(auditOutput, loops.getCoreLoop().getEventLoop()));
  }

  /** Returns the monotonic time. */
  public long getNanos() {
    return loops.getCoreLoop().getNanos();
  }
}
