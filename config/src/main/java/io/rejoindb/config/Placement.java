package io.rejoindb.config;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Spreads the processes of a cluster over machines and zones.
 *
 * <p>Witnesses are placed first and then count as members of their groups, so that a witness's zone
 * gets the fewest data members of each of its groups. The preferred leaders are spread too.
 *
 * @param machineRiskGroups the groups that lose their quorum with one machine
 * @param zoneRiskGroups the groups that lose their quorum with one zone
 */
public record Placement(
    Map<MemberName, Address> addresses,
    List<GroupId> machineRiskGroups,
    List<GroupId> zoneRiskGroups) {

  /** A witness of this many groups uses about as much CPU and network as one replica. */
  private static final int WITNESS_GROUPS_PER_REPLICA = 15;

  /** Such as {@code hostname}, {@code node-name} or {@code internal-ip}. */
  private static final Pattern HOST_COLUMN_NAME =
      Pattern.compile(
          "([-_]?(host|name|node|machine|server|instance|address|addr|ip|dns|fqdn|id|private|public|internal|external))+");

  /** Such as {@code az}, {@code failure-domain} or {@code topology.kubernetes.io/zone}. */
  private static final Pattern ZONE_COLUMN_NAME =
      Pattern.compile(
          ".*(zone|az|region|rack|dc|datacenter|datacentre|domain|location|site)([-_]?(name|id))?");

  /** A host and its failure domain. */
  public record Machine(String host, String zone) {}

  /** Reads {@code HOST ZONE} lines. */
  public static List<Machine> readMachines(Path file) {
    Map<String, Machine> machinesByHost = new LinkedHashMap<>();
    for (TextFiles.Row row : TextFiles.splitRows(TextFiles.readText(file))) {
      try {
        Machine machine = parseMachine(row.fields());
        if (machinesByHost.isEmpty() && isHeader(machine)) {
          throw new IllegalArgumentException(
              "this line looks like a header; delete it or start it with #, or if it is a machine, list another one first");
        }
        if (machinesByHost.put(machine.host(), machine) != null) {
          throw new IllegalArgumentException(machine.host() + " is listed twice");
        }
      } catch (IllegalArgumentException e) {
        throw ConfigException.atLine(file, row.lineNumber(), String.valueOf(e.getMessage()));
      }
    }
    if (machinesByHost.isEmpty()) {
      throw new ConfigException(file + ": expected at least one HOST ZONE line");
    }
    return List.copyOf(machinesByHost.values());
  }

  private static boolean isHeader(Machine machine) {
    return machine.zone().equals("zone")
        || (HOST_COLUMN_NAME.matcher(machine.host()).matches()
            && ZONE_COLUMN_NAME.matcher(machine.zone()).matches());
  }

  /** Places every process; those on one machine get consecutive ports from {@code basePort}. */
  public static Placement compute(ClusterLayout layout, List<Machine> machines, int basePort) {
    return compute(layout, machines, basePort, Map.of());
  }

  /**
   * Places the processes that {@code existingAddresses} lacks. The others keep their addresses, and
   * count as load of their machines. The risks are those of the newly placed groups.
   */
  public static Placement compute(
      ClusterLayout layout,
      List<Machine> machines,
      int basePort,
      Map<MemberName, Address> existingAddresses) {
    Assigner assigner = new Assigner(machines, basePort);
    existingAddresses.forEach(
        (name, address) -> assigner.addExisting(name, address, computeWeight(layout, name)));
    for (MemberName witness : layout.getAllWitnesses()) {

      assigner.assign(witness, computeWeight(layout, witness), layout.getAllWitnesses());
    }
    List<GroupId> machineRiskGroups = new ArrayList<>();
    List<GroupId> zoneRiskGroups = new ArrayList<>();
    int toleratedCount = getToleratedCount(layout);
    for (GroupId group : layout.getGroups()) {
      if (existingAddresses.keySet().containsAll(layout.getMembers(group))) {
        continue;
      }
      List<MemberName> names = new ArrayList<>(layout.getMembers(group));
      names.addAll(layout.getWitnesses(group));
      layout.getMembers(group).forEach(member -> assigner.assign(member, 1, names));
      if (Collections.disjoint(existingAddresses.keySet(), layout.getMembers(group))) {
        assigner.placeLeader(
            layout.getMemberName(group, group.getSeatIndex(0, layout.groupSize())),
            layout.getMembers(group));
      }
      if (Collections.max(assigner.countBy(Machine::host, names).values()) > toleratedCount) {
        machineRiskGroups.add(group);
      }
      if (Collections.max(assigner.countBy(Machine::zone, names).values()) > toleratedCount) {
        zoneRiskGroups.add(group);
      }
    }
    return new Placement(assigner.addresses, machineRiskGroups, zoneRiskGroups);
  }

  /** Returns how many processes of a group, witnesses included, may fail together. */
  public static int getToleratedCount(ClusterLayout layout) {
    return layout.groupSize() / 2;
  }

  /**
   * Returns the one of {@code candidates} on which to place one more process.
   *
   * @param assignments the machines of the existing processes, which need not be candidates
   * @param peers the other processes of its groups
   */
  public static Machine selectMachine(
      ClusterLayout layout,
      List<Machine> candidates,
      Map<MemberName, Machine> assignments,
      List<MemberName> peers) {
    Assigner assigner = new Assigner(candidates, Ports.DEFAULT_BASE_PORT);
    assignments.forEach(
        (name, machine) -> assigner.addProcess(name, machine, computeWeight(layout, name)));
    return assigner.selectMachine(peers);
  }

  private static int computeWeight(ClusterLayout layout, MemberName name) {
    return Math.ceilDiv(layout.getGroupsOf(name).size(), WITNESS_GROUPS_PER_REPLICA);
  }

  /** Parses the fields {@code HOST ZONE}, or throws {@link IllegalArgumentException}. */
  public static Machine parseMachine(List<String> fields) {
    if (fields.size() != 2) {
      throw new IllegalArgumentException(
          "expected HOST ZONE, but got \"" + String.join(" ", fields) + "\"");
    }
    return new Machine(Ports.parseHost(fields.get(0)), fields.get(1).toLowerCase(Locale.ROOT));
  }

  private static final class Assigner {
    private final List<Machine> machines;
    private final int basePort;
    private final Map<MemberName, Address> addresses = new LinkedHashMap<>();
    private final Map<MemberName, Machine> machineByName = new HashMap<>();
    private final Map<Machine, Integer> nextPorts = new HashMap<>();
    private final Map<Machine, Integer> weights = new HashMap<>();
    private final Map<Machine, Integer> leaderCounts = new HashMap<>();

    Assigner(List<Machine> machines, int basePort) {
      this.machines = machines;
      this.basePort = basePort;
    }

    void addExisting(MemberName name, Address address, int weight) {
      addresses.put(name, address);
      for (Machine machine : machines) {
        if (machine.host().equals(address.host())) {
          addProcess(name, machine, weight);
          nextPorts.merge(machine, address.port() + Ports.PORTS_PER_PROCESS, Math::max);
        }
      }
    }

    void addProcess(MemberName name, Machine machine, int weight) {
      machineByName.put(name, machine);
      weights.merge(machine, weight, Integer::sum);
    }

    /** Picks the machine, then the zone, with the fewest of {@code peers}, then the least used. */
    Machine selectMachine(List<MemberName> peers) {
      Map<String, Long> peersByHost = countBy(Machine::host, peers);
      Map<String, Long> peersByZone = countBy(Machine::zone, peers);
      return Collections.min(
          machines,
          Comparator.comparingLong(
                  (Machine candidate) -> peersByHost.getOrDefault(candidate.host(), 0L))
              .thenComparingLong(candidate -> peersByZone.getOrDefault(candidate.zone(), 0L))
              .thenComparingInt(candidate -> weights.getOrDefault(candidate, 0)));
    }

    void assign(MemberName name, int weight, List<MemberName> peers) {
      if (addresses.containsKey(name)) {
        return;
      }
      Machine machine = selectMachine(peers);
      addProcess(name, machine, weight);
      int port = Math.max(basePort, nextPorts.getOrDefault(machine, basePort));
      nextPorts.put(machine, port + Ports.PORTS_PER_PROCESS);
      if (basePort < 1 || port > Ports.MAX_BASE_PORT) {
        throw new ConfigException(
            "base port " + basePort + " leaves too few ports on " + machine.host());
      }
      addresses.put(name, new Address(machine.host(), port));
    }

    /**
     * Swaps {@code leader} with the one of {@code members} whose machine has the fewest leaders.
     */
    void placeLeader(MemberName leader, List<MemberName> members) {
      MemberName other =
          Collections.min(
              members,
              Comparator.comparingInt(
                  name -> leaderCounts.getOrDefault(machineByName.get(name), 0)));
      swapValues(machineByName, leader, other);
      swapValues(addresses, leader, other);
      leaderCounts.merge(machineByName.get(leader), 1, Integer::sum);
    }

    private static <V> void swapValues(
        Map<MemberName, V> map, MemberName first, MemberName second) {
      map.put(first, map.put(second, map.get(first)));
    }

    Map<String, Long> countBy(Function<Machine, String> getDomain, List<MemberName> names) {
      return names.stream()
          .map(machineByName::get)
          .filter(Objects::nonNull)
          .collect(Collectors.groupingBy(getDomain, Collectors.counting()));
    }
  }
}
