package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The groups of a cluster, their initial slot ranges and the names of their processes.
 *
 * <p>Data members are named {@code NAME-G-M} and witness processes {@code NAME-witness-I}, all
 * numbered from 0. A member that replaces another has the same form with a higher {@code M}.
 */
public record ClusterLayout(
    String name,
    int initialGroupCount,
    int groupSize,
    int witnessesPerGroup,
    GroupChanges changes) {
  public static final int SLOT_COUNT = 16_384;
  public static final int DEFAULT_GROUP_SIZE = 5;
  public static final int DEFAULT_WITNESSES_PER_GROUP = 1;
  public static final int MAX_GROUPS_PER_WITNESS = 50;

  private static final Pattern NAME = Pattern.compile("[a-z]([a-z0-9-]{0,38}[a-z0-9])?");
  private static final Pattern MEMBER_SUFFIX =
      Pattern.compile("-(0|[1-9][0-9]{0,4})-(0|[1-9][0-9]{0,4})");

  public ClusterLayout {
    checkName(name);
    checkGroupSize(groupSize);
    long groupCount =
        initialGroupCount + changes.additionSizes().stream().mapToLong(size -> size).sum();
    if (initialGroupCount < 1 || groupCount > SLOT_COUNT) {
      throw new IllegalArgumentException(
          "groups must be from 1 to " + SLOT_COUNT + ", but is " + groupCount);
    }
    if (witnessesPerGroup < 0 || witnessesPerGroup > 2) {
      throw new IllegalArgumentException(
          "witnesses must be 0, 1 or 2, but is " + witnessesPerGroup);
    }
    if (witnessesPerGroup > groupSize / 2) {
      throw new IllegalArgumentException(
          "witnesses must be at most " + groupSize / 2 + " with a group size of " + groupSize);
    }
  }

  /** Creates the layout of a new cluster. */
  public ClusterLayout(String name, int groupCount, int groupSize, int witnessesPerGroup) {
    this(name, groupCount, groupSize, witnessesPerGroup, GroupChanges.NONE);
  }

  static String checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "the cluster name must be 1 to 40 lower-case letters, digits and inner hyphens, starting"
              + " with a letter, but is \""
              + name
              + "\"");
    }
    return name;
  }

  static int checkGroupSize(int groupSize) {
    if (groupSize != 3 && groupSize != 5 && groupSize != 7) {
      throw new IllegalArgumentException("the group size must be 3, 5 or 7, but is " + groupSize);
    }
    return groupSize;
  }

  /** Returns the dimensions with which the cluster was created. */
  public ClusterDimensions getDimensions() {
    return new ClusterDimensions(initialGroupCount, groupSize, witnessesPerGroup);
  }

  public ClusterLayout withAddedGroups(int addedCount) {
    List<Integer> additionSizes = new ArrayList<>(changes.additionSizes());
    additionSizes.add(addedCount);
    return withChanges(new GroupChanges(additionSizes, changes.removedGroups()));
  }

  public ClusterLayout withoutGroup(GroupId group) {
    if (!hasGroup(group) || groupCount() == 1) {
      throw new IllegalArgumentException("group " + group + " does not exist, or is the only one");
    }
    Set<GroupId> removedGroups = new HashSet<>(changes.removedGroups());
    removedGroups.add(group);
    return withChanges(new GroupChanges(changes.additionSizes(), removedGroups));
  }

  public ClusterLayout withChanges(GroupChanges newChanges) {
    return new ClusterLayout(name, initialGroupCount, groupSize, witnessesPerGroup, newChanges);
  }

  /** Returns the size of {@link #getGroups}. */
  public int groupCount() {
    return getGroupIdLimit() - changes.removedGroups().size();
  }

  /** Returns the id that the next added group gets. */
  public int getGroupIdLimit() {
    int idLimit = initialGroupCount;
    for (int additionSize : changes.additionSizes()) {
      idLimit += additionSize;
    }
    return idLimit;
  }

  public boolean hasGroup(GroupId group) {
    return group.value() < getGroupIdLimit() && !isRemoved(group);
  }

  public boolean isRemoved(GroupId group) {
    return changes.removedGroups().contains(group);
  }

  /** Returns the groups in order. The ids of removed groups are missing. */
  public List<GroupId> getGroups() {
    return IntStream.range(0, getGroupIdLimit())
        .mapToObj(GroupId::new)
        .filter(group -> !isRemoved(group))
        .toList();
  }

  /** Returns the initial groups, and then those of each addition. */
  public List<GroupBatch> getBatches() {
    List<GroupBatch> batches = new ArrayList<>(List.of(new GroupBatch(0, initialGroupCount, 0)));
    for (int additionSize : changes.additionSizes()) {
      batches.add(batches.getLast().createNext(additionSize, witnessesPerGroup));
    }
    return batches;
  }

  /** Returns the slots that {@code group} owns when it is created. An added group has none. */
  public List<SlotRange> getInitialSlots(GroupId group) {
    return group.value() < initialGroupCount
        ? List.of(new SlotRange(getFirstSlot(group.value()), getFirstSlot(group.value() + 1) - 1))
        : List.of();
  }

  /** Returns the group that owns {@code slot} until it is moved. */
  public GroupId getInitialOwner(int slot) {
    return new GroupId(((slot + 1) * initialGroupCount - 1) / SLOT_COUNT);
  }

  public MemberName getMemberName(GroupId group, int memberIndex) {
    return new MemberName(name + "-" + group.value() + "-" + memberIndex);
  }

  /** Returns the {@code M} of a data member's name, or the {@code I} of a witness's. */
  public static int getMemberIndex(MemberName member) {
    return Integer.parseInt(member.value().substring(member.value().lastIndexOf('-') + 1));
  }

  /** Returns the data members with which {@code group} is created. */
  public List<MemberName> getMembers(GroupId group) {
    return IntStream.range(0, groupSize).mapToObj(index -> getMemberName(group, index)).toList();
  }

  /** Returns the group of a data member, or nothing for a witness or a name of another cluster. */
  public Optional<GroupId> findGroup(MemberName member) {
    return parseGroup(member).filter(this::hasGroup);
  }

  /** Like {@link #findGroup}, but also for a group that this layout lacks. */
  public Optional<GroupId> parseGroup(MemberName member) {
    if (!member.value().startsWith(name)) {
      return Optional.empty();
    }
    var matcher = MEMBER_SUFFIX.matcher(member.value().substring(name.length()));
    return matcher.matches()
        ? Optional.of(new GroupId(Integer.parseInt(matcher.group(1))))
        : Optional.empty();
  }

  /** Returns the witness processes of {@code group}; they are distinct. */
  public List<MemberName> getWitnesses(GroupId group) {
    GroupBatch batch =
        getBatches().stream()
            .filter(candidate -> candidate.contains(group))
            .findFirst()
            .orElseThrow();
    return IntStream.range(0, witnessesPerGroup)
        .mapToObj(seatIndex -> getWitnessName(batch.getWitnessIndex(group, seatIndex)))
        .toList();
  }

  /** Returns the witness processes that have a group. */
  public List<MemberName> getAllWitnesses() {
    BitSet indexes = new BitSet();
    for (GroupBatch batch : getBatches()) {
      for (GroupId group : batch.getGroups()) {
        for (int seatIndex = 0; seatIndex < witnessesPerGroup && !isRemoved(group); seatIndex++) {
          indexes.set(batch.getWitnessIndex(group, seatIndex));
        }
      }
    }
    return indexes.stream().mapToObj(this::getWitnessName).toList();
  }

  public boolean isWitness(MemberName member) {
    return member.value().startsWith(name + "-witness-") && getAllWitnesses().contains(member);
  }

  /** Returns whether {@code member} is a witness whose groups have all been removed. */
  public boolean isIdleWitness(MemberName member) {
    return !isWitness(member)
        && changes.removedGroups().stream().anyMatch(group -> getWitnesses(group).contains(member));
  }

  /** Returns the one group of a data member, all groups of a witness, or an empty list. */
  public List<GroupId> getGroupsOf(MemberName member) {
    return isWitness(member)
        ? getGroups().stream().filter(group -> getWitnesses(group).contains(member)).toList()
        : findGroup(member).stream().toList();
  }

  /** Returns the data members of every group in order, followed by the witness processes. */
  public List<MemberName> getAllProcesses() {
    List<MemberName> names = new ArrayList<>();
    getGroups().forEach(group -> names.addAll(getMembers(group)));
    names.addAll(getAllWitnesses());
    return names;
  }

  /** Returns the data members and witness processes of {@code groups}. */
  public List<MemberName> getProcesses(List<GroupId> groups) {
    return Stream.concat(
            groups.stream().map(this::getMembers), groups.stream().map(this::getWitnesses))
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  private int getFirstSlot(int groupIndex) {
    return groupIndex * SLOT_COUNT / initialGroupCount;
  }

  private MemberName getWitnessName(int index) {
    return new MemberName(name + "-witness-" + index);
  }
}
