package io.rejoindb.records;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.records.routing.LeaderLocator;
import io.rejoindb.resp.Reply;
import java.time.Duration;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Redirects to the leader that a test sets. */
final class FixedLocator implements LeaderLocator {
  private final Duration holdTimeout;
  @Nullable MemberName leader;

  FixedLocator(Duration holdTimeout) {
    this.holdTimeout = holdTimeout;
  }

  @Override
  public @Nullable IntFunction<Reply> findRedirection() {
    Reply redirection = Reply.error("MOVED " + leader);
    return leader == null ? null : _ -> redirection;
  }

  @Override
  public Duration getHoldTimeout() {
    return holdTimeout;
  }

  @Override
  public Reply createNoLeaderError() {
    return Reply.error("NOTAPPLIED no leader");
  }

  @Override
  public void onHoldStarted() {}
}
