package io.rejoindb.consensus.status;

import io.rejoindb.consensus.model.MemberName;

/**
 * A decision worth a log line.
 *
 * @param member the member that the decision is about
 */
public record ReplicaEvent(Kind kind, MemberName member, String detail) {
  /** What happened. */
  public enum Kind {
    ACTIVATED,
    ELECTION_STARTED,
    BECAME_LEADER,
    STEPPED_DOWN,
    STANDBY_NAMED,
    TRANSFER_STARTED,
    TRANSFER_TIMED_OUT,
    /** The leader proposed a learner whose volume matches. */
    JOINED_MATCHING,
    /** The leader proposed a learner whose volume has the history but not the generation. */
    JOINED_STALE,
    /** The leader proposed a learner whose volume was empty. */
    JOINED_EMPTY,
    /** The leader replaced a responsive generation by a newcomer. */
    DISPLACED,
    /** The leader does not admit a newcomer, because the seat's holder has replaced its volume. */
    JOIN_DEFERRED,
    PROMOTED,
    DEMOTED,
    /** The leader proposed that a recovery may go without a silent learner. */
    SUSPENDED,
    SUSPENSION_ENDED,
    MARKED_ABSENT,
    MEMBER_REPLACED,
    /** This process learned that its current generation is committed. */
    ADMITTED,
    /** This process became a proven voter. */
    PROVEN,
    LOG_TRUNCATED,
    /** This process keeps a copy of entries that conflict with a recovery which never saw them. */
    LOG_SET_ASIDE,
    SNAPSHOT_FETCH_STARTED,
    /** This process deletes its outdated store, because a snapshot does not fit beside it. */
    STORE_DISCARDED,
    SNAPSHOT_INSTALLED,
    RECOVERY_WAITING,
    RECOVERY_PREPARE_STARTED,
    RECOVERY_PROMISED,
    RECOVERY_MEMBERSHIP_APPENDED,
    RECOVERY_USED_PLACEHOLDER,
    RECOVERY_USED_WITNESS,
    RECOVERY_SKIPPED_VOLUME,
    RECOVERY_USED_DECLARATION,
    RECOVERY_USED_DONOR,
    LOG_COPY_STARTED,
    LOG_COPY_INSTALLED,
    DECLARED_LOST,
    /** This process has proof that the group lost committed entries, and stops the group. */
    DIVERGED,
    FORCED_RECOVERY,
    BASE_LOG_CREATED,
    /** A stall barrier has begun. The name is part of the event log format. */
    PROCESS_STALLED,
    /** A planned stop waits, because the quorum needs this process beside silent members. */
    STOP_DELAYED,
    STORAGE_STALLED,
    STORAGE_RESUMED,
    /**
     * The leader does not follow a step of the wall clocks that the monotonic clocks contradict.
     */
    CLOCK_STEP_HELD,
    CLOCK_STEP_ENDED
  }
}
