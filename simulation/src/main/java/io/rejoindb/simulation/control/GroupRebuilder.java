package io.rejoindb.simulation.control;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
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

  /** Follows the command's advice: stops duplicates, and starts each member on an empty volume. */
  public void restartOnEmptyVolumes() {
    List<Member> members = group.scheduler().listDataMembers();
    group.cluster().listProcesses().stream()
        .filter(
            process -> !process.getMember().isWitness() && !process.getMember().isOfOtherGroup())
        .toList()
        .forEach(process -> process.crash(ExitCause.KILLED));
    for (Member member : members) {
      group.scheduler().start(member, group.cluster().createVolume());
      group.scheduler().publishAddress(member);
    }
  }

  private List<MemberName> listNames(boolean ofWitnesses) {
    return group.scheduler().listMembers().stream()
        .filter(member -> member.isWitness() == ofWitnesses)
        .map(Member::name)
        .toList();
  }
}
