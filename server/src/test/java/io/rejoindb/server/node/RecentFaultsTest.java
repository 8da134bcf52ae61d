package io.rejoindb.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.protocol.ProcessFault;
import io.rejoindb.consensus.model.MemberName;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentFaultsTest {
  private static final String PREPARE = "RECOVERY_PREPARE_STARTED";

  @Test
  void countsTheRecoveriesSinceTheProcessWasLastProven() {
    assertThat(listFaults(9, PREPARE, "PROVEN", PREPARE, PREPARE, "STEPPED_DOWN", PREPARE))
        .extracting(ProcessFault::detail)
        .containsExactly("3 recoveries in 9 s, none of which has completed");
    assertThat(listFaults(9, PREPARE, "PROVEN", PREPARE, PREPARE)).isEmpty();
    assertThat(listFaults(31, PREPARE, PREPARE, PREPARE)).isEmpty();
  }

  @Test
  void reportsOnlyRecentlyRefusedConnections() {
    assertThat(listFaults(29, "CONNECTION_REFUSED"))
        .extracting(ProcessFault::kind)
        .containsExactly(ProcessFault.Kind.REFUSED_CONNECTIONS);
    assertThat(listFaults(31, "CONNECTION_REFUSED")).isEmpty();
  }

  private static List<ProcessFault> listFaults(int ageSeconds, String... kinds) {
    return RecentFaults.listFaults(
        Stream.of(kinds)
            .map(kind -> new LoggedEvent(Instant.EPOCH, kind, null, new MemberName("a"), ""))
            .toList(),
        Instant.ofEpochSecond(ageSeconds));
  }
}
