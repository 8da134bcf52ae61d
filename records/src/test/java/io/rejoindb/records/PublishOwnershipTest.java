package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.execution.session.ServingOptions;
import org.junit.jupiter.api.Test;

/** Subscribers read only the groups that own slots. */
class PublishOwnershipTest {
  private final SteppedCluster cluster =
      new SteppedCluster(2, 1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);

  @Test
  void onlyAGroupWithSlotsAcceptsAMessage() {
    assertThat(cluster.groups.getFirst().call("PUBLISH channel message")).isEqualTo("0");

    assertThat(cluster.addGroup().call("PUBLISH channel message")).contains("owns no slot");
  }
}
