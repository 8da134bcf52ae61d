package io.rejoindb.simulation.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The states of one key, which has one write in flight at a time. An empty map is no hash. */
final class HashHistory {
  private final String key;
  private final List<Map<String, String>> states = new ArrayList<>(List.of(Map.of()));

  /** When the write that replaces each state but the last was acknowledged. */
  private final List<Long> endTimes = new ArrayList<>();

  HashHistory(String key) {
    this.key = key;
  }

  String getKey() {
    return key;
  }

  Map<String, String> getLatestFields() {
    return states.getLast();
  }

  boolean isWriting() {
    return endTimes.size() < states.size() - 1;
  }

  void startWrite(Map<String, String> fields) {
    states.add(Map.copyOf(fields));
  }

  void finishWrite(long time) {
    endTimes.add(time);
  }

  /** Returns the states that the key may have had between {@code startTime} and now. */
  List<Map<String, String>> listStatesSince(long startTime) {
    int first = endTimes.size();
    while (first > 0 && endTimes.get(first - 1) >= startTime) {
      first--;
    }
    return List.copyOf(states.subList(first, states.size()));
  }
}
