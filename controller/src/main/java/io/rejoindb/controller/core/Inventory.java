package io.rejoindb.controller.core;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Placement;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** The scheduler's machines and volumes at one moment: the output of the hook's {@code list}. */
public final class Inventory {
  /** A machine and its state. */
  public record Machine(Placement.Machine location, MachineState state) {
    public String host() {
      return location.host();
    }

    boolean isFenced() {
      return state == MachineState.FENCED;
    }

    @Override
    public String toString() {
      return "machine " + host() + " is " + state;
    }
  }

  private final Map<String, Machine> machinesByHost = new LinkedHashMap<>();
  private final SortedMap<MemberName, Machine> assignments = new TreeMap<>();
  private final Map<MemberName, List<Machine>> volumeMachines = new TreeMap<>();

  private Inventory() {}

  /** Throws {@link ConfigException} unless every line of {@code text} is valid. */
  public static Inventory parse(String text) {
    Inventory inventory = new Inventory();
    List<TextFiles.Row> rows = TextFiles.splitRows(text);
    rows.stream().filter(Inventory::isMachineRow).forEach(inventory::addRow);
    rows.stream().filter(row -> !isMachineRow(row)).forEach(inventory::addRow);
    if (inventory.machinesByHost.isEmpty()) {
      throw new ConfigException("the hook listed no line of the form machine HOST ZONE STATE");
    }
    return inventory;
  }

  Collection<Machine> getMachines() {
    return Collections.unmodifiableCollection(machinesByHost.values());
  }

  Optional<Machine> findMachine(String host) {
    return Optional.ofNullable(machinesByHost.get(host));
  }

  /** Returns the machine on which the scheduler starts each name. */
  public SortedMap<MemberName, Machine> getAssignments() {
    return Collections.unmodifiableSortedMap(assignments);
  }

  Optional<Machine> findAssignedMachine(MemberName name) {
    return Optional.ofNullable(assignments.get(name));
  }

  /** Returns the machines with a volume of {@code name}, attached or detached. */
  List<Machine> listVolumeMachines(MemberName name) {
    return volumeMachines.getOrDefault(name, List.of());
  }

  boolean hasVolumes(Machine machine) {
    return volumeMachines.values().stream().anyMatch(machines -> machines.contains(machine));
  }

  /** Returns whether {@code name} has a volume, and has none outside the fenced machines. */
  boolean areAllVolumesFenced(MemberName name) {
    List<Machine> machines = listVolumeMachines(name);
    return !machines.isEmpty() && machines.stream().allMatch(Machine::isFenced);
  }

  private static boolean isMachineRow(TextFiles.Row row) {
    return row.fields().getFirst().equalsIgnoreCase("machine");
  }

  private void addRow(TextFiles.Row row) {
    List<String> fields =
        row.fields().stream().map(field -> field.toLowerCase(Locale.ROOT)).toList();
    try {
      switch (fields.getFirst() + "/" + fields.size()) {
        case "machine/4" -> addMachine(fields);
        case "member/3" -> addVolume(fields, true);
        case "detached/3" -> addVolume(fields, false);
        default ->
            throw new IllegalArgumentException(
                "expected machine HOST ZONE STATE, member NAME HOST or detached NAME HOST, but got \"%s\""
                    .formatted(String.join(" ", row.fields())));
      }
    } catch (IllegalArgumentException e) {
      throw new ConfigException(
          "line " + row.lineNumber() + " of the hook's output: " + e.getMessage());
    }
  }

  private void addMachine(List<String> fields) {
    var machine =
        new Machine(
            Placement.parseMachine(fields.subList(1, 3)), MachineState.parse(fields.get(3)));
    if (machinesByHost.put(machine.host(), machine) != null) {
      throw new IllegalArgumentException(machine.host() + " is listed twice");
    }
  }

  private void addVolume(List<String> fields, boolean isAttached) {
    MemberName name = new MemberName(fields.get(1));
    Machine machine =
        findMachine(Ports.parseHost(fields.get(2)))
            .orElseThrow(
                () -> new IllegalArgumentException("no machine line lists " + fields.get(2)));
    if (isAttached && assignments.put(name, machine) != null) {
      throw new IllegalArgumentException(name + " has two member lines");
    }
    volumeMachines.computeIfAbsent(name, _ -> new ArrayList<>()).add(machine);
  }
}
