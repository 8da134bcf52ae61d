package io.rejoindb.server.gossip;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Term;
import java.util.List;

/**
 * A group's leader and data members, as published by that leader. A view is only a hint.
 *
 * @param version orders the views of one group. It is not the term, because a term can go back when
 *     volumes are restored.
 * @param members the data members in seat order, including the leader
 */
public record GroupView(
    GroupId group, long version, Term term, MemberAddress leader, List<MemberAddress> members) {
  /** Leaves room for this many views in one term before they run into the next term's versions. */
  private static final long VERSIONS_PER_TERM = 1 << 20;

  public GroupView {
    members = List.copyOf(members);
  }

  /** Returns a version that outranks {@code knownVersion} and the unseen views of earlier terms. */
  static long computeNextVersion(long knownVersion, Term term) {
    return Math.max(knownVersion + 1, term.value() * VERSIONS_PER_TERM);
  }

  /** Ties break by content, so that all processes converge and the leader sees what they hold. */
  boolean isNewerThan(GroupView other) {
    if (version != other.version) {
      return version > other.version;
    }
    return !equals(other) && toString().compareTo(other.toString()) > 0;
  }

  GroupView withVersion(long newVersion) {
    return new GroupView(group, newVersion, term, leader, members);
  }
}
