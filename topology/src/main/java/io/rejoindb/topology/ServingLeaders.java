package io.rejoindb.topology;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.topology.GossipMessage.ServingLeader;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;

/**
 * The leaders of observed groups that are serving now. A recovery beside one of them runs on copies
 * of its group's volumes. Safety within the fault bound does not depend on this.
 */
final class ServingLeaders {
  /** Covers one missed announcement, and bounds the delay of a recovery after a silent failure. */
  private static final Duration TIMEOUT = Duration.ofMillis(2_500);

  private record Announcement(long sequence, ServingLeader message) {}

  private final GossipHost host;
  private final Map<GossipLink, Announcement> announcements = new LinkedHashMap<>();
  private long sequence;

  ServingLeaders(GossipHost host) {
    this.host = host;
  }

  void recordAnnouncement(GossipLink link, ServingLeader message) {
    Announcement announcement = new Announcement(++sequence, message);
    announcements.put(link, announcement);
    host.schedule(TIMEOUT, () -> announcements.remove(link, announcement));
  }

  void removeLink(GossipLink link) {
    announcements.remove(link);
  }

  Optional<ServingLeader> findLeader(GroupId group) {
    return announcements.values().stream()
        .map(Announcement::message)
        .filter(message -> message.group().equals(group) && message.leader() != null)
        .findFirst();
  }
}
