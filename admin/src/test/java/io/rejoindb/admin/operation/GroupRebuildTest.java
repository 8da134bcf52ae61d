package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code force-recover --empty} of a group whose members all run on empty volumes. */
class GroupRebuildTest {
  private static final GroupId GROUP = new GroupId(0);

  private FakeCluster cluster;
  private FakeProcess first;

  @BeforeEach
  void startEmptyMembers(@TempDir Path directory) throws IOException {
    cluster = new FakeCluster(directory, new ClusterLayout("orders", 1, 5, 0));
    first = cluster.getProcess("orders-0-0");
  }

  @Test
  void asksTheFirstMemberForTheBaseLog() {
    assertThat(listRecipients(Set.of())).containsExactly(first.name);
  }

  @Test
  void doesNotWaitForANameThatTheAddressFileHasRetired() {
    FakeProcess successor = cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    cluster.readAddresses().put(successor.name, successor.address);
    cluster.readAddresses().remove(first.name);
    first.running = false;

    assertThat(listRecipients(Set.of())).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "A template also resolves a retired name, which then counts as a stopped member",
      withExceptions = AssertionError.class)
  void doesNotWaitForARetiredNameThatTheAddressTemplateResolves() {
    cluster.hasAddressFile = false;
    cluster.startUnlistedProcess(new MemberName("orders-0-5"));
    first.running = false;

    assertThat(listRecipients(Set.of())).hasSize(1);
  }

  @Test
  void doesNotAskALostMemberForTheBaseLog() {
    first.history = History.createRebuildBase(1, new Random(1));
    first.snapshotCopy = new ProcessStatus.SnapshotCopy(new MemberName("backup"), 1, 2);

    assertThat(listRecipients(Set.of(first.name))).hasSize(1).doesNotContain(first.name);
  }

  /** Runs one round, which ends in an exception because no fake process creates a log. */
  private List<MemberName> listRecipients(Set<MemberName> lostMembers) {
    try {
      new ForcedRecovery(cluster.client, lostMembers)
          .rebuildGroup(GROUP, RebuildSource.EMPTY, FakeCluster.createPoller(Duration.ZERO));
    } catch (AdminException _) {
      // The sent actions show how far the round got.
    }
    return cluster.sentActions.stream()
        .filter(sent -> sent.action() instanceof AdminAction.CreateBaseLog)
        .map(FakeCluster.SentAction::target)
        .toList();
  }
}
