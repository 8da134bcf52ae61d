package io.rejoindb.admin.status;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotMove;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The state of one group.
 *
 * @param available whether a leader serves clients
 * @param unknown whether no leader answered, but a member that gave no status may be one
 * @param voterCount the number of proven data voters
 * @param spareVoterCount how many more voters the leader hears from than it needs
 * @param healthy whether the group is available and every member is a proven voter
 * @param waitingFor the members without which an unavailable group does not recover
 * @param obstacle the kind of obstacle of an unavailable group, if a member reported one
 * @param reason the state in one or two sentences
 * @param advice what the operator should do; empty if nothing
 * @param standby the successor that the leader has named
 * @param format the active format, if a member reported it
 * @param settings the replicated settings, if a member reported any
 */
public record GroupStatus(
    GroupId id,
    boolean available,
    boolean unknown,
    @Nullable MemberName leader,
    Term term,
    int voterCount,
    int spareVoterCount,
    boolean healthy,
    List<MemberName> waitingFor,
    RecoveryObstacle.@Nullable Kind obstacle,
    String reason,
    String advice,
    String slots,
    List<SlotMove> moves,
    LogIndex commitIndex,
    List<MemberStatus> members,
    @Nullable MemberName standby,
    @Nullable GroupTraffic traffic,
    @Nullable GroupFormat format,
    @Nullable GroupSettings settings) {
  /** A group whose slots are unconfirmed has a leader, but is not {@link #available}. */
  public boolean hasLeader() {
    return leader != null;
  }

  public boolean isProvenVoter(MemberName name) {
    return findMember(name).filter(member -> member.state().isProvenVoter()).isPresent();
  }

  public Optional<MemberStatus> findMember(MemberName name) {
    return members.stream().filter(member -> member.name().equals(name)).findFirst();
  }
}
