package io.rejoindb.consensus.status;

import io.rejoindb.consensus.model.MemberName;
import java.util.List;

/**
 * Why a group without a leader has not recovered, as one process sees it.
 *
 * @param members the members that the obstacle is about
 */
public record RecoveryObstacle(Kind kind, List<MemberName> members, String detail) {
  /** The kind of obstacle. */
  public enum Kind {
    /** This volume holds no membership: it is empty, or {@code init} has not run. */
    NO_MEMBERSHIP,
    /** {@code members} may hold acknowledged writes. Start them, or declare them lost. */
    WAITING_FOR_MEMBERS,
    /**
     * {@code members} run on empty or outdated volumes. Attach their own, or declare those lost.
     */
    WAITING_FOR_VOLUMES,
    /** The volumes of {@code members} do not match. Restore them, or force recovery. */
    TOO_FEW_MATCHING_VOLUMES,
    /** Too few running processes can store the log. Start one of {@code members}. */
    TOO_FEW_USABLE_MEMBERS,
    /** Too few observers answer. {@code members} are the silent replicas of other groups. */
    WAITING_FOR_OBSERVERS,
    /** Observers hear from the leader in {@code members}, so these volumes may be copies. */
    SERVING_ELSEWHERE,
    /** The best log is behind a watermark or a witness. Restore the volumes, or force recovery. */
    BEHIND_WATERMARK,
    /** The group has committed two different logs. Choose one, and force recovery. */
    DIVERGED,
    /** {@code members} hold another history of this group. */
    OTHER_HISTORY,
    /** One of {@code members} has the better claim to coordinate, or hears from a leader. */
    YIELDING,
    /** An election, a Prepare or a log copy is expected to end the wait shortly. */
    IN_PROGRESS;

    /** Returns whether {@code declare-lost} for {@code members} ends the wait. */
    public boolean isResolvedByDeclaration() {
      return this == WAITING_FOR_MEMBERS || this == WAITING_FOR_VOLUMES;
    }
  }
}
