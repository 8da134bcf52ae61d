package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * One entry of {@code CLUSTER SLOTS}: an inclusive slot range, its group, and the members, leader
 * first.
 */
record GroupLayout(int firstSlot, int lastSlot, int groupId, List<ServerAddress> members) {
  /** A node id is the end of {@code NAME-GROUP-MEMBER} in hexadecimal, padded with zeros. */
  private static final Pattern MEMBER_NAME = Pattern.compile(".*-([0-9]{1,5})-[0-9]+\\x00*");

  /** Parses {@code CLUSTER SLOTS}. */
  static List<GroupLayout> parseAll(Reply reply) {
    List<GroupLayout> groups = new ArrayList<>();
    Replies.toList(reply).forEach(entry -> groups.add(parse(Replies.toList(entry))));
    groups.sort(Comparator.comparingInt(GroupLayout::firstSlot));
    int nextSlot = 0;
    for (GroupLayout group : groups) {
      if (group.firstSlot != nextSlot || group.lastSlot < nextSlot) {
        break;
      }
      nextSlot = group.lastSlot + 1;
    }
    if (nextSlot != HashSlots.SLOT_COUNT) {
      throw new RespProtocolException("CLUSTER SLOTS has a gap or overlap at slot " + nextSlot);
    }
    return groups;
  }

  private static GroupLayout parse(List<Reply> entry) {
    List<ServerAddress> members = new ArrayList<>();
    for (Reply member : entry.subList(2, entry.size())) {
      List<Reply> fields = Replies.toList(member);
      String host = Replies.toText(fields.get(0));
      int port = (int) Replies.toLong(fields.get(1));
      if (!host.isEmpty() && port > 0) {
        members.add(new ServerAddress(host, port));
      }
    }
    int groupId = parseGroupId(Replies.toText(Replies.toList(entry.get(2)).get(2)));
    return new GroupLayout(
        (int) Replies.toLong(entry.get(0)), (int) Replies.toLong(entry.get(1)), groupId, members);
  }

  private static int parseGroupId(String nodeId) {
    var matcher = MEMBER_NAME.matcher(new String(HexFormat.of().parseHex(nodeId), UTF_8));
    if (!matcher.matches()) {
      throw new RespProtocolException("CLUSTER SLOTS has the invalid node id " + nodeId);
    }
    return Integer.parseInt(matcher.group(1));
  }

  /** Parses {@code OTHERGROUP group first-slot last-slot address...}. */
  static GroupLayout parseRedirect(Reply.SimpleError redirect) {
    List<String> words = List.of(redirect.message().split(" ", -1));
    return new GroupLayout(
        Objects.checkIndex(Integer.parseInt(words.get(2)), HashSlots.SLOT_COUNT),
        Objects.checkIndex(Integer.parseInt(words.get(3)), HashSlots.SLOT_COUNT),
        Integer.parseInt(words.get(1)),
        words.stream().skip(4).map(ServerAddress::parse).toList());
  }
}
