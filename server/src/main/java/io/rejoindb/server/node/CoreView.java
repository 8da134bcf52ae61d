package io.rejoindb.server.node;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import org.jspecify.annotations.Nullable;

/**
 * The rarely changing part of a core's status, for readers on other threads.
 *
 * @param session set while this process is the serving leader
 * @param leader the serving leader, which may be this process; null if none is known
 * @param standby the leader's successor; null if none is known
 * @param membership the latest membership in the log
 */
public record CoreView(
    GroupId group,
    @Nullable ServingSession session,
    @Nullable LeaderHint leader,
    @Nullable StandbyHint standby,
    @Nullable Membership membership) {

  /** Returns the view of a group that has no core, or whose core knows nothing yet. */
  public static CoreView createEmpty(GroupId group) {
    return new CoreView(group, null, null, null, null);
  }

  public boolean isStandby() {
    return standby != null && standby.isSelf();
  }

  public boolean isServing() {
    return session != null;
  }
}
