package io.rejoindb.simulation.control;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import java.util.List;

/**
 * The first step of {@code force-recover --empty}, without the command's checks: only the core
 * keeps it from rebuilding a group that still has a log.
 */
public record GroupRebuilder(Group group) {
  /** Asks {@code recipient} for a base log. The first request only makes it ask the observers. */
  public void requestBaseLog(Member recipient) {
    CoreHost core = group.scheduler().findResponsiveCore(recipient);
    if (core != null) {
      RebuildRequest request = new RebuildRequest(listNames(false), listNames(true), 0, null);
      group
          .operator()
          .sendRequest(core, "create-base-log", replica -> replica.createBaseLog(request));
    }
  }

  /** Follows the command's advice for other members that hold a history, and asks the first. */
  public void requestBaseLogOnEmptyVolumes() {
    List<Member> members = group.scheduler().listDataMembers();
    members.stream()
        .skip(1)
        .map(group.scheduler()::findResponsiveCore)
        .filter(core -> core != null && core.getStorage().getHistory() != null)
        .forEach(core -> group.operator().restartOnEmptyVolume(requireNonNull(core).getProcess()));
    requestBaseLog(members.getFirst());
  }

  private List<MemberName> listNames(boolean ofWitnesses) {
    return group.scheduler().listMembers().stream()
        .filter(member -> member.isWitness() == ofWitnesses)
        .map(Member::name)
        .toList();
  }
}
