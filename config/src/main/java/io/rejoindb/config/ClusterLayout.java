package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The groups of a cluster, their slot ranges and the names of their processes. Fixed at creation.
 *
 * <p>Data members are named {@code NAME-G-M} and witness processes {@code NAME-witness-I}, all
 * numbered from 0. A member that replaces another has the same form with a higher {@code M}.
 */
public record ClusterLayout(String name, int groupCount, int groupSize, int witnessesPerGroup) {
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
    if (groupCount < 1 || groupCount > SLOT_COUNT) {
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

  public ClusterDimensions getDimensions() {
    return new ClusterDimensions(groupCount, groupSize, witnessesPerGroup);
  }

  public List<GroupId> getGroups() {
    return IntStream.range(0, groupCount).mapToObj(GroupId::new).toList();
  }

  public SlotRange getSlotRange(GroupId group) {
    return new SlotRange(getFirstSlot(group.value()), getFirstSlot(group.value() + 1) - 1);
  }

  public GroupId getGroupOfSlot(int slot) {
    return new GroupId(((slot + 1) * groupCount - 1) / SLOT_COUNT);
  }

  public MemberName getMemberName(GroupId group, int memberIndex) {
    return new MemberName(name + "-" + group.value() + "-" + memberIndex);
  }

  /** Returns the data members with which {@code group} is created. */
  public List<MemberName> getMembers(GroupId group) {
    return IntStream.range(0, groupSize).mapToObj(index -> getMemberName(group, index)).toList();
  }

  /** Returns the group of a data member, or nothing for a witness or a name of another cluster. */
  public Optional<GroupId> findGroup(MemberName member) {
    if (!member.value().startsWith(name)) {
      return Optional.empty();
    }
    var matcher = MEMBER_SUFFIX.matcher(member.value().substring(name.length()));
    return matcher.matches() && Integer.parseInt(matcher.group(1)) < groupCount
        ? Optional.of(new GroupId(Integer.parseInt(matcher.group(1))))
        : Optional.empty();
  }

  /** Returns the witness processes of {@code group}; they are distinct. */
  public List<MemberName> getWitnesses(GroupId group) {
    int shardCount = getWitnessShardCount();
    int shardIndex = group.value() * shardCount / groupCount;
    return IntStream.range(0, witnessesPerGroup)
        .mapToObj(index -> getWitnessName(index * shardCount + shardIndex))
        .toList();
  }

  public List<MemberName> getAllWitnesses() {
    return IntStream.range(0, witnessesPerGroup * getWitnessShardCount())
        .mapToObj(this::getWitnessName)
        .toList();
  }

  public boolean isWitness(MemberName member) {
    return member.value().startsWith(name + "-witness-") && getAllWitnesses().contains(member);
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

  private int getFirstSlot(int groupIndex) {
    return groupIndex * SLOT_COUNT / groupCount;
  }

  private int getWitnessShardCount() {
    return Math.ceilDiv(groupCount, MAX_GROUPS_PER_WITNESS);
  }

  private MemberName getWitnessName(int index) {
    return new MemberName(name + "-witness-" + index);
  }
}
