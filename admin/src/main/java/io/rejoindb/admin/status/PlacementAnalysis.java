package io.rejoindb.admin.status;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.Address;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Lists the groups that have more processes on one machine, or in one zone, than the number of
 * machines or zones makes necessary.
 */
final class PlacementAnalysis {
  private static final Pattern LOOPBACK_HOST = Pattern.compile("127\\.[0-9.]+|localhost|::1");

  private final ClusterLayout layout;
  private final List<GroupStatus> groups;
  private final ProblemCollector problems = new ProblemCollector();

  private PlacementAnalysis(ClusterLayout layout, List<GroupStatus> groups) {
    this.layout = layout;
    this.groups = groups;
  }

  /** Without {@code machines}, zones are unknown, and all loopback addresses are one machine. */
  static List<Problem> listProblems(
      ClusterLayout layout, List<GroupStatus> groups, List<Placement.Machine> machines) {
    Map<String, String> zonesByHost =
        machines.stream()
            .collect(Collectors.toMap(Placement.Machine::host, Placement.Machine::zone));
    Function<String, Optional<String>> findMachine =
        host ->
            Optional.of(
                machines.isEmpty() && LOOPBACK_HOST.matcher(host).matches() ? "localhost" : host);
    Set<String> hosts =
        Stream.concat(
                zonesByHost.keySet().stream(),
                groups.stream()
                    .flatMap(group -> group.members().stream())
                    .flatMap(member -> findHost(member).flatMap(findMachine).stream()))
            .collect(Collectors.toSet());
    PlacementAnalysis analysis = new PlacementAnalysis(layout, groups);
    analysis.checkDomains(/* isZone= */ false, hosts.size(), findMachine);
    analysis.checkDomains(
        /* isZone= */ true,
        Set.copyOf(zonesByHost.values()).size(),
        host -> Optional.ofNullable(zonesByHost.get(host)));
    return analysis.problems.listProblems();
  }

  private static Optional<String> findHost(MemberStatus member) {
    return member.listAddresses().stream().findFirst().map(Address::host);
  }

  private void checkDomains(
      boolean isZone, int domainCount, Function<String, Optional<String>> findDomain) {
    for (GroupStatus group : groups) {
      Map<String, List<MemberStatus>> membersByDomain =
          group.members().stream()
              .filter(member -> findHost(member).flatMap(findDomain).isPresent())
              .collect(
                  Collectors.groupingBy(
                      member -> findHost(member).flatMap(findDomain).orElseThrow(),
                      TreeMap::new,
                      Collectors.toList()));
      membersByDomain.forEach((domain, members) -> {
        if (members.size() > Math.ceilDiv(group.members().size(), domainCount)) {
          addExcess(group, isZone, domain, members);
        }
      });
    }
  }

  private void addExcess(
      GroupStatus group, boolean isZone, String domain, List<MemberStatus> members) {
    boolean isUnsafe = members.size() > Placement.getToleratedCount(layout);
    if (isZone && !isUnsafe) {
      return;
    }
    var key =
        new ProblemCollector.ProblemKey(
            isUnsafe ? Problem.Kind.UNSAFE_PLACEMENT : Problem.Kind.SHARED_MACHINE,
            isZone ? null : domain,
            domain);
    String type = isZone ? "zone" : "machine";
    String reason =
        "Group %s has %d processes in %s %s, whose loss %s. Move a process to another %s."
            .formatted(
                group.id(),
                members.size(),
                type,
                domain,
                isUnsafe ? "can stop it" : "takes all of them",
                type);
    members.forEach(member -> problems.addMemberSymptom(key, group.id(), member.name(), reason));
  }
}
