package io.rejoindb.controller.model;

import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.MachineState;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which machine has which volume, and when a call of the hook takes effect. It runs no process. */
public final class MachineModel {
  private record Entry(String zone, MachineState state) {}

  private record Volume(MemberName name, String host) {}

  private final Map<String, Entry> entriesByHost = new LinkedHashMap<>();
  private final Map<MemberName, String> assignedHosts = new LinkedHashMap<>();
  private final Set<Volume> detachedVolumes = new LinkedHashSet<>();

  /** Adds or changes a machine. One that is no longer fenced has empty disks. */
  public void setState(Placement.Machine machine, MachineState state) {
    if (findState(machine.host()) == MachineState.FENCED && state != MachineState.FENCED) {
      detachedVolumes.removeIf(volume -> volume.host().equals(machine.host()));
    }
    entriesByHost.put(machine.host(), new Entry(machine.zone(), state));
  }

  public @Nullable MachineState findState(String host) {
    Entry entry = entriesByHost.get(host);
    return entry == null ? null : entry.state();
  }

  public boolean isRunning(String host) {
    MachineState state = findState(host);
    return state != null && state.isRunning();
  }

  public @Nullable String findAssignedHost(MemberName name) {
    return assignedHosts.get(name);
  }

  public List<MemberName> listAssignedNames() {
    return List.copyOf(assignedHosts.keySet());
  }

  /** Gives {@code name} a new volume on {@code host}, and detaches its present one. */
  public void assignName(MemberName name, String host) {
    detachVolume(name);
    assignedHosts.put(name, host);
  }

  public void deleteDetachedVolume(MemberName name, String host) {
    detachedVolumes.remove(new Volume(name, host));
  }

  /** The hook's {@code start}. Returns whether the caller must start the process. */
  public boolean tryStart(MemberName name, String host, @Nullable String oldHost) {
    boolean isCurrent =
        oldHost == null
            ? !assignedHosts.containsKey(name)
                && detachedVolumes.stream().noneMatch(volume -> volume.name().equals(name))
            : isOnDeadMachine(name, oldHost);
    if (!isCurrent || findState(host) != MachineState.UP) {
      return false;
    }
    assignName(name, host);
    return true;
  }

  /** The hook's {@code retire}. Returns whether the caller must remove the name's address. */
  public boolean tryRetire(MemberName name, @Nullable String oldHost) {
    if (oldHost == null ? !assignedHosts.containsKey(name) : !isOnDeadMachine(name, oldHost)) {
      return false;
    }
    detachVolume(name);
    return true;
  }

  /** The hook's {@code list}. */
  public String formatInventory() {
    StringBuilder text = new StringBuilder();
    entriesByHost.forEach((host, entry) ->
        text.append("machine %s %s %s\n".formatted(host, entry.zone, entry.state)));
    assignedHosts.forEach((name, host) -> text.append("member %s %s\n".formatted(name, host)));
    detachedVolumes.forEach(
        volume -> text.append("detached %s %s\n".formatted(volume.name, volume.host)));
    return text.toString();
  }

  private boolean isOnDeadMachine(MemberName name, String host) {
    return Objects.equals(assignedHosts.get(name), host) && !isRunning(host);
  }

  private void detachVolume(MemberName name) {
    String host = assignedHosts.remove(name);
    if (host != null) {
      detachedVolumes.add(new Volume(name, host));
    }
  }
}
