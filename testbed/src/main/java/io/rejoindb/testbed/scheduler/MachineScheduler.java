package io.rejoindb.testbed.scheduler;

import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Placement;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.controller.model.MachineModel;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Runs processes on machines that die and return, and answers deploy/hooks/fake-scheduler. A
 * machine is a loopback host in a file of {@code HOST ZONE [STATE]} lines. One that returns starts
 * every process that it ever had, as enabled units do.
 */
public final class MachineScheduler {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** What a machine starts when it boots. */
  private record Unit(MemberName name, Address address, Path volume) {}

  private final LocalCluster cluster;
  private final Path machineFile;
  private final Path requestDirectory;
  private final Consumer<String> log;
  private final MachineModel model = new MachineModel();
  private final List<Unit> units = new ArrayList<>();
  private String lastError = "";

  /** Starts every name of the address file whose machine runs. */
  public MachineScheduler(LocalCluster cluster, Path machineFile, Consumer<String> log)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.machineFile = machineFile;
    this.requestDirectory =
        Files.createDirectories(cluster.getOptions().directory().resolve("requests"));
    this.log = log;
    Map<Placement.Machine, MachineState> states = readStates();
    states.keySet().forEach(machine -> model.setState(machine, MachineState.DOWN));
    for (MemberName name : cluster.getAddresses().listPublishedNames()) {
      Address address = cluster.getAddresses().getAddress(name);
      if (model.findState(address.host()) == null) {
        throw new ConfigException(
            machineFile + " lacks " + address.host() + ", the host of " + name);
      }
      model.assignName(name, address.host());
      units.add(new Unit(name, address, cluster.getVolumes().getVolume(name)));
    }
    applyStates(states);
  }

  /** Follows the file and answers the hook, until the thread is interrupted. */
  public void run() throws IOException, InterruptedException {
    while (true) {
      try {
        applyStates(readStates());
        lastError = "";
      } catch (ConfigException e) {
        if (!lastError.equals(e.getMessage())) {
          lastError = String.valueOf(e.getMessage());
          log.accept("The machines keep their states: " + lastError);
        }
      }
      answerRequests();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private Map<Placement.Machine, MachineState> readStates() {
    Map<Placement.Machine, MachineState> states = new LinkedHashMap<>();
    for (TextFiles.Row row : TextFiles.splitRows(TextFiles.readText(machineFile))) {
      List<String> fields = row.fields();
      boolean hasState = fields.size() == 3;
      try {
        states.put(
            Placement.parseMachine(hasState ? fields.subList(0, 2) : fields),
            hasState ? MachineState.parse(fields.getLast()) : MachineState.UP);
      } catch (IllegalArgumentException e) {
        throw ConfigException.atLine(machineFile, row.lineNumber(), String.valueOf(e.getMessage()));
      }
    }
    return states;
  }

  private void applyStates(Map<Placement.Machine, MachineState> states)
      throws IOException, InterruptedException {
    List<String> deadHosts =
        states.entrySet().stream()
            .filter(entry -> !entry.getValue().isRunning())
            .map(entry -> entry.getKey().host())
            .toList();
    List<ServerProcess> killedProcesses =
        cluster.getAllProcesses().stream()
            .filter(process -> process.isAlive() && deadHosts.contains(process.getAddress().host()))
            .toList();
    killedProcesses.forEach(ServerProcess::requestKill);
    killedProcesses.forEach(ServerProcess::kill);
    for (var entry : states.entrySet()) {
      applyState(entry.getKey(), entry.getValue());
    }
  }

  private void applyState(Placement.Machine machine, MachineState state)
      throws IOException, InterruptedException {
    String host = machine.host();
    MachineState previousState = model.findState(host);
    if (state == previousState) {
      return;
    }
    boolean boots = state.isRunning() && !model.isRunning(host);
    model.setState(machine, state);
    if (previousState == MachineState.FENCED) {
      units.removeIf(unit -> unit.address().host().equals(host));
      for (MemberName name : model.listAssignedNames()) {
        if (host.equals(model.findAssignedHost(name))) {
          addUnit(name, cluster.getAddresses().getAddress(name));
        }
      }
    }
    for (Unit unit : units) {
      if (boots && unit.address().host().equals(host)) {
        startUnit(unit);
      }
    }
    log.accept("Machine " + host + " is " + state + ".");
  }

  private void answerRequests() throws IOException, InterruptedException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(requestDirectory, "*.request")) {
      for (Path file : files) {
        List<String> fields = Files.readAllLines(file);
        Files.delete(file);
        String reply;
        try {
          reply = "ok\n" + answerRequest(fields);
        } catch (IllegalArgumentException e) {
          reply = e.getMessage() + "\n";
        }
        TextFiles.replaceFile(Path.of(file + ".reply"), reply, TextFiles.WORLD_READABLE);
      }
    }
  }

  /** {@code fields} are the action, the member, the host and the old host. */
  private String answerRequest(List<String> fields) throws IOException, InterruptedException {
    switch (fields.size() == 4 ? fields.getFirst() : "") {
      case "list" -> {
        return model.formatInventory();
      }
      case "start" -> startMember(parseName(fields.get(1)), fields.get(2), fields.get(3));
      case "retire" -> retireMember(parseName(fields.get(1)), fields.get(3));
      default ->
          throw new IllegalArgumentException("expected list, start or retire, but got " + fields);
    }
    return "";
  }

  private MemberName parseName(String text) {
    MemberName name = new MemberName(text);
    if (cluster.getLayout().getGroupsOf(name).isEmpty()) {
      throw new IllegalArgumentException(name + " is not a name of this cluster");
    }
    return name;
  }

  private void startMember(MemberName name, String host, String oldHost)
      throws IOException, InterruptedException {
    if (model.tryStart(name, host, oldHost.isEmpty() ? null : oldHost)) {
      int lastPort = units.stream().mapToInt(unit -> unit.address().port()).max().orElseThrow();
      Address address = new Address(host, lastPort + Ports.PORTS_PER_PROCESS);
      cluster.getAddresses().replaceAddress(name, address);
      startUnit(addUnit(name, address));
      log.accept("Started " + name + " at " + address + " on an empty volume.");
    }
  }

  private void retireMember(MemberName name, String oldHost) throws IOException {
    if (model.tryRetire(name, oldHost.isEmpty() ? null : oldHost)) {
      cluster.getAddresses().replaceAddress(name, null);
      log.accept("Retired " + name + ".");
    }
  }

  private Unit addUnit(MemberName name, Address address) throws IOException {
    Path volume = cluster.getVolumes().createEmptyVolume(name);
    cluster.getVolumes().attachVolume(name, volume);
    units.add(new Unit(name, address, volume));
    return units.getLast();
  }

  private void startUnit(Unit unit) throws IOException, InterruptedException {
    cluster.startAt(unit.name(), unit.address(), unit.volume());
  }
}
