package io.rejoindb.frontend.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.SlotMap;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The replies that describe the slot map. They cover all slots and list every member, because
 * clients reject gaps and close their connections to unlisted nodes. Each group's part is encoded
 * once per change of that group: a request may run on the core thread.
 */
public final class TopologyReplies {
  private static final int NODE_ID_LENGTH = 20;

  private static final long MAX_REPLY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** All that a group's part of a reply depends on. The leader is the first member. */
  private record GroupState(
      GroupId group,
      Term term,
      List<SlotRange> ranges,
      List<MemberAddress> members,
      List<MemberName> lostLeaderNames) {}

  private record SlotsEntry(int firstSlot, Reply reply) {}

  private final Topology topology;
  private final CachedReply<List<SlotsEntry>> slots =
      new CachedReply<>(TopologyReplies::createSlotsEntries, TopologyReplies::assembleSlots);
  private final CachedReply<List<SlotsEntry>> routerSlots =
      new CachedReply<>(TopologyReplies::createSlotsEntries, TopologyReplies::assembleSlots, false);
  private final CachedReply<List<SlotsEntry>> leaderSlots =
      new CachedReply<>(TopologyReplies::createLeaderSlotsEntries, TopologyReplies::assembleSlots);
  private final CachedReply<List<SlotsEntry>> leaderLastSlots =
      new CachedReply<>(
          state -> createLeaderSlotsEntries(state).reversed(), TopologyReplies::assembleSlots);
  private final CachedReply<Reply> shards = new CachedReply<>(this::createShard, Reply::array);
  private final CachedReply<String> nodes =
      new CachedReply<>(state -> formatNodeLines(state, List.of()), TopologyReplies::assembleNodes);
  private final CachedReply<String> nodesWithoutLostLeaders =
      new CachedReply<>(
          state -> formatNodeLines(state, state.lostLeaderNames()), TopologyReplies::assembleNodes);

  public TopologyReplies(Topology topology) {
    this.topology = topology;
  }

  public Reply getSlots() {
    return slots.getReply();
  }

  /** Like {@link #getSlots}, with the addresses that several groups list. A router checks those. */
  public Reply getRouterSlots() {
    return routerSlots.getReply();
  }

  /**
   * Like {@link #getSlots}, but each range names only its leader. A group's first range is then
   * repeated with all members: redis-py routes by the first entry, and takes its seeds from both.
   */
  public Reply getLeaderSlots() {
    return leaderSlots.getReply();
  }

  /**
   * Like {@link #getLeaderSlots}, for node-redis and ioredis, which route by a range's last entry.
   */
  public Reply getLeaderLastSlots() {
    return leaderLastSlots.getReply();
  }

  public Reply getShards() {
    return shards.getReply();
  }

  public Reply getNodes() {
    return nodes.getReply();
  }

  /**
   * Lettuce keeps the commands for a closed connection until it reopens, or its node is omitted.
   * Only the lost leaders of {@code confirmedGroups} are omitted.
   */
  public Reply getNodesWithoutLostLeaders(Set<GroupId> confirmedGroups) {
    return confirmedGroups.isEmpty()
        ? getNodes()
        : nodesWithoutLostLeaders.getReply(confirmedGroups);
  }

  public String getOwnNodeId() {
    return computeNodeId(topology.getSelf().name());
  }

  /**
   * Returns 40 hexadecimal digits: the end of {@code name}, which has its group and member numbers.
   * A hash function would run uncompiled for the first reply, and double its cost.
   */
  private static String computeNodeId(MemberName name) {
    byte[] bytes = name.value().getBytes(UTF_8);
    int offset = Math.max(0, bytes.length - NODE_ID_LENGTH);
    return HexFormat.of().formatHex(Arrays.copyOfRange(bytes, offset, offset + NODE_ID_LENGTH));
  }

  /**
   * This process stands in for a group without a known address, and redirects when it learns one.
   */
  private List<MemberAddress> getMembers(GroupId group) {
    List<MemberAddress> members = topology.getMembers(group);
    return members.isEmpty()
        ? List.of(
            new MemberAddress(
                topology.getLayout().getMemberName(group, 0), topology.getSelf().address()))
        : members;
  }

  /** Every range lists all members, because ioredis identifies a group by that list. */
  private static List<SlotsEntry> createSlotsEntries(GroupState state) {
    return createSlotsEntries(state.ranges(), state.members());
  }

  private static List<SlotsEntry> createSlotsEntries(
      List<SlotRange> ranges, List<MemberAddress> members) {
    List<Reply> nodes =
        members.stream()
            .map(TopologyReplies::describeSlotsNode)
            .<Reply>map(Reply::preEncode)
            .toList();
    List<SlotsEntry> entries = new ArrayList<>();
    for (SlotRange range : ranges) {
      Reply entry = Reply.array(Stream.concat(getSlotBounds(range), nodes.stream()).toList());
      entries.add(new SlotsEntry(range.first(), Reply.preEncode(entry)));
    }
    return entries;
  }

  private static List<SlotsEntry> createLeaderSlotsEntries(GroupState state) {
    return Stream.concat(
            createSlotsEntries(state.ranges(), state.members().subList(0, 1)).stream(),
            createSlotsEntries(state.ranges().stream().limit(1).toList(), state.members()).stream())
        .toList();
  }

  private static Reply describeSlotsNode(MemberAddress member) {
    return Reply.array(
        Reply.bulk(member.address().host()),
        Reply.integer(member.address().port()),
        Reply.bulk(computeNodeId(member.name())));
  }

  private static Reply assembleSlots(List<List<SlotsEntry>> parts) {
    return Reply.array(
        parts.stream()
            .flatMap(List::stream)
            .sorted(Comparator.comparingInt(SlotsEntry::firstSlot))
            .map(SlotsEntry::reply)
            .toList());
  }

  private Reply createShard(GroupState state) {
    List<Reply> members = new ArrayList<>();
    state.members().forEach(member -> members.add(describeShardNode(member, members.isEmpty())));
    return Reply.preEncode(
        Reply.map(
            Reply.bulk("slots"),
                Reply.array(
                    state.ranges().stream().flatMap(TopologyReplies::getSlotBounds).toList()),
            Reply.bulk("nodes"), Reply.array(members)));
  }

  private static Reply describeShardNode(MemberAddress member, boolean isLeader) {
    Reply host = Reply.bulk(member.address().host());
    return Reply.map(
        Reply.bulk("id"), Reply.bulk(computeNodeId(member.name())),
        Reply.bulk("port"), Reply.integer(member.address().port()),
        Reply.bulk("ip"), host,
        Reply.bulk("endpoint"), host,
        Reply.bulk("role"), Reply.bulk(isLeader ? "master" : "replica"),
        Reply.bulk("replication-offset"), Reply.integer(0),
        Reply.bulk("health"), Reply.bulk("online"));
  }

  private static Reply assembleNodes(List<String> parts) {
    return Reply.preEncode(Reply.verbatim(String.join("", parts)));
  }

  /** Lists the leader and this process in any case. */
  private String formatNodeLines(GroupState state, List<MemberName> omittedNames) {
    StringBuilder text = new StringBuilder();
    state.members().stream()
        .filter(member ->
            !omittedNames.contains(member.name())
                || member.equals(state.members().getFirst())
                || member.name().equals(topology.getSelf().name()))
        .forEach(member -> appendNodeLine(text, state, member));
    return text.toString();
  }

  private void appendNodeLine(StringBuilder text, GroupState state, MemberAddress member) {
    MemberAddress leader = state.members().getFirst();
    boolean isLeader = member.equals(leader);
    int port = member.address().port();
    text.append(computeNodeId(member.name()))
        .append(' ')
        .append(member.address().host())
        .append(':')
        .append(port)
        .append('@')
        .append(port + 1)
        .append(member.name().equals(topology.getSelf().name()) ? " myself," : " ")
        .append(isLeader ? "master -" : "slave " + computeNodeId(leader.name()))
        .append(" 0 0 ")
        .append(state.term())
        .append(" connected");
    if (isLeader) {
      state.ranges().forEach(range -> text.append(' ').append(range));
    }
    text.append('\n');
  }

  private static Stream<Reply> getSlotBounds(SlotRange range) {
    return Stream.of(Reply.integer(range.first()), Reply.integer(range.last()));
  }

  /** A reply that is assembled from one part of type {@code T} per group. */
  private final class CachedReply<T> {
    private record Part<T>(GroupState state, T value) {}

    private final Function<GroupState, T> partBuilder;
    private final Function<List<T>, Reply> assembler;
    private final boolean resolvesConflicts;
    private final Map<GroupId, Part<T>> parts = new HashMap<>();
    private @Nullable Reply reply;
    private Set<GroupId> groupsWithLostLeaders = Set.of();
    private long revision;
    private long assemblyNanos;

    CachedReply(Function<GroupState, T> partBuilder, Function<List<T>, Reply> assembler) {
      this(partBuilder, assembler, true);
    }

    CachedReply(
        Function<GroupState, T> partBuilder,
        Function<List<T>, Reply> assembler,
        boolean resolvesConflicts) {
      this.resolvesConflicts = resolvesConflicts;
      this.partBuilder = partBuilder;
      this.assembler = assembler;
    }

    Reply getReply() {
      return getReply(Set.of());
    }

    /** Only the states of {@code confirmedGroups} have lost leaders. */
    synchronized Reply getReply(Set<GroupId> confirmedGroups) {
      long currentRevision = topology.getRevision();
      if (reply == null
          || revision != currentRevision
          || !confirmedGroups.equals(groupsWithLostLeaders)
          || System.nanoTime() - assemblyNanos > MAX_REPLY_AGE_NANOS) {
        assemblyNanos = System.nanoTime();
        revision = currentRevision;
        groupsWithLostLeaders = confirmedGroups;
        SlotMap slotMap = topology.getSlotMap();
        reply =
            assembler.apply(
                topology.getGroups(slotMap).stream()
                    .map(group -> getPart(group, slotMap))
                    .toList());
      }
      return reply;
    }

    private T getPart(GroupId group, SlotMap slotMap) {
      List<MemberAddress> members =
          resolvesConflicts
              ? topology.getAddressConflicts().filterMembers(getMembers(group))
              : getMembers(group);
      GroupState state =
          new GroupState(
              group,
              topology.getTerm(group),
              slotMap.getRanges(group),
              members,
              groupsWithLostLeaders.contains(group)
                  ? topology.getLostLeaders(group).omittedNames()
                  : List.of());
      Part<T> part = parts.get(group);
      if (part == null || !part.state().equals(state)) {
        part = new Part<>(state, partBuilder.apply(state));
        parts.put(group, part);
      }
      return part.value();
    }
  }
}
