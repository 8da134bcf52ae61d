package io.rejoindb.simulation.control;

import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.network.Links;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Knows one process per member: the one that it started last. Any earlier process that still runs
 * is a zombie. Data members are named A, B, C and so on, and witnesses W and X.
 */
public final class Scheduler {
  private final Cluster cluster;
  private final List<Member> members = new ArrayList<>();
  private final Map<Member, ReplicaProcess> latestProcesses = new HashMap<>();
  private final List<Member> initialMembers;
  private List<MemberName> addedNames = List.of();

  public Scheduler(Cluster cluster, int dataMemberCount, int witnessCount) {
    this.cluster = cluster;
    for (int i = 0; i < dataMemberCount + witnessCount; i++) {
      boolean witness = i >= dataMemberCount;
      String name = Character.toString(witness ? 'W' + i - dataMemberCount : 'A' + i);
      members.add(
          new Member(new MemberName(name), witness ? MemberKind.WITNESS : MemberKind.DATA, i));
    }
    initialMembers = List.copyOf(members);
    cluster.setAddedMembers(() -> addedNames);
  }

  /** Starts every member on an empty volume. */
  public void startAll() {
    for (Member member : members) {
      start(member, cluster.createVolume(), Links.ADDRESSES.get(member.seatIndex()));
      publishAddress(member);
    }
  }

  /** Returns the members in the order of their seats. */
  public List<Member> listMembers() {
    return List.copyOf(members);
  }

  public List<Member> listDataMembers() {
    return members.stream().filter(member -> !member.isWitness()).toList();
  }

  public boolean isMember(Member member) {
    return members.contains(member);
  }

  /** Gives a seat to {@code member}, which has been started before. */
  public void assignSeat(Member member) {
    members.set(member.seatIndex(), member);
    addedNames =
        members.stream().filter(each -> !initialMembers.contains(each)).map(Member::name).toList();
  }

  /** Returns the member's latest process, which may have exited. */
  public ReplicaProcess getProcess(Member member) {
    return Objects.requireNonNull(latestProcesses.get(member));
  }

  /** Returns the core of the member's latest process, if that would answer a request now. */
  public @Nullable CoreHost findResponsiveCore(Member member) {
    ReplicaProcess process = getProcess(member);
    return process.isPaused() ? null : process.getCore();
  }

  /** Starts a process at the member's last address, or at another if that is in use. */
  public ReplicaProcess start(Member member, SimulatedVolume volume) {
    Address lastAddress = getProcess(member).getAddress();
    return start(member, volume, isFree(lastAddress) ? lastAddress : drawFreeAddress());
  }

  public ReplicaProcess start(Member member, SimulatedVolume volume, Address address) {
    ReplicaProcess process = cluster.startProcess(member, volume, address);
    adopt(process);
    return process;
  }

  public ReplicaProcess startInOtherGroup(SimulatedVolume volume) {
    return cluster.startProcess(Member.OF_OTHER_GROUP, volume, drawFreeAddress());
  }

  /** Makes {@code process} its member's latest process. */
  public void adopt(ReplicaProcess process) {
    latestProcesses.put(process.getMember(), process);
  }

  public void publishAddress(Member member) {
    cluster.getNetwork().publishAddress(member.name(), getProcess(member).getAddress());
  }

  /** Draws an address from a small pool, so that members often get each other's old addresses. */
  public Address drawFreeAddress() {
    List<Address> candidates = Links.ADDRESSES.stream().filter(this::isFree).limit(4).toList();
    return cluster.getEnvironment().random().drawElement(candidates);
  }

  private boolean isFree(Address address) {
    return cluster.listProcesses().stream()
        .noneMatch(process -> process.getAddress().equals(address));
  }
}
