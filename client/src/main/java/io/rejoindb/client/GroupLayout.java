package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespProtocolException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One entry of {@code CLUSTER SLOTS}: an inclusive slot range, and its members, leader first. */
record GroupLayout(int firstSlot, int lastSlot, List<ServerAddress> members) {

  /** Parses {@code CLUSTER SLOTS}. The index in the result is the group id. */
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
    return new GroupLayout(
        (int) Replies.toLong(entry.get(0)), (int) Replies.toLong(entry.get(1)), members);
  }

  /** Returns a key in this slot range. */
  byte[] findKeyInRange() {
    for (int suffix = 0; ; suffix++) {
      byte[] key = Arguments.encode("rejoindb-probe-" + suffix);
      int slot = HashSlots.computeSlot(key);
      if (slot >= firstSlot && slot <= lastSlot) {
        return key;
      }
    }
  }
}
