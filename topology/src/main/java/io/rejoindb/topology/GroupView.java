package io.rejoindb.topology;

import io.rejoindb.config.SlotClaim;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import java.util.List;

/**
 * A group's leader and data members, as published by that leader. A view is only a hint.
 *
 * @param version orders the views of one group. It is not the term, because a term can go back when
 *     volumes are restored.
 * @param id a positive random number that stands for this view in digests
 * @param members the data members in seat order, including the leader
 * @param claims the ranges that moves have given to the group or taken from it
 */
public record GroupView(
    GroupId group,
    long version,
    int id,
    Term term,
    MemberAddress leader,
    List<MemberAddress> members,
    List<SlotClaim> claims,
    LostLeaders lostLeaders) {
  /** Leaves room for this many views in one term before they run into the next term's versions. */
  private static final long VERSIONS_PER_TERM = 1 << 20;

  public GroupView {
    members = List.copyOf(members);
    claims = List.copyOf(claims);
  }

  /** Creates the view of a group that has taken part in no move. */
  public GroupView(
      GroupId group,
      long version,
      int id,
      Term term,
      MemberAddress leader,
      List<MemberAddress> members) {
    this(group, version, id, term, leader, members, List.of(), LostLeaders.NONE);
  }

  /** Returns a version that outranks {@code knownVersion} and the unseen views of earlier terms. */
  static long computeNextVersion(long knownVersion, Term term) {
    return Math.max(knownVersion + 1, term.value() * VERSIONS_PER_TERM);
  }

  /** Ties break by id, so that all processes converge and the leader sees what they hold. */
  boolean isNewerThan(GroupView other) {
    return version != other.version ? version > other.version : id > other.id;
  }

  boolean hasContents(Term otherTerm, MemberAddress otherLeader, List<MemberAddress> otherMembers) {
    return term.equals(otherTerm) && leader.equals(otherLeader) && members.equals(otherMembers);
  }
}
