package io.rejoindb.server.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.server.gossip.MemberAddress;
import io.rejoindb.server.gossip.Topology;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The replies that describe the slot map, encoded once per change. They cover all slots and list
 * every member, because clients reject gaps and close their connections to unlisted nodes.
 */
final class TopologyReplies {
  private final Topology topology;
  private final CachedReply slots = new CachedReply(this::createSlots);
  private final CachedReply shards = new CachedReply(this::createShards);
  private final CachedReply nodes = new CachedReply(this::createNodes);

  TopologyReplies(Topology topology) {
    this.topology = topology;
  }

  Reply getSlots() {
    return slots.getReply();
  }

  Reply getShards() {
    return shards.getReply();
  }

  Reply getNodes() {
    return nodes.getReply();
  }

  String getOwnNodeId() {
    return computeNodeId(topology.getSelf().name());
  }

  /** Returns 40 hexadecimal digits that stay the same across a member's restarts. */
  private static String computeNodeId(MemberName name) {
    UUID hash = UUID.nameUUIDFromBytes(name.value().getBytes(UTF_8));
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(hash.getMostSignificantBits())
        + hex.toHexDigits(hash.getLeastSignificantBits())
        + hex.toHexDigits(name.value().hashCode());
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

  private Reply createSlots() {
    List<Reply> ranges = new ArrayList<>();
    for (GroupId group : topology.getLayout().getGroups()) {
      List<Reply> fields = new ArrayList<>(getSlotBounds(group));
      for (MemberAddress member : getMembers(group)) {
        fields.add(
            Reply.array(
                Reply.bulk(member.address().host()),
                Reply.integer(member.address().port()),
                Reply.bulk(computeNodeId(member.name()))));
      }
      ranges.add(Reply.array(fields));
    }
    return Reply.array(ranges);
  }

  private Reply createShards() {
    List<Reply> groups = new ArrayList<>();
    for (GroupId group : topology.getLayout().getGroups()) {
      List<Reply> members = new ArrayList<>();
      getMembers(group)
          .forEach(member -> members.add(describeShardNode(member, members.isEmpty())));
      groups.add(
          Reply.map(
              Reply.bulk("slots"), Reply.array(getSlotBounds(group)),
              Reply.bulk("nodes"), Reply.array(members)));
    }
    return Reply.array(groups);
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

  private Reply createNodes() {
    StringBuilder text = new StringBuilder();
    for (GroupId group : topology.getLayout().getGroups()) {
      List<MemberAddress> members = getMembers(group);
      members.forEach(member -> appendNodeLine(text, group, member, members.getFirst()));
    }
    return Reply.verbatim(text.toString());
  }

  private void appendNodeLine(
      StringBuilder text, GroupId group, MemberAddress member, MemberAddress leader) {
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
        .append(topology.getTerm(group))
        .append(" connected")
        .append(isLeader ? " " + topology.getLayout().getSlotRange(group) : "")
        .append('\n');
  }

  private List<Reply> getSlotBounds(GroupId group) {
    SlotRange range = topology.getLayout().getSlotRange(group);
    return List.of(Reply.integer(range.first()), Reply.integer(range.last()));
  }

  private final class CachedReply {
    private final Supplier<Reply> builder;
    private @Nullable Reply reply;
    private long revision;

    CachedReply(Supplier<Reply> builder) {
      this.builder = builder;
    }

    synchronized Reply getReply() {
      long currentRevision = topology.getRevision();
      if (reply == null || revision != currentRevision) {
        revision = currentRevision;
        reply = Reply.preEncode(builder.get());
      }
      return reply;
    }
  }
}
