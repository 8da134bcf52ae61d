package io.rejoindb.admin;

import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.CatalogCopy;
import io.rejoindb.admin.protocol.DigestReport;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.AddressBook;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigCreator;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Latencies;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.FollowerStatus;
import io.rejoindb.consensus.status.MemberHealth;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.consensus.status.RequestResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Scripted processes behind the gateway interface, without consensus. Every status passes through
 * JSON, as on the wire.
 */
public final class FakeCluster implements ProcessGateway {
  /** An action that reached a process. */
  public record SentAction(MemberName target, GroupId group, AdminAction action) {}

  public final ClusterConfig config;
  public final AdminClient client;
  public final List<SentAction> sentActions = new CopyOnWriteArrayList<>();
  public final List<RecentEvents.Event> events = new CopyOnWriteArrayList<>();
  public SlotUsageReport slotUsage = new SlotUsageReport(0, List.of());
  public DigestReport digestReport =
      DigestReport.ofUnavailable(LogIndex.ZERO, "a fake process has no records");
  public volatile Consumer<MemberName> onObserve = _ -> {};

  /** Whether a forced recovery ends with a leader of the old history. */
  public boolean cancelsForcedRecovery;

  /** False if the addresses of the initial names come from a template too. */
  public boolean hasAddressFile = true;

  public Predicate<SentAction> acceptsAction = _ -> true;

  private final ClusterLayout layout;
  private final Map<MemberName, Address> addresses;
  private final Map<GroupId, Map<MemberName, FakeProcess>> processesByGroup = new HashMap<>();
  private final Map<MemberName, Address> templateAddresses = new HashMap<>();
  private final Map<GroupId, MemberName> leaders = new HashMap<>();

  /** Creates a configuration in {@code directory}, and running processes on empty volumes. */
  public FakeCluster(Path directory, ClusterLayout layout) throws IOException {
    this.layout = layout;
    config = ConfigCreator.createCluster(directory, layout, 7000);
    client = new AdminClient(config, this);
    addresses = new LinkedHashMap<>(AddressBook.open(config, null).getAddresses());
    addresses.forEach((name, address) -> {
      MemberKind kind = layout.isWitness(name) ? MemberKind.WITNESS : MemberKind.DATA;
      for (GroupId group : layout.getGroupsOf(name)) {
        processesByGroup
            .computeIfAbsent(group, _ -> new LinkedHashMap<>())
            .put(name, new FakeProcess(name, kind, address));
      }
    });
  }

  /** Creates a cluster in which every member is a proven voter, and member 0 leads. */
  public static FakeCluster createHealthy(Path directory, int groupCount) throws IOException {
    return createHealthy(directory, new ClusterLayout("orders", groupCount, 5, 1));
  }

  /** As above, with any {@code layout}. */
  public static FakeCluster createHealthy(Path directory, ClusterLayout layout) throws IOException {
    FakeCluster cluster = new FakeCluster(directory, layout);
    for (GroupId group : cluster.layout.getGroups()) {
      History history = History.createInitial(new HistoryId(UUID.randomUUID()));
      Collection<FakeProcess> processes = cluster.getProcesses(group);
      Membership membership =
          new Membership(
              processes.stream()
                  .map(process -> Seat.createAbsent(process.name, process.kind))
                  .toList());
      for (FakeProcess process : processes) {
        process.history = history;
        process.membership = membership;
        process.lastIndex = 100_000;
      }
      cluster.setLeader(group, cluster.layout.getMemberName(group, 0));
      processes.forEach(process -> cluster.admit(group, process.name, Role.VOTER));
    }
    return cluster;
  }

  public static Poller createPoller(Duration timeout) {
    return new Poller(timeout, _ -> {});
  }

  /** Gives a process and its configured address the value {@code address}. */
  public void moveProcess(GroupId group, MemberName name, Address address) {
    processesByGroup.get(group).get(name).address = address;
    addresses.put(name, address);
  }

  public FakeProcess getProcess(String dataMember) {
    MemberName name = new MemberName(dataMember);
    return processesByGroup.get(client.getGroupOf(name)).get(name);
  }

  public Collection<FakeProcess> getProcesses(GroupId group) {
    return processesByGroup.get(group).values();
  }

  public synchronized void setLeader(GroupId group, MemberName name) {
    leaders.put(group, name);
  }

  /** Gives the member's present generation its seat. */
  public synchronized void admit(GroupId group, MemberName name, Role role) {
    FakeProcess member = processesByGroup.get(group).get(name);
    FakeProcess leader = processesByGroup.get(group).get(leaders.get(group));
    Seat seat =
        leader.membership.findSeat(name).admit(role, member.generations.getLast(), member.address);
    Membership membership = leader.membership.replaceSeat(name, seat);
    getProcesses(group).forEach(process -> process.membership = membership);
    member.history = leader.history;
    member.proven = role == Role.VOTER;
  }

  /** Restarts every process of {@code group} but {@code lostMember}, for which they then wait. */
  public void loseQuorum(GroupId group, String lostMember) {
    setLeader(group, null);
    for (FakeProcess process : getProcesses(group)) {
      process.restart();
      process.obstacle =
          new RecoveryObstacle(
              RecoveryObstacle.Kind.WAITING_FOR_MEMBERS, List.of(new MemberName(lostMember)), "");
    }
    getProcess(lostMember).running = false;
  }

  /** Makes the first {@code reporterCount} members of its group find {@code dataMember} slow. */
  public void reportSlowSyncs(String dataMember, int reporterCount) {
    FakeProcess member = getProcess(dataMember);
    var health =
        new MemberHealth(
            createFollower(member).peer(),
            new Latencies(90_000_000, 0, 0, 0, 100),
            "its syncs take 90 ms");
    getProcesses(client.getGroupOf(member.name)).stream()
        .limit(reporterCount)
        .forEach(process -> process.health = List.of(health));
  }

  /** Makes {@code dataMember} report 10 s of writes with one latency. */
  public void reportWrites(String dataMember, long writesPerSecond, long latencyMillis) {
    getProcess(dataMember).traffic =
        new RecentTraffic(
            10_000, Map.of(), Map.of(1_000 * latencyMillis, 10 * writesPerSecond), 0, null);
  }

  /** Stops a data member, or a witness in all its groups. */
  public void stopProcess(String member) {
    MemberName name = new MemberName(member);
    layout
        .getGroupsOf(name)
        .forEach(group -> processesByGroup.get(group).get(name).running = false);
  }

  @Override
  public Map<MemberName, Address> readAddresses() {
    return addresses;
  }

  /** Like an address template, it also resolves the names that {@link #readAddresses} lacks. */
  @Override
  public Optional<Address> findAddress(MemberName name) {
    return Optional.ofNullable(addresses.getOrDefault(name, templateAddresses.get(name)));
  }

  @Override
  public boolean isListed(MemberName name) {
    return hasAddressFile && addresses.containsKey(name);
  }

  /** Starts a process on an empty volume, whose address only the template gives. */
  public FakeProcess startUnlistedProcess(MemberName name) {
    FakeProcess process = new FakeProcess(name, MemberKind.DATA, new Address(name + ".db", 7000));
    templateAddresses.put(name, process.address);
    processesByGroup.get(client.getGroupOf(name)).put(name, process);
    return process;
  }

  @Override
  public synchronized Observation observe(MemberName name, Address address) {
    onObserve.accept(name);
    List<GroupId> groups = layout.getGroupsOf(name);
    FakeProcess process = processesByGroup.get(groups.getFirst()).get(name);
    if (!process.running || !process.address.equals(address)) {
      return Observation.ofFailure(
          name, address, new StatusFailure(StatusFailure.Kind.NOT_LISTENING, "connection refused"));
    }
    if (process.lateStatusCount > 0) {
      process.lateStatusCount--;
      return Observation.ofFailure(
          name, address, new StatusFailure(StatusFailure.Kind.NO_ANSWER, "scripted timeout"));
    }
    if (process.failureKind != null) {
      return Observation.ofFailure(
          name, address, new StatusFailure(process.failureKind, "scripted failure"));
    }
    List<ProcessStatus.Core> cores =
        process.state == ProcessStatus.State.WAITING_FOR_LOCK
            ? List.of()
            : groups.stream()
                .map(group -> new ProcessStatus.Core(group, createCore(group, name)))
                .toList();
    String json =
        Json.format(
            new ProcessStatus(
                name,
                process.state,
                process.detail,
                cores,
                process.snapshotCopy,
                process.traffic,
                process.usage,
                process.configuration != null
                    ? process.configuration
                    : new ProcessConfiguration(
                        GroupFormat.LATEST,
                        config.getLayout().getDimensions(),
                        Duration.ofMinutes(10).toMillis(),
                        process.kind == MemberKind.DATA ? GroupFormat.LATEST : null,
                        null),
                process.slots,
                process.corruptLog,
                process.foreignVolume,
                process.diagnostics));
    return Observation.ofStatus(address, Json.parse(json, ProcessStatus.class));
  }

  @Override
  public List<RecentEvents.Event> fetchEvents(MemberName name, Address address) {
    // Only a leader logs a replacement.
    return events.stream()
        .filter(event ->
            name.equals(
                event.kind().equals("MEMBER_REPLACED")
                    ? leaders.get(event.group())
                    : event.member()))
        .toList();
  }

  @Override
  public Optional<SlotUsageReport> fetchSlotUsage(
      MemberName name, Address address, boolean includesSizes) {
    return Optional.of(slotUsage);
  }

  @Override
  public DigestReport requestDigest(MemberName name, Address address, LogIndex index) {
    return digestReport;
  }

  @Override
  public synchronized RequestResult send(
      MemberName name, Address address, GroupId group, AdminAction action) {
    SentAction sent =
        new SentAction(name, group, Json.parse(Json.format(action), action.getClass()));
    if (!acceptsAction.test(sent)) {
      return RequestResult.reject("scripted rejection");
    }
    sentActions.add(sent);
    FakeProcess process = processesByGroup.get(group).get(name);
    switch (sent.action()) {
      case AdminAction.InstallPlan plan -> {
        process.planId = plan.historyId();
        process.membership = plan.membership();
      }
      case AdminAction.ActivatePlan plan -> {
        process.history = History.createInitial(plan.historyId());
        process.proven = true;
        leaders.put(group, name);
      }
      case AdminAction.ReadCatalog _ -> {
        return RequestResult.accept(Json.format(new CatalogCopy(0, 0, "")));
      }
      case AdminAction.BallotStep step -> {
        return RequestResult.accept(
            Json.format(process.answerBallot(group, step.toRequest(), layout)));
      }
      case AdminAction.TransferLeadership transfer -> leaders.put(group, transfer.target());
      case AdminAction.ForceRecover _ -> {
        if (!cancelsForcedRecovery) {
          process.history =
              process.history.advanceToEpoch(process.history.epoch() + 1, new Random(1));
        }
        leaders.put(group, name);
      }
      case AdminAction.ReplaceMember(var oldName, var newName) -> {
        process.membership =
            process.membership.replaceSeat(oldName, Seat.createAbsent(newName, MemberKind.DATA));
        admit(group, newName, Role.VOTER);
      }
      case AdminAction.UpdateGroup update ->
          process.configuration =
              new ProcessConfiguration(
                  GroupFormat.LATEST,
                  layout.getDimensions(),
                  process.configuration.tokenWindowMillis(),
                  update.format(),
                  GroupSettings.fromConfig(config, group)
                      .withTokenWindowMillis(update.tokenWindowMillis()));
      default -> {}
    }
    return RequestResult.accept("accepted");
  }

  private ReplicaStatus createCore(GroupId group, MemberName name) {
    FakeProcess process = processesByGroup.get(group).get(name);
    boolean leading = name.equals(leaders.get(group));
    List<FollowerStatus> followers =
        getProcesses(group).stream()
            .filter(other -> leading && other.running && !other.name.equals(name))
            .map(FakeCluster::createFollower)
            .toList();
    return new ReplicaStatus(
        process.createReport(leading),
        process.membership == null
            ? null
            : new MembershipEntry(process.getPosition(), process.membership),
        process.getPosition(),
        process.getPosition().index(),
        leading && process.servesAsLeader,
        null,
        followers,
        process.obstacle,
        process.clockSkewMicros,
        process.health);
  }

  private static FollowerStatus createFollower(FakeProcess process) {
    return new FollowerStatus(
        new Peer(process.name, new ProcessId(process.generations.getLast().value())),
        process.proven ? Role.VOTER : Role.LEARNER,
        process.getPosition().index(),
        true,
        false);
  }
}
