package io.rejoindb.consensus.member;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import java.util.Set;

/** What differs between a data member, a witness and a process that may not use its volume. */
public interface MemberBehavior {
  /** Handles a replication or recovery message of this history. */
  default void onMessage(Peer sender, Envelope envelope) {}

  default void onPartialMessage(Peer sender) {}

  default void onReport(Peer sender, Report report) {}

  default void onVoteGranted(Peer candidate, Message.VoteRequest request) {}

  default boolean isCopyingImage() {
    return false;
  }

  default boolean isLeaderDegraded() {
    return false;
  }

  /** Runs first in a pass, so that a tick sees the latest commit index. */
  default void advanceCommitIndex() {}

  default void tick() {}

  /** Runs last in a pass. */
  default void flush() {}

  default void addFlags(Set<Report.Flag> flags) {}
}
