package io.rejoindb.server.standby;

import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.rejoindb.connection.metrics.ConnectionCounter;
import io.rejoindb.frontend.Frontend;
import io.rejoindb.frontend.ShadowFrontend;
import io.rejoindb.records.execution.ShadowService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a standby's shadow session for as long as a leader mirrors to it. It has a thread of its
 * own, so that code which runs for the first time does not delay the core.
 */
public final class MirrorReceiver {
  /** Ten times the invocations after which the JVM first compiles a method. */
  private static final long WARM_COMMAND_COUNT = 2_000;

  /** The writer state of a session goes stale, so it is renewed at this interval. */
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** The session, and with it the row cache, outlasts the election that follows a leader's end. */
  private static final int MAX_UNCONNECTED_RENEWAL_COUNT = 10;

  private final EventLoop eventLoop;
  private final ShadowService service;
  private final ShadowFrontend shadow;
  private final Runnable onWarm;
  private volatile @Nullable Channel channel;

  // Confined to eventLoop.
  private boolean isRenewing;
  private int unconnectedRenewalCount;

  /** {@code onWarm} runs on {@code eventLoop}, the loop of {@code service}, and more than once. */
  public MirrorReceiver(
      ShadowService service, Frontend frontend, EventLoop eventLoop, Runnable onWarm) {
    this.service = service;
    this.eventLoop = eventLoop;
    this.onWarm = onWarm;
    shadow = new ShadowFrontend(frontend, service.getRequestService(), eventLoop);
  }

  /** Serves {@code accepted} instead of the previous connection. */
  public void acceptChannel(Channel accepted) {
    closeChannel();
    channel = accepted;
    eventLoop.execute(() -> {
      if (!isRenewing) {
        renewSession();
      }
    });
    shadow.acceptChannel(accepted);
  }

  void closeChannel() {
    Channel current = channel;
    if (current != null && current.isOpen()) {
      current.close();
    }
  }

  private void renewSession() {
    Channel current = channel;
    unconnectedRenewalCount = current != null && current.isOpen() ? 0 : unconnectedRenewalCount + 1;
    isRenewing = unconnectedRenewalCount <= MAX_UNCONNECTED_RENEWAL_COUNT;
    if (!isRenewing) {
      service.stopSession();
      return;
    }
    service.renewSession();
    if (shadow.getMetrics().getCount(ConnectionCounter.COMMANDS) >= WARM_COMMAND_COUNT) {
      onWarm.run();
    }
    eventLoop.schedule(this::renewSession, RENEWAL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }
}
