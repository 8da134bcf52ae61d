package io.rejoindb.simulation.site;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

/** What happens to a site, in this order. */
enum Phase {
  /** All processes are down after a power loss, and start within 10 s. */
  COLD_RESTART(20 * SECOND),
  /** Only the commit positions change. */
  STEADY(10 * SECOND),
  /** Up to 32 groups a second each give a slot to another. */
  MOVES(10 * SECOND),

  /** Each group restarts its members one after the other, within 60 s. */
  ROLLING_RESTART(65 * SECOND),
  /** One zone of three loses power. */
  ZONE_FAILURE(20 * SECOND);

  final long duration;

  Phase(long duration) {
    this.duration = duration;
  }
}
