package io.rejoindb.simulation.fault;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.network.Links;
import io.rejoindb.simulation.network.MessageFilter;
import io.rejoindb.simulation.network.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Partitions and bad links. Partitions overlap, and each ends on its own. */
final class NetworkFaults {
  private record Cut(List<Address> sources, List<Address> destinations) {}

  private static final List<Class<?>> MESSAGE_TYPES =
      List.of(Message.class.getPermittedSubclasses());

  private final FaultContext context;
  private final SimulatedNetwork network;
  private final SeededRandom random;
  private final List<Cut> cuts = new ArrayList<>();

  NetworkFaults(FaultContext context) {
    this.context = context;
    this.network = context.getGroup().cluster().getNetwork();
    this.random = context.getRandom();
  }

  void isolate(ReplicaProcess process) {
    isolate(process, context.drawDuration());
  }

  void isolate(ReplicaProcess process, long duration) {
    separate(List.of(process.getAddress()), duration);
  }

  /** Separates {@code process} and a random share of the other addresses from the rest. */
  void isolateWithOthers(ReplicaProcess process, long duration) {
    double share = random.nextDouble(0.6);
    separate(
        Links.ADDRESSES.stream()
            .filter(address -> address.equals(process.getAddress()) || random.drawChance(share))
            .toList(),
        duration);
  }

  void cutOneWay(ReplicaProcess process) {
    List<Address> side = List.of(process.getAddress());
    List<Address> others = SimulatedNetwork.listOtherAddresses(side);
    cut(
        random.nextBoolean() ? new Cut(side, others) : new Cut(others, side),
        context.drawDuration());
  }

  void cutLink(ReplicaProcess first, ReplicaProcess second) {
    long duration = context.drawLongDuration();
    cut(new Cut(List.of(first.getAddress()), List.of(second.getAddress())), duration);
    cut(new Cut(List.of(second.getAddress()), List.of(first.getAddress())), duration);
  }

  void separateProcesses(List<ReplicaProcess> side, long duration) {
    separate(side.stream().map(ReplicaProcess::getAddress).toList(), duration);
  }

  /** Lets heartbeats through, so that memberships stay uncommitted or reach a bare quorum. */
  void dropEntriesTo(List<Member> members, long duration) {
    dropMessages(
        members,
        "entries",
        message ->
            message instanceof Message.WitnessUpdate
                || (message instanceof Message.Append append && !append.entries().isEmpty()),
        duration);
  }

  void dropMessageType(List<Member> members) {
    Class<?> type = random.drawElement(MESSAGE_TYPES);
    dropMessages(members, type.getSimpleName(), type::isInstance, context.drawDuration());
  }

  private void dropMessages(
      List<Member> members, String description, Predicate<Message> matches, long duration) {
    List<MemberName> names = members.stream().map(Member::name).toList();
    MessageFilter filter =
        (_, recipient, message) -> matches.test(message) && names.contains(recipient.name());
    network.addDropFilter(filter);
    recordChange(
        () -> "drop " + description + " to " + names + " for " + duration / 1_000_000 + " ms");
    context.scheduleUndo(duration, () -> network.removeDropFilter(filter));
  }

  void degradeLinks() {
    network.setQuality(FaultMix.drawLinkQuality(random, 0.4));
    context.scheduleUndo(
        context.drawDuration(), () -> network.setQuality(context.getMix().linkQuality()));
  }

  void healLinks() {
    cuts.clear();
    network.clearDropFilters();
    network.healLinks();
    recordChange(() -> "all links heal");
  }

  private void separate(List<Address> side, long duration) {
    List<Address> others = SimulatedNetwork.listOtherAddresses(side);
    cut(new Cut(side, others), duration);
    cut(new Cut(others, side), duration);
  }

  private void cut(Cut cut, long duration) {
    cuts.add(cut);
    network.cutLinks(cut.sources, cut.destinations);
    recordChange(() -> "cut " + describeCut(cut));
    context.scheduleUndo(
        duration,
        () -> {
          if (cuts.remove(cut)) {
            recordChange(() -> "heal " + describeCut(cut));
            network.healLinks();
            cuts.forEach(other -> network.cutLinks(other.sources, other.destinations));
          }
        });
  }

  private void recordChange(Supplier<String> text) {
    context.getGroup().environment().trace().recordDecision("network", text);
  }

  private String describeCut(Cut cut) {
    return listProcesses(cut.sources) + " -> " + listProcesses(cut.destinations);
  }

  private List<ReplicaProcess> listProcesses(List<Address> addresses) {
    return context.getGroup().cluster().listProcesses().stream()
        .filter(process -> addresses.contains(process.getAddress()))
        .toList();
  }
}
