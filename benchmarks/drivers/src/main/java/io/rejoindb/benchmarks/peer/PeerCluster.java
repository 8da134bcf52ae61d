package io.rejoindb.benchmarks.peer;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.Poller;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.bench.BenchCluster;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.PortRange;
import io.rejoindb.testbed.cluster.Signal;
import io.rejoindb.testbed.load.CommandSender;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** One group of five local processes of another system. */
public abstract class PeerCluster implements BenchCluster, AutoCloseable {
  private static final ClusterLayout LAYOUT = new ClusterLayout("member", 1, 5, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final int PORTS_PER_MEMBER = 2;
  private static final Duration TIMEOUT = Duration.ofMinutes(10);

  protected static final List<MemberName> MEMBERS = LAYOUT.getMembers(GROUP);

  private final Path directory;
  private final Launcher launcher;
  private final PortRange ports = PortRange.reserve(MEMBERS.size() * PORTS_PER_MEMBER);
  private final Map<MemberName, Process> processes = new ConcurrentHashMap<>();

  /** What a member says about itself. The term is meaningful for a leader only. */
  protected record MemberStatus(boolean isLeader, long term, long appliedIndex) {}

  protected PeerCluster(Path program, Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    launcher = new Launcher(program);
  }

  /** Returns a sender of {@code SET} and {@code GET}, which lives as long as this cluster. */
  public abstract CommandSender getSender();

  protected abstract List<String> createArguments(MemberName member, Path volume);

  /** Returns nothing if {@code member} does not answer. */
  protected abstract Optional<MemberStatus> queryStatus(MemberName member);

  public final void startAll() throws IOException, InterruptedException {
    for (MemberName member : MEMBERS) {
      perform(Operation.START, member);
    }
    initializeGroup();
    waitUntilHealthy(GROUP);
  }

  /** Creates the group, unless the members' command lines do. */
  protected void initializeGroup() throws IOException {}

  @Override
  public final ClusterLayout getLayout() {
    return LAYOUT;
  }

  @Override
  public final Collection<ProcessHandle> getProcesses() {
    return processes.values().stream().filter(Process::isAlive).map(Process::toHandle).toList();
  }

  @Override
  public final Address getAddress(MemberName member) {
    return new Address(
        "127.0.0.1", ports.getBasePort() + PORTS_PER_MEMBER * MEMBERS.indexOf(member));
  }

  protected final Address getPeerAddress(MemberName member) {
    Address address = getAddress(member);
    return new Address(address.host(), address.port() + 1);
  }

  @Override
  public final void perform(Operation operation, MemberName member)
      throws IOException, InterruptedException {
    Path volume = directory.resolve(member.value());
    Path savedVolume = directory.resolve(member + ".saved");
    Path logFile = directory.resolve(member + ".log");
    switch (operation) {
      case START ->
          processes.put(
              member, launcher.startProcess(createArguments(member, volume), logFile, logFile));
      case STOP -> {
        getProcess(member).destroy();
        getProcess(member).waitFor();
      }
      case KILL -> getProcess(member).destroyForcibly().waitFor();
      case PAUSE -> Signal.STOP.sendTo(getProcess(member));
      case RESUME -> Signal.CONTINUE.sendTo(getProcess(member));
      case SAVE_VOLUME -> Directories.copyTree(volume, savedVolume);
      case ROLL_BACK_VOLUME -> {
        Directories.deleteTree(volume);
        Files.move(savedVolume, volume);
      }
      // These systems need an operator to replace a member whose volume is empty.
      case WIPE_VOLUME, ISOLATE, RECONNECT ->
          throw new BenchException("this system's driver does not support " + operation);
    }
  }

  @Override
  public final Leader waitForLeader(GroupId group) {
    var poller = new Poller(TIMEOUT, _ -> {});
    while (true) {
      for (MemberName member : MEMBERS) {
        Optional<MemberStatus> status = queryStatus(member).filter(MemberStatus::isLeader);
        if (status.isPresent()) {
          return new Leader(member, new Term(status.get().term()));
        }
      }
      if (getProcesses().isEmpty()) {
        throw new BenchException("every member has exited; the logs are in " + directory);
      }
      poller.waitFor("a leader");
    }
  }

  /** Waits until every member has applied what the leader had applied at most one poll earlier. */
  @Override
  public final void waitUntilHealthy(GroupId group) {
    var poller = new Poller(TIMEOUT, _ -> {});
    // As for RejoinDB, only a member that is starting is polled.
    for (MemberName member : MEMBERS) {
      while (queryStatus(member).isEmpty()) {
        waitForNextPoll(poller, member + " to answer");
      }
    }
    long targetIndex = queryAppliedIndex(waitForLeader(group).name());
    while (targetIndex < 0
        || MEMBERS.stream().mapToLong(this::queryAppliedIndex).min().orElseThrow() < targetIndex) {
      targetIndex = queryAppliedIndex(waitForLeader(group).name());
      waitForNextPoll(poller, "every member to catch up");
    }
  }

  private void waitForNextPoll(Poller poller, String awaited) {
    poller.waitFor(awaited);
    if (getProcesses().size() < MEMBERS.size()) {
      throw new BenchException("a member has exited; the logs are in " + directory);
    }
  }

  @Override
  public void close() throws IOException {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    ports.close();
  }

  private long queryAppliedIndex(MemberName member) {
    return queryStatus(member).map(MemberStatus::appliedIndex).orElse(-1L);
  }

  private Process getProcess(MemberName member) {
    return requireNonNull(processes.get(member));
  }
}
