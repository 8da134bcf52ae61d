package io.rejoindb.testbed.cluster;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.ClusterInitializer;
import io.rejoindb.admin.operation.GroupAdder;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * This machine's processes of one cluster. Each name has a latest process, an attached volume and
 * an assigned address; earlier processes may still run as zombies. Different threads may act on
 * different names.
 */
public final class LocalCluster implements AutoCloseable {
  /** Generous, because a test machine may have two cores for dozens of JVMs. */
  public static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final LocalOptions options;
  private final List<PortRange> portRanges = new CopyOnWriteArrayList<>();
  private final Addresses addresses;
  private final Volumes volumes;
  private final Links links = new Links();
  private final ProcessStarter starter;
  private final Map<MemberName, ServerProcess> latestProcesses = new ConcurrentHashMap<>();

  private volatile ClusterConfig config;

  private LocalCluster(ClusterConfig config, LocalOptions options, @Nullable PortRange portRange)
      throws IOException {
    this.config = config;
    this.options = options;
    if (portRange != null) {
      portRanges.add(portRange);
    }
    addresses =
        new Addresses(
            config
                .findAddressFile()
                .orElseThrow(() -> new ConfigException(config.getFile() + " has no address file")),
            config.getLayout());
    Path directory = options.directory().toAbsolutePath();
    volumes = new Volumes(directory.resolve("volumes"));
    starter = new ProcessStarter(options.launcher(), directory.resolve("logs"), links);
  }

  /** Takes over an existing configuration, and starts nothing. */
  public static LocalCluster open(ClusterConfig config, LocalOptions options) throws IOException {
    return new LocalCluster(config, options, null);
  }

  /**
   * Writes a new configuration with free loopback ports, and starts nothing.
   *
   * @param settings TOML values by dotted key
   */
  public static LocalCluster create(
      ClusterLayout layout, LocalOptions options, Map<String, Object> settings) throws IOException {
    return create(layout, options, settings, null);
  }

  /** As above, with the ports from {@code basePort} on unless that is null. */
  public static LocalCluster create(
      ClusterLayout layout,
      LocalOptions options,
      Map<String, Object> settings,
      @Nullable Integer basePort)
      throws IOException {
    int portCount =
        Addresses.computePortCount(
            layout.getAllProcesses().size(), options.proxiedGroupCount() > 0);
    PortRange ports =
        basePort == null ? PortRange.reserve(portCount) : PortRange.reserveAt(basePort, portCount);
    var addresses = ConfigCreator.assignLoopbackAddresses(layout, ports.getBasePort());
    return new LocalCluster(
        ConfigCreator.createCluster(options.directory(), layout, addresses, settings),
        options,
        ports);
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public ClusterLayout getLayout() {
    return config.getLayout();
  }

  public LocalOptions getOptions() {
    return options;
  }

  public AdminClient getAdmin() {
    return AdminClient.open(config);
  }

  public Addresses getAddresses() {
    return addresses;
  }

  public Volumes getVolumes() {
    return volumes;
  }

  public Links getLinks() {
    return links;
  }

  public boolean isLocal(MemberName name) {
    return options.host() == null || options.host().equals(addresses.getAddress(name).host());
  }

  public List<MemberName> getLocalNames() {
    return getLayout().getAllProcesses().stream().filter(this::isLocal).toList();
  }

  /** Returns the groups that have a member or witness on this machine. */
  public List<GroupId> getLocalGroups() {
    return getLocalNames().stream()
        .flatMap(name -> getLayout().getGroupsOf(name).stream())
        .distinct()
        .toList();
  }

  /** Returns the latest process of {@code name}, which may have exited. */
  public ServerProcess getProcess(MemberName name) {
    return requireNonNull(latestProcesses.get(name), () -> name + " was never started here");
  }

  /** Returns every process ever started, including zombies and those that have exited. */
  public List<ServerProcess> getAllProcesses() {
    return starter.getProcesses();
  }

  /**
   * Starts {@code name} on its attached volume and assigned address. It ends no earlier process.
   */
  public ServerProcess start(MemberName name) throws IOException, InterruptedException {
    return startAt(name, addresses.getAddress(name), volumes.getVolume(name));
  }

  /** Like {@link #start(MemberName)}, at any address and on any volume. */
  public ServerProcess startAt(MemberName name, Address address, Path volume)
      throws IOException, InterruptedException {
    boolean isProxied =
        getLayout().getGroupsOf(name).getFirst().value() < options.proxiedGroupCount();
    ServerProcess previous = latestProcesses.get(name);
    if (previous != null && previous.isAlive()) {
      previous.expectExit();
    }
    ServerProcess process =
        starter.startProcess(
            config,
            name,
            volume,
            address,
            isProxied ? addresses.getAddressBehindProxy(name, address) : address);
    latestProcesses.put(name, process);
    return process;
  }

  public void start(Collection<MemberName> names) throws IOException, InterruptedException {
    for (MemberName name : names) {
      start(name);
    }
  }

  /** Starts a gateway, and waits until it listens. Only {@link #close} ends it with the others. */
  public ServerProcess startGateway(Address address, String... gatewayOptions)
      throws IOException, InterruptedException {
    return startGateway(config, address, gatewayOptions);
  }

  private ServerProcess startGateway(
      ClusterConfig gatewayConfig, Address address, String... gatewayOptions)
      throws IOException, InterruptedException {
    ServerProcess gateway = starter.startGateway(gatewayConfig, address, List.of(gatewayOptions));
    gateway.waitForEvent("LISTENING", TIMEOUT);
    return gateway;
  }

  /** Like {@link #startGateway(Address, String...)}, on free loopback ports. */
  public ServerProcess startGateway(String... gatewayOptions)
      throws IOException, InterruptedException {
    return startGateway(config, gatewayOptions);
  }

  /** Like {@link #startGateway(String...)}, with a configuration of its own. */
  public ServerProcess startGateway(ClusterConfig gatewayConfig, String... gatewayOptions)
      throws IOException, InterruptedException {
    PortRange ports = PortRange.reserve(Ports.PORTS_PER_PROCESS);
    portRanges.add(ports);
    return startGateway(
        gatewayConfig, new Address("127.0.0.1", ports.getBasePort()), gatewayOptions);
  }

  public void startAll() throws IOException, InterruptedException {
    start(getLocalNames());
  }

  /** Waits until every process has its ports and volume, and throws if another one holds them. */
  public void waitUntilVolumesOpen() throws IOException {
    for (MemberName name : getLocalNames()) {
      getProcess(name)
          .waitForEvent(
              "GENERATION_OPENED",
              TIMEOUT,
              "WAITING_FOR_PORT",
              "WAITING_FOR_LOCK",
              "VOLUME_REFUSED");
    }
  }

  /** Runs the one-time {@code init}, and waits until every member is a voter. */
  public void initialize() {
    ClusterInitializer.initialize(getAdmin(), new Poller(TIMEOUT, _ -> {}));
    waitUntilHealthy();
  }

  /** Starts the processes of the groups that were added, and stops those of removed ones. */
  public synchronized void applyGroupChanges() throws IOException, InterruptedException {
    if (config.readCurrentLayout().equals(getLayout())) {
      return;
    }
    List<MemberName> previousNames = getLocalNames();
    ClusterConfig changed = ClusterConfig.load(config.getFile());
    addresses.addNames(changed.getLayout());
    config = changed;
    List<MemberName> names = getLocalNames();
    start(names.stream().filter(name -> !previousNames.contains(name)).toList());
    for (MemberName name : previousNames) {
      if (!names.contains(name)) {
        getProcess(name).stop();
      }
    }
  }

  /** Does what {@code add-groups} does, on free ports, and waits until the new groups serve. */
  public void addGroups(int totalCount) throws IOException, InterruptedException {
    ClusterLayout extended = getLayout().withAddedGroups(totalCount - getLayout().groupCount());
    List<MemberName> names = extended.getProcesses(extended.getBatches().getLast().getGroups());
    PortRange ports =
        PortRange.reserve(
            Addresses.computePortCount(names.size(), options.proxiedGroupCount() > 0));
    portRanges.add(ports);
    Poller poller = new Poller(TIMEOUT, _ -> {});
    AdminClient admin =
        GroupAdder.extendConfig(
            getAdmin(),
            totalCount,
            config.findAddressFile().orElseThrow(),
            _ -> ConfigCreator.assignLoopbackAddresses(names, ports.getBasePort()),
            poller);
    applyGroupChanges();
    GroupAdder.createGroups(admin, poller);
  }

  /** Sends SIGKILL to the latest processes of all {@code names} before waiting for any. */
  public void kill(Collection<MemberName> names) {
    names.forEach(name -> getProcess(name).requestKill());
    names.forEach(name -> getProcess(name).kill());
  }

  /** Kills every process, zombies included. */
  public void killAll() {
    getAllProcesses().forEach(ServerProcess::requestKill);
    getAllProcesses().forEach(ServerProcess::kill);
  }

  /** Sends SIGTERM to every process, and waits for them. */
  public void stopAll() throws IOException, InterruptedException {
    getAllProcesses().forEach(ServerProcess::requestStop);
    for (ServerProcess process : getAllProcesses()) {
      process.stop();
    }
  }

  /** Waits until every group serves and all its members, witnesses included, are voters. */
  public void waitUntilHealthy() {
    getAdmin().waitUntilHealthy(TIMEOUT);
  }

  /** Waits until the status of {@code group} satisfies {@code condition}, and returns it. */
  public GroupStatus waitUntil(GroupId group, Predicate<GroupStatus> condition) {
    return getAdmin()
        .waitUntil(List.of(group), condition, new Poller(TIMEOUT, _ -> {}))
        .groups()
        .getFirst();
  }

  /** Waits until {@code group} serves, and returns its leader. */
  public MemberName waitForLeader(GroupId group) {
    return requireNonNull(waitUntil(group, GroupStatus::available).leader());
  }

  /** Returns a volume that a process called {@code name} has used in another cluster. */
  public Path createForeignVolume(MemberName name) throws IOException, InterruptedException {
    Address address = addresses.getSpareAddress(name);
    Path directory = Files.createTempDirectory(options.directory(), "other-cluster.");
    ClusterConfig otherConfig =
        ConfigCreator.createCluster(directory, getLayout(), Map.of(name, address), Map.of());
    Path volume = volumes.createEmptyVolume(name);
    ServerProcess process = starter.startProcess(otherConfig, name, volume, address, address);
    process.waitForEvent("GENERATION_OPENED", TIMEOUT);
    process.kill();
    Directories.deleteTree(directory);
    return volume;
  }

  /** Kills every process, and restores the address file. Volumes and logs remain. */
  @Override
  public void close() throws IOException {
    starter.close();
    addresses.restoreFile();
    for (PortRange portRange : portRanges) {
      portRange.close();
    }
  }
}
