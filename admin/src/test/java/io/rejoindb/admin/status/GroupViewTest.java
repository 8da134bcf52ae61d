package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.Term;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupViewTest {
  private static final GroupId GROUP = new GroupId(0);

  @Test
  void commitIndexNeedsAMajorityInTheTermOfTheLeader(@TempDir Path directory) throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.getProcess("orders-0-1").running = false;
    cluster.getProcess("orders-0-2").term = new Term(2);
    assertThat(cluster.client.observeGroup(GROUP).findConfirmedCommitIndex()).isPresent();

    cluster.getProcess("orders-0-3").term = new Term(2);
    GroupView view = cluster.client.observeGroup(GROUP);
    assertThat(view.findLeader()).isPresent();
    assertThat(view.findConfirmedCommitIndex()).isEmpty();
  }
}
