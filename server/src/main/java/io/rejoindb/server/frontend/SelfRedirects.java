package io.rejoindb.server.frontend;

import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes ioredis replace a connection that must not execute further requests.
 *
 * <p>After a close, that library resends each command to a random primary, which reorders them.
 * From version 6.2 on, it answers a {@code MOVED} to the same address with a new connection, and
 * resends the commands in order. With TLS it may lose the later replies of the old connection, so
 * no request of any slot is executed behind that redirection.
 */
final class SelfRedirects {
  private static final Pattern VERSION = Pattern.compile("(\\d{1,4})\\.(\\d{1,4})\\..*");

  /** A client that keeps its connection this long is no cluster client, and needs the close. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final ClientState client;
  private boolean isStarted;
  private long startNanos;

  SelfRedirects(ClientState client) {
    this.client = client;
  }

  /** Returns the reply by slot for a request that would pass an unread refusal, or null. */
  @Nullable IntFunction<Reply> findRedirection(Exchange exchange) {
    // The library resends a transaction on the same connection.
    if (exchange.isInTransaction() || client.sequence.hasOpenRefusal() || !isSupportedLibrary()) {
      return null;
    }
    long nowNanos = client.context.loops().getCoreLoop().getNanos();
    if (!isStarted) {
      // The rest of a pipeline follows its start to the other leader, which needs no close.
      if (client.sequence.areAllSlotsRedirected()) {
        return null;
      }
      isStarted = true;
      startNanos = nowNanos;
    }
    return nowNanos - startNanos < TIMEOUT_NANOS
        ? TopologyLocator.createRedirection(
            client.context.topology(), client.context.topology().getSelf().address())
        : null;
  }

  private boolean isSupportedLibrary() {
    Matcher version = VERSION.matcher(client.libraryVersion);
    if (!client.libraryName.startsWith("ioredis") || !version.matches()) {
      return false;
    }
    int majorVersion = Integer.parseInt(version.group(1));
    return majorVersion > 6 || (majorVersion == 6 && Integer.parseInt(version.group(2)) >= 2);
  }
}
