package io.rejoindb.server.gossip;

import io.rejoindb.consensus.model.GroupId;
import java.util.List;

/** One frame of a gossip connection. */
public sealed interface GossipMessage {
  /** Keeps an idle link open. */
  GossipMessage HEARTBEAT = new Views(List.of());

  /** Views to merge. The first one on a connection makes it a link and lists all known views. */
  record Views(List<GroupView> views) implements GossipMessage {}

  /** Watermarks to keep, or the answer to a {@link WatermarkRequest}. */
  record Watermarks(List<GroupWatermark> watermarks) implements GossipMessage {}

  /** Asks for the watermarks of {@code group}. */
  record WatermarkRequest(GroupId group) implements GossipMessage {}
}
