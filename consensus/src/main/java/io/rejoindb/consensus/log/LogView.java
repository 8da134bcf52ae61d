package io.rejoindb.consensus.log;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.MembershipEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What identity, voting and recovery need of a log. A witness has no more than this. */
public interface LogView {
  LogPosition getLastPosition();

  LogIndex getCommitIndex();

  /** Returns a prefix that every later leader has, within the fault bound. */
  LogPrefix getCommittedPrefix();

  /** Returns the highest format that the log has stored. No build that lacks it can return. */
  default GroupFormat getFormat() {
    return GroupFormat.INITIAL;
  }

  /** Returns the last committed membership known, if any, and every later one, in order. */
  List<MembershipEntry> getMemberships();

  /** Returns the latest membership that is on the volume. */
  @Nullable MembershipEntry findDurableMembership();

  /** Returns the membership in effect, committed or not. */
  default @Nullable MembershipEntry findLatestMembership() {
    return getMemberships().isEmpty() ? null : getMemberships().getLast();
  }

  default @Nullable MembershipEntry findCommittedMembership() {
    return findMembershipAt(getCommitIndex());
  }

  default @Nullable MembershipEntry findMembershipAt(LogIndex index) {
    List<MembershipEntry> memberships = getMemberships();
    for (int i = memberships.size() - 1; i >= 0; i--) {
      if (index.isAtLeast(memberships.get(i).index())) {
        return memberships.get(i);
      }
    }
    return null;
  }
}
