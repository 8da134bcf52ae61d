package io.rejoindb.testbed.cluster;

import io.rejoindb.config.ClusterConfig;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Starts processes, directly or behind a proxy, and remembers each one. Thread-safe. */
final class ProcessStarter implements AutoCloseable {
  private static final MemberName GATEWAY_NAME = new MemberName("gateway");

  private final Launcher launcher;
  private final Path logDirectory;
  private final Links links;
  private final List<ServerProcess> processes = new ArrayList<>();
  private final List<ServerProcess> gateways = new ArrayList<>();
  private final Map<Address, ProcessProxy> proxies = new HashMap<>();
  private boolean isClosed;

  ProcessStarter(Launcher launcher, Path logDirectory, Links links) throws IOException {
    this.launcher = launcher;
    this.logDirectory = Files.createDirectories(logDirectory);
    this.links = links;
  }

  /** Starts a process that others reach at {@code address}: by proxy, if it listens elsewhere. */
  synchronized ServerProcess startProcess(
      ClusterConfig config, MemberName name, Path volume, Address address, Address listenAddress)
      throws IOException, InterruptedException {
    checkOpen(name);
    List<String> arguments = new ArrayList<>();
    arguments.add(config.getLayout().isWitness(name) ? "witness" : "replica");
    arguments.addAll(List.of("--config", config.getFile().toString(), "--name", name.value()));
    arguments.addAll(List.of("--volume", volume.toString(), "--listen", listenAddress.toString()));
    arguments.addAll(List.of("--advertise", address.toString()));
    boolean isVolumeEmpty = Directories.isEmpty(Files.createDirectories(volume));
    Path logFile = createLogFile(name);
    closeProxy(proxies.remove(address));
    ProcessProxy proxy =
        address.equals(listenAddress) ? null : new ProcessProxy(address, listenAddress, links);
    Process process = launcher.startProcess(arguments, logFile, logFile);
    if (proxy != null) {
      proxies.put(address, proxy);
      // The address of a process that has exited must refuse connections.
      process.onExit().thenRun(() -> closeProxy(proxy));
    }
    processes.add(new ServerProcess(name, address, volume, isVolumeEmpty, logFile, process));
    return processes.getLast();
  }

  /** Starts a gateway, whose volume is the directory of the logs. */
  synchronized ServerProcess startGateway(
      ClusterConfig config, Address address, List<String> options)
      throws IOException, InterruptedException {
    checkOpen(GATEWAY_NAME);
    List<String> arguments = new ArrayList<>(List.of("gateway", "--listen", address.toString()));
    arguments.addAll(List.of("--config", config.getFile().toString()));
    arguments.addAll(options);
    Path logFile = createLogFile(GATEWAY_NAME);
    Process process = launcher.startProcess(arguments, logFile, logFile);
    gateways.add(new ServerProcess(GATEWAY_NAME, address, logDirectory, false, logFile, process));
    return gateways.getLast();
  }

  private void checkOpen(MemberName name) throws IOException {
    if (isClosed) {
      throw new IOException("cannot start " + name + " because the cluster is closed");
    }
  }

  synchronized List<ServerProcess> getProcesses() {
    return List.copyOf(processes);
  }

  /** Kills every process, and refuses to start more. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processes.forEach(ServerProcess::requestKill);
    processes.forEach(ServerProcess::kill);
    gateways.forEach(ServerProcess::kill);
    proxies.values().forEach(ProcessStarter::closeProxy);
  }

  private Path createLogFile(MemberName name) throws IOException {
    for (int runNumber = 0; ; runNumber++) {
      Path file = logDirectory.resolve(name + "." + runNumber + ".log");
      if (!Files.exists(file)) {
        return Files.createFile(file);
      }
    }
  }

  private static void closeProxy(@Nullable ProcessProxy proxy) {
    try {
      if (proxy != null) {
        proxy.close();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
