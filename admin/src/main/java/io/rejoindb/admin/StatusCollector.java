package io.rejoindb.admin;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One round of status requests. A witness is asked once, however many groups it serves. */
final class StatusCollector {
  private record Target(MemberName name, @Nullable Address address) {}

  /** Bounds the requests of a command that polls one silent group of a large cluster. */
  private static final int MAX_NAME_SOURCE_GROUP_COUNT = 8;

  private final ClusterLayout layout;
  private final ProcessGateway gateway;
  private final Function<List<GroupView>, List<MemberName>> addedMemberFetcher;
  private final Map<MemberName, @Nullable Address> addresses;
  private final Set<MemberName> includedNames = new HashSet<>();
  private final Map<Target, Observation> observations = new HashMap<>();

  StatusCollector(
      ClusterLayout layout,
      ProcessGateway gateway,
      Function<List<GroupView>, List<MemberName>> addedMemberFetcher) {
    this.layout = layout;
    this.gateway = gateway;
    this.addedMemberFetcher = addedMemberFetcher;
    this.addresses = new LinkedHashMap<MemberName, @Nullable Address>(gateway.readAddresses());
  }

  /** Makes this round also observe {@code name}, even if no address is configured for it. */
  void includeName(MemberName name) {
    includedNames.add(name);
    if (!addresses.containsKey(name)) {
      addresses.put(name, gateway.findAddress(name).orElse(null));
    }
  }

  /**
   * Asks at the configured addresses, and then at the addresses in each group's membership where
   * that found another process than the seat's: the address file may be out of date.
   */
  List<GroupView> observeGroups(Collection<GroupId> groups) {
    includeRunningSuccessors(observeConfiguredAddresses(groups));
    includeNamesFromOtherGroups(groups);
    // Only a membership names the replacements whose addresses come from the template.
    observeConfiguredAddresses(groups)
        .forEach(view -> view.getSeats().forEach(seat -> includeName(seat.name())));
    List<GroupView> views = observeConfiguredAddresses(groups);
    observeTargets(views.stream().flatMap(view -> findSeatTargets(view).stream()));
    return views.stream().map(this::addSeatObservations).map(this::removeRetiredNames).toList();
  }

  /**
   * A template lists no names. If no known process of a group has its membership, the next member
   * indexes are asked, as many as two replacements of every member would use.
   */
  private void includeRunningSuccessors(List<GroupView> views) {
    includeRunningNames(
        views.stream()
            .filter(StatusCollector::isSilent)
            .flatMap(view ->
                IntStream.range(layout.groupSize(), 3 * layout.groupSize())
                    .mapToObj(index -> layout.getMemberName(view.group(), index))));
  }

  /** Gossip names the members of a group that is still silent, whatever their indexes. */
  private void includeNamesFromOtherGroups(Collection<GroupId> groups) {
    List<GroupId> silentGroups =
        observeConfiguredAddresses(groups).stream()
            .filter(StatusCollector::isSilent)
            .map(GroupView::group)
            .filter(group -> !layout.getMembers(group).stream().allMatch(gateway::isListed))
            .toList();
    if (silentGroups.isEmpty()) {
      return;
    }
    List<GroupId> sourceGroups =
        Stream.concat(
                groups.stream(), layout.getGroups().stream().limit(MAX_NAME_SOURCE_GROUP_COUNT))
            .distinct()
            .toList();
    includeRunningSuccessors(observeConfiguredAddresses(sourceGroups));
    includeRunningNames(
        addedMemberFetcher.apply(observeConfiguredAddresses(sourceGroups)).stream()
            .filter(name -> layout.findGroup(name).filter(silentGroups::contains).isPresent()));
  }

  /** A process on an empty or refused volume answers, but names no member. */
  private static boolean isSilent(GroupView view) {
    return view.findMembership().isEmpty();
  }

  private void includeRunningNames(Stream<MemberName> names) {
    List<Target> candidates =
        names.map(name -> new Target(name, gateway.findAddress(name).orElse(null))).toList();
    observeTargets(candidates.stream());
    candidates.stream()
        .filter(target -> requireNonNull(observations.get(target)).status() != null)
        .forEach(target -> includeName(target.name()));
  }

  /** The template still resolves an initial name whose seat {@code replace-member} gave away. */
  private GroupView removeRetiredNames(GroupView view) {
    return new GroupView(
        view.group(),
        layout,
        view.observations().stream()
            .filter(observation ->
                observation.status() != null
                    || observation.isRejected()
                    || includedNames.contains(observation.name())
                    || gateway.isListed(observation.name()))
            .toList());
  }

  private List<GroupView> observeConfiguredAddresses(Collection<GroupId> groups) {
    Map<GroupId, Set<MemberName>> namesByGroup = listNames(groups);
    observeTargets(namesByGroup.values().stream().flatMap(Set::stream).map(this::getTarget));
    List<GroupView> views = new ArrayList<>();
    namesByGroup.forEach((group, names) ->
        views.add(new GroupView(group, layout, names.stream().map(this::getObservation).toList())));
    return views;
  }

  private Map<GroupId, Set<MemberName>> listNames(Collection<GroupId> groups) {
    Map<GroupId, Set<MemberName>> namesByGroup = new LinkedHashMap<>();
    for (GroupId group : groups) {
      Set<MemberName> names = new LinkedHashSet<>(layout.getMembers(group));
      names.addAll(layout.getWitnesses(group));
      namesByGroup.put(group, names);
    }
    for (MemberName name : addresses.keySet()) {
      layout.findGroup(name).map(namesByGroup::get).ifPresent(names -> names.add(name));
    }
    return namesByGroup;
  }

  private static List<Target> findSeatTargets(GroupView view) {
    return view.getSeats().stream()
        .filter(
            seat -> seat.address() != null && !seat.isAbsent() && view.findProcess(seat).isEmpty())
        .map(seat -> new Target(seat.name(), seat.address()))
        .toList();
  }

  private GroupView addSeatObservations(GroupView view) {
    GroupView result = view;
    for (Target target : findSeatTargets(view)) {
      result = result.withObservation(requireNonNull(observations.get(target)));
    }
    return result;
  }

  private void observeTargets(Stream<Target> targets) {
    List<Target> newTargets =
        targets.distinct().filter(target -> !observations.containsKey(target)).toList();
    Iterator<Observation> results = Parallel.map(newTargets, this::observe).iterator();
    newTargets.forEach(target -> observations.put(target, results.next()));
  }

  private Observation observe(Target target) {
    return target.address() == null
        ? Observation.ofUnknownAddress(target.name())
        : LayoutCheck.checkObservation(layout, gateway.observe(target.name(), target.address()));
  }

  private Target getTarget(MemberName name) {
    return new Target(name, addresses.get(name));
  }

  private Observation getObservation(MemberName name) {
    return requireNonNull(observations.get(getTarget(name)));
  }
}
