package io.rejoindb.connection.session;

import io.rejoindb.connection.loop.ConnectionLoop;
import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The sessions of a port's open connections, and the reports that they request. Thread-safe. */
public final class SessionRegistry {
  private static final int MAX_PENDING_REPORT_COUNT = 4;

  private final ConnectionLoops loops;
  private final Map<Long, ClientSession> sessionsById = new ConcurrentSkipListMap<>();

  /** A reply enters the memory budget once it is complete, so this bounds those that are not. */
  private final Semaphore reportPermits = new Semaphore(MAX_PENDING_REPORT_COUNT);

  /** Ends the command of each blocked session with a reply, by the id of the session. */
  private final Map<Long, Consumer<Reply>> unblockersById = new ConcurrentHashMap<>();

  public SessionRegistry(ConnectionLoops loops) {
    this.loops = loops;
  }

  public void addSession(ClientSession session) {
    sessionsById.put(session.getId(), session);
  }

  public void removeSession(ClientSession session) {
    sessionsById.remove(session.getId());
  }

  public @Nullable ClientSession findSession(long id) {
    return sessionsById.get(id);
  }

  /** {@code unblocker} may be called on any thread. */
  public void addBlockedSession(ClientSession session, Consumer<Reply> unblocker) {
    unblockersById.put(session.getId(), unblocker);
  }

  public void removeBlockedSession(ClientSession session) {
    unblockersById.remove(session.getId());
  }

  public int getBlockedCount() {
    return unblockersById.size();
  }

  /** Ends the blocked command of the session {@code id} with {@code reply}, if there is one. */
  public boolean tryUnblockSession(long id, Reply reply) {
    Consumer<Reply> unblocker = unblockersById.remove(id);
    if (unblocker != null) {
      unblocker.accept(reply);
    }
    return unblocker != null;
  }

  /** Returns the sessions in the order of their ids. */
  public Stream<ClientSession> streamSessions() {
    return sessionsById.values().stream();
  }

  /** Computes a reply of up to some megabytes on a bulk loop, where it delays no heartbeat. */
  public Exchange startReport(ClientSession session, Supplier<Reply> reportSupplier) {
    return startReport(session, CompletableFuture.completedFuture(reportSupplier), Supplier::get);
  }

  /** Computes a reply once {@code input} is available. */
  public <T> Exchange startReport(
      ClientSession session, CompletableFuture<T> input, Function<T, Reply> reportBuilder) {
    if (!reportPermits.tryAcquire()) {
      return Exchange.ofReply(
          OverloadErrors.createError(
              MAX_PENDING_REPORT_COUNT + " reports are being computed; retry later"));
    }
    ConnectionLoop loop = loops.chooseBulkLoop(session.getId());
    return Exchange.ofFutureReply(
        input
            .thenApplyAsync(
                value -> {
                  loop.addWork(1);
                  return reportBuilder.apply(value);
                },
                loop.getEventLoop())
            .exceptionally(failure -> Reply.error("ERR the report failed: " + failure))
            .whenComplete((_, _) -> reportPermits.release()));
  }
}
