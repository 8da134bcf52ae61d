package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.consensus.port.LeaderCounter;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.disk.Device;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.network.SimulatedNetwork;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.store.entry.EntryPayload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The running processes of one group, with their network. It has no policy of its own. */
public final class Cluster {
  private final Environment environment;
  private final HostSettings settings;
  private long diskLatencyLimit = Long.MAX_VALUE;
  private final SimulatedNetwork network;
  private final WatermarkRegistry watermarks = new WatermarkRegistry(this::findServingLeader);
  private final List<Observer> observers = new ArrayList<>();
  private final List<PassObserver> passObservers = new ArrayList<>();
  private final List<ReplicaProcess> processes = new ArrayList<>();
  private final Set<MemberName> membersWithOutdatedFile = new HashSet<>();
  private final Set<MemberName> membersWithoutGroupChanges = new HashSet<>();
  private LeaderCounter leaderCounter = LeaderCounter.NONE;
  private AddedMembers addedMembers = AddedMembers.NONE;
  private int processCount;
  private int volumeCount;
  private long requestCount;
  private boolean skipsBallots = true;

  public Cluster(Environment environment, HostSettings settings) {
    this.environment = environment;
    this.settings = settings;
    this.network = new SimulatedNetwork(environment);
  }

  public Environment getEnvironment() {
    return environment;
  }

  /** Makes healthy disks answer within {@code limit}, if their settings allow longer. */
  public void setDiskLatencyLimit(long limit) {
    diskLatencyLimit = limit;
  }

  long getMaxDiskLatency() {
    return Math.min(diskLatencyLimit, settings.maxDiskLatency());
  }

  public HostSettings getSettings() {
    return settings;
  }

  public SimulatedNetwork getNetwork() {
    return network;
  }

  public void setAddedMembers(AddedMembers members) {
    addedMembers = members;
  }

  /** Gives the processes of {@code name} an address file that lists no added member. */
  public void revertAddressFile(MemberName name) {
    membersWithOutdatedFile.add(name);
  }

  List<MemberName> listAddedMembers(MemberName reader) {
    return membersWithOutdatedFile.contains(reader) ? List.of() : addedMembers.listNames();
  }

  /** Gives the processes of {@code name} the layout of a cluster that has only this group. */
  public void removeGroupChanges(MemberName name) {
    membersWithoutGroupChanges.add(name);
  }

  boolean isConfiguredAsSingleGroup(MemberName name) {
    return settings.watermarkTimeoutProbability() == 1 || membersWithoutGroupChanges.contains(name);
  }

  /** Tells the other groups the watermark of each running core, as gossip does. */
  public void recordPublishedWatermarks() {
    for (ReplicaProcess process : listProcesses()) {
      CoreHost core = process.getCore();
      Watermark watermark = core == null ? null : core.getStatus().findWatermark();
      if (watermark != null) {
        watermarks.recordWatermark(watermark);
      }
    }
  }

  public WatermarkRegistry getWatermarks() {
    return watermarks;
  }

  /** Stands in for the leaders of other groups, which are not simulated. */
  public void setLeaderCounter(LeaderCounter counter) {
    leaderCounter = counter;
  }

  int countLeadersAt(Address address) {
    return leaderCounter.countLeadersAt(address);
  }

  /** Observers are notified in the order in which they were added. */
  public void addObserver(Observer observer) {
    observers.add(observer);
    if (observer instanceof PassObserver passObserver) {
      passObservers.add(passObserver);
    }
  }

  public SimulatedVolume createVolume() {
    return new SimulatedVolume(++volumeCount, new Device(), null);
  }

  /** Creates a volume with the identity of a member of another group, and no data to offer. */
  public SimulatedVolume createVolumeOfOtherGroup() {
    SimulatedVolume volume =
        new SimulatedVolume(++volumeCount, new Device(), Member.OF_OTHER_GROUP);
    try {
      VolumeRoot.open(
          new SimulatedDisk(volume.getDevice(), environment.random(), () -> {}),
          new VolumeOwner(VolumeAccess.CLUSTER, new GroupId(1), Member.OF_OTHER_GROUP.name()),
          settings.storage().log().blockSize());
    } catch (IOException unexpected) {
      throw new UncheckedIOException(unexpected);
    }
    return volume;
  }

  /** Takes an atomic snapshot of {@code volume}, which may be in use. */
  public SimulatedVolume copyVolume(SimulatedVolume volume) {
    return new SimulatedVolume(++volumeCount, volume.getDevice().copy(), volume.getOwner());
  }

  /** Starts a process, which opens {@code volume} after its start-up time and once it is free. */
  public ReplicaProcess startProcess(Member member, SimulatedVolume volume, Address address) {
    ReplicaProcess process = new ReplicaProcess(this, ++processCount, member, volume, address);
    processes.add(process);
    environment.trace().recordDecision(process, () -> "starts on " + volume + " at " + address);
    notifyObservers(observer -> observer.onProcessStarted(process));
    process.start();
    return process;
  }

  /** Returns the running processes, oldest first. */
  public List<ReplicaProcess> listProcesses() {
    return List.copyOf(processes);
  }

  public List<ReplicaProcess> listProcesses(Member member) {
    List<ReplicaProcess> found = new ArrayList<>(2);
    for (ReplicaProcess process : processes) {
      if (process.getMember().equals(member)) {
        found.add(process);
      }
    }
    return found;
  }

  /** Returns every core that believes that it serves, zombies included. */
  public List<CoreHost> listServingCores() {
    List<CoreHost> cores = new ArrayList<>(2);
    for (ReplicaProcess process : processes) {
      CoreHost core = process.getCore();
      if (core != null && core.getSession() != null) {
        cores.add(core);
      }
    }
    return cores;
  }

  /** Creates a request to {@code core} under {@code session}, which may have ended. */
  public ClientRequest createRequest(CoreHost core, ServingSession session) {
    return new ClientRequest(this, core, session, ++requestCount);
  }

  /** Proposes a write that changes no record, past the request path. */
  public ClientRequest submitWrite(CoreHost core, ServingSession session, int paddingByteCount) {
    ClientRequest write = createRequest(core, session);
    GroupFormat appliedFormat = core.getStorage().getRows().getFormat();
    byte[] payload =
        WritePayloads.createDirectPayload(
            appliedFormat.isAtLeast(core.proposedFormat) ? appliedFormat : core.proposedFormat,
            write.getId(),
            paddingByteCount);
    // The log may have a later format than the store. A digest marker is valid in every format.
    if (session.startIndex().isAfter(core.getStorage().getRows().getAppliedIndex())) {
      System.arraycopy(EntryPayload.encodeDigestMarker(), 0, payload, 0, 2);
    }
    write.propose(payload);
    return write;
  }

  public ClientRequest submitRead(CoreHost core, ServingSession session) {
    ClientRequest read = createRequest(core, session);
    read.confirmRead(null);
    return read;
  }

  public ClientRequest submitObserverSync(CoreHost core, ServingSession session) {
    ClientRequest sync = createRequest(core, session);
    sync.syncCommitPosition(null);
    return sync;
  }

  public void notifyObservers(Consumer<Observer> notification) {
    for (Observer observer : observers) {
      notification.accept(observer);
    }
  }

  List<PassObserver> getPassObservers() {
    return passObservers;
  }

  void removeProcess(ReplicaProcess process) {
    processes.remove(process);
  }

  @Nullable CoreHost findCore(Peer peer) {
    for (ReplicaProcess process : processes) {
      for (CoreHost core : process.listCores()) {
        if (core.getIdentity().self().equals(peer)) {
          return core;
        }
      }
    }
    return null;
  }

  /** Sets whether a leader's history counts as confirmed at once, for runs without ballots. */
  public void setSkipsBallots(boolean isSkipping) {
    skipsBallots = isSkipping;
  }

  boolean skipsBallots() {
    return skipsBallots;
  }

  private @Nullable MemberName findServingLeader() {
    return listServingCores().stream()
        .map(core -> core.getProcess().getMember().name())
        .findFirst()
        .orElse(null);
  }
}
