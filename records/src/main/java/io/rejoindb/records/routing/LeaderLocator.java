package io.rejoindb.records.routing;

import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** What a {@link RequestRouter} needs while its own replica does not serve. Called on its loop. */
public interface LeaderLocator {
  /** Returns the redirection for each slot if another replica is known to lead, or else null. */
  @Nullable IntFunction<Reply> findRedirection();

  /** Returns how long requests wait for a leader. */
  Duration getHoldTimeout();

  /** Returns the {@code NOTAPPLIED} error for requests that have waited that long. */
  Reply createNoLeaderError();

  /** A connection has begun to wait for a leader. */
  void onHoldStarted();
}
