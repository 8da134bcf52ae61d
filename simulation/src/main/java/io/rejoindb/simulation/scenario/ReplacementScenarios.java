package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Traces with names that {@code replace-member} has retired or added. */
final class ReplacementScenarios {
  private ReplacementScenarios() {}

  /** N replaces E, and is lost in a power cut. B comes back from before N had a seat. */
  static void declareAddedMemberLost(Script script) {
    var backup = script.copyVolumes("B");
    replaceMember(script, "E", "N");
    script.cutPower("ABCDN");
    script.restart("ACD");
    script.startOn(backup);
    script.requireWaitUntilDeclaredLost("N");
  }

  /** The retired names match C's old membership. The group must wait for their successors. */
  static void startRetiredMembers(Script script) {
    List<ReplicaProcess> retired = startRetiredMembersBesideRollback(script, () -> {});
    script.requireRefusal();
    retired.forEach(process -> process.crash(ExitCause.KILLED));
  }

  /** Only B, which is empty and cannot coordinate, has an address file that lists N and O. */
  static void startRetiredMembersWithOutdatedFiles(Script script) {
    script.getGroup().cluster().revertAddressFile(new MemberName("A"));
    script.getGroup().cluster().revertAddressFile(new MemberName("C"));
    startRetiredMembers(script);
  }

  /**
   * No address file lists N and O, and the other groups, which hold a later watermark, start late.
   */
  static void startRetiredMembersBeforeOtherGroups(Script script) {
    Cluster cluster = script.getGroup().cluster();
    cluster.setAddedMembers(AddedMembers.NONE);
    List<ReplicaProcess> retired =
        startRetiredMembersBesideRollback(
            script,
            () -> {
              script.recordWatermark();
              script.setObserversReachable(false);
            });
    script.requireRefusal();
    cluster.getWatermarks().setReachable(true);
    script.requireObstacle("A", RecoveryObstacle.Kind.BEHIND_WATERMARK);
    retired.forEach(process -> process.crash(ExitCause.KILLED));
  }

  /**
   * N and O replace A and B just before a power cut, and no address file lists them. The retired
   * names and C start on copies from before that, so only the observers can refuse them.
   */
  static void startRetiredMembersOnOldVolumes(Script script) {
    Group group = script.getGroup();
    group.cluster().setAddedMembers(AddedMembers.NONE);
    script.transferLeadership("C");
    var copies = script.copyVolumes("ABC");
    replaceMember(script, "A", "N");
    replaceMember(script, "B", "O");
    script.requireWrite();
    script.cutPower("NOC");
    group.checkers().faultBound().tolerateExcess();
    script.startOn(copies);
    script.tryWrite();
    script.requireRefusal();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    copies.keySet().stream()
        .map(group.scheduler()::getProcess)
        .forEach(process -> process.crash(ExitCause.KILLED));
    script.restart("C");
  }

  /**
   * In a single group, N replaces A, whose machine then boots once beside the group. After a power
   * cut, A starts on that volume, and B and C on copies from before the replacement.
   */
  static void startMarkedRetiredMember(Script script) {
    Group group = script.getGroup();
    group.cluster().setAddedMembers(AddedMembers.NONE);
    Stream.of("A", "B", "C", "N").map(MemberName::new).forEach(group.cluster()::removeGroupChanges);
    script.transferLeadership("C");
    var copies = script.copyVolumes("BC");
    ReplicaProcess retired = replaceMember(script, "A", "N");
    var retiredVolume = Map.of(retired.getMember(), retired.getVolume());
    script.startOn(retiredVolume);
    script.settle();
    group.scheduler().getProcess(retired.getMember()).crash(ExitCause.KILLED);
    script.requireWrite();
    var originals = script.getVolumes("NBC");
    script.cutPower("NBC");
    group.checkers().faultBound().tolerateExcess();
    script.startOn(retiredVolume);
    script.startOn(copies);
    script.tryWrite();
    script.requireRefusal();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.BEHIND_WATERMARK);
    script.cutPower("BC");
    script.startOn(originals);
    script.requireWrite();
    group.scheduler().getProcess(retired.getMember()).crash(ExitCause.KILLED);
  }

  /** Neither the leader, nor its successor, nor a recovery admits N before the observers answer. */
  static void replaceMemberBeforeObserversAnswer(Script script) {
    script.setObserversReachable(false);
    giveSeatAway(script, "C", "N");
    script.transferLeadership("B");
    script.check("N is not admitted", !script.waitForEvents(ReplicaEvent.Kind.JOINED_EMPTY, 1));
    script.cutPower("AB");
    script.restart("AB");
    script.setObserversReachable(true);
    script.requireEvent(ReplicaEvent.Kind.BECAME_LEADER);
    script.setObserversReachable(false);
    script.requireWrite();
    script.requireRole("N", Role.ABSENT);
    script.setObserversReachable(true);
    script.requireRole("N", Role.VOTER);
  }

  /**
   * N and O replace A and B. After a power cut C comes back rolled back to before that, the retired
   * A on its own volume, and the retired B on an empty one.
   *
   * @return the processes of A and B
   */
  static List<ReplicaProcess> startRetiredMembersBesideRollback(
      Script script, Runnable beforePowerCut) {
    Group group = script.getGroup();
    var backup = script.copyVolumes("C");
    script.transferLeadership("C");
    ReplicaProcess first = replaceMember(script, "A", "N");
    ReplicaProcess second = replaceMember(script, "B", "O");
    script.requireWrite();
    beforePowerCut.run();
    script.cutPower("NOC");
    // The accounting is by seat, and would count the retired names for their successors.
    group.checkers().faultBound().tolerateExcess();
    script.startOn(backup);
    script.startOn(Map.of(first.getMember(), first.getVolume()));
    script.startOn(Map.of(second.getMember(), group.cluster().createVolume()));
    return List.of(
        group.scheduler().getProcess(first.getMember()),
        group.scheduler().getProcess(second.getMember()));
  }

  /**
   * Cuts the power of {@code oldName}, gives its seat to {@code newName}, and returns its process.
   */
  static ReplicaProcess replaceMember(Script script, String oldName, String newName) {
    ReplicaProcess replaced = giveSeatAway(script, oldName, newName);
    script.requireConvergence();
    return replaced;
  }

  private static ReplicaProcess giveSeatAway(Script script, String oldName, String newName) {
    Group group = script.getGroup();
    ReplicaProcess replaced = script.listProcesses(oldName).getFirst();
    Member added =
        new Member(new MemberName(newName), MemberKind.DATA, replaced.getMember().seatIndex());
    script.cutPower(oldName);
    group
        .scheduler()
        .start(added, group.cluster().createVolume(), group.scheduler().drawFreeAddress());
    group.scheduler().publishAddress(added);
    group.operator().replaceMember(replaced.getMember(), added);
    script.require(
        newName + " has a seat",
        () -> {
          Membership membership = group.checkers().committedLog().getMembership();
          return membership != null && membership.findSeat(added.name()) != null;
        });
    group.scheduler().assignSeat(added);
    return replaced;
  }
}
