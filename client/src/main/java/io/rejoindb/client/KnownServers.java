package io.rejoindb.client;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The servers from which any I/O thread of a client can load the slot map. Thread-safe. */
final class KnownServers {
  private static final int MAX_LEADER_COUNT = 4;

  private final Map<Integer, ServerAddress> leadersByGroup = new LinkedHashMap<>();
  private volatile List<ServerAddress> members = List.of();

  /** Returns those of the latest slot map. */
  List<ServerAddress> getMembers() {
    return members;
  }

  void setMembers(List<ServerAddress> addresses) {
    members = addresses;
  }

  /** Returns the leaders that were confirmed last, whose addresses are the least likely stale. */
  synchronized List<ServerAddress> listRecentLeaders() {
    return List.copyOf(leadersByGroup.values());
  }

  synchronized void recordLeader(int groupId, ServerAddress leader) {
    leadersByGroup.remove(groupId);
    leadersByGroup.put(groupId, leader);
    if (leadersByGroup.size() > MAX_LEADER_COUNT) {
      leadersByGroup.remove(leadersByGroup.keySet().iterator().next());
    }
  }
}
