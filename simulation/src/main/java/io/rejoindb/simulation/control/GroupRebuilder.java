package io.rejoindb.simulation.control;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The first step of {@code force-recover --empty}, without the command's checks: only the core
 * keeps it from rebuilding a group that still has a log.
 */
public final class GroupRebuilder {
  private static final Pattern VOLUME_REFUSAL =
      Pattern.compile("(?<name>\\S+) (is not empty|has a log|holds a history)");

  private final Group group;
  private String lastRefusal = "";

  public GroupRebuilder(Group group) {
    this.group = group;
  }

  /** Asks {@code recipient} for a base log. The first request only makes it ask the observers. */
  public void requestBaseLog(Member recipient) {
    CoreHost core = group.scheduler().findResponsiveCore(recipient);
    if (core != null) {
      RebuildRequest request = new RebuildRequest(listNames(false), listNames(true), 0, null);
      group
          .operator()
          .sendRequest(
              core,
              "create-base-log",
              replica -> {
                RequestResult result = replica.createBaseLog(request);
                lastRefusal = result.accepted() ? "" : result.detail();
                return result;
              });
    }
  }

  /** Follows the last refusal: the member whose volume it names restarts on an empty one. */
  public void emptyRefusedVolume() {
    Matcher refusal = VOLUME_REFUSAL.matcher(lastRefusal);
    lastRefusal = "";
    if (!refusal.find()) {
      return;
    }
    for (ReplicaProcess process : List.copyOf(group.cluster().listProcesses())) {
      Member member = process.getMember();
      if (member.name().toString().equals(refusal.group("name"))) {
        process.crash(ExitCause.KILLED);
        if (process == group.scheduler().getProcess(member)) {
          group.scheduler().start(member, group.cluster().createVolume());
          group.scheduler().publishAddress(member);
        }
      }
    }
  }

  private List<MemberName> listNames(boolean ofWitnesses) {
    return group.scheduler().listMembers().stream()
        .filter(member -> member.isWitness() == ofWitnesses)
        .map(Member::name)
        .toList();
  }
}
