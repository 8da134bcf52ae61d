package io.rejoindb.simulation.site;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SiteTest {
  /** Without fallback links, the zone failure leaves a replica of this site with no link. */
  private static final int GROUP_COUNT = 50;

  @Test
  void everyReplicaListsEveryLeaderAfterEachPhase() {
    Site site = new Site(GROUP_COUNT);
    Map<Phase, Site.PhaseResult> results = new EnumMap<>(Phase.class);

    for (Phase phase : Phase.values()) {
      results.put(phase, site.runPhase(phase));
      assertThat(site.countWrongOwners()).as("after %s", phase).isZero();
    }

    assertThat(results.values())
        .allSatisfy(result -> assertThat(result.staleReplicaCount()).isZero());
    assertThat(results.get(Phase.COLD_RESTART).spreadTimes())
        .hasSizeGreaterThanOrEqualTo(GROUP_COUNT);
    assertThat(results.get(Phase.ZONE_FAILURE).spreadTimes()).isNotEmpty();
    assertThat(results.get(Phase.MOVES).spreadTimes()).hasSize(288);
    // Three watermarks a second, three requests and answers every 5 s, a heartbeat on each link,
    // and three announcements a second from each leader, but no view.
    assertThat(results.get(Phase.STEADY).messageCount()).isBetween(48.0, 58.0);
  }
}
