package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.ThreadFaults;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.operation.StateVerifier;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A replica that cannot start a thread exits, so that its scheduler restarts it. */
class ThreadLimitTest {
  private static final int EXIT_INTERNAL_ERROR = 70;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void followerThatCannotStartItsDigestExits() throws Exception {
    ThreadFaults faults = new ThreadFaults(clusters.createDirectory());
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 0), 0, Clusters.STABLE_LEADER, faults.getLauncher()));
    ServerProcess follower = cluster.getProcess(listLeaderFirst(cluster).getLast());
    follower.expectExit();

    // The status requests have left idle pooled threads, so the digest needs the first new one.
    faults.failThreadStarts(follower);
    StateVerifier verifier =
        new StateVerifier(cluster.getAdmin(), () -> new Poller(TIMEOUT, _ -> {}));

    assertThat(verifier.verifyGroup(GROUP).verdict()).isEqualTo(StateVerifier.Verdict.INCOMPLETE);
    assertThat(follower.waitForExit(TIMEOUT)).isEqualTo(EXIT_INTERNAL_ERROR);
    assertThat(follower.readLog()).containsIgnoringCase("unable to create native thread");
  }
}
