package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.state.GroupState;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Of two groups, group 0 owns the key {@code b} and group 1 the key {@code a}. */
class GroupStateTest {
  private static final String LARGE_VALUE = "x".repeat(2 * ChunkedValue.CHUNK_BYTES);
  private static final long WINDOW_MILLIS = Duration.ofHours(1).toMillis();

  @TempDir Path directory;

  @Test
  void firstLeaderRaisesTheFormatAndRecordsItsSettingsWithoutARequest() throws IOException {
    try (TestReplica leader = openReplica("leader", 1).startServing()) {
      // The settings and the format become visible one after the other.
      GroupState expected = new GroupState(GroupFormat.EARLIEST_WRITTEN, createSettings(1));
      TestReplica.waitUntil(() -> expected.equals(leader.service.findGroupState()));

      leader.connect().call("SET a " + LARGE_VALUE);
      assertThat(leader.countRows(RowFamily.CHUNK)).isEqualTo(2);
      assertThat(listFormats(leader)).containsOnly(GroupFormat.EARLIEST_WRITTEN.number());
    }
  }

  @Test
  void formatFollowsLogOrderAndIsLostWithAnUncommittedActivation() throws IOException {
    try (TestReplica leader = openReplica("leader", 1).startServing()) {
      leader.connect().call("SET a 0");
      leader.setCommitHeld(true);
      leader.service.requestGroupUpdate(GroupFormat.LATEST, WINDOW_MILLIS);
      TestReplica.waitUntil(() -> leader.getUncommittedCount() > 0);
      leader.stopServing(ProposalCallback::onOutcomeUnknown);
      leader.setCommitHeld(false);
      TestConnection client = leader.startServing().connect();
      client.call("SET a 1");
      assertThat(listFormats(leader)).containsOnly(GroupFormat.EARLIEST_WRITTEN.number());

      leader.setApplyHeld(true);
      leader.service.requestGroupUpdate(GroupFormat.LATEST, WINDOW_MILLIS);
      client.call("SET a 2");
      client.call("SET a 3");
      assertThat(listFormats(leader)).endsWith(GroupFormat.LATEST.number());
      assertThat(leader.service.findGroupState().format()).isEqualTo(GroupFormat.EARLIEST_WRITTEN);
    }
  }

  @Test
  void successorIgnoresItsOwnShorterTokenWindow() throws Exception {
    TokenPolicy shortPolicy = new TokenPolicy(Duration.ofMillis(1), 1 << 20);
    try (TestReplica leader = openReplica("leader", 1).startServing();
        TestReplica successor =
            new TestReplica(directory.resolve("successor"), shortPolicy, createSettings(1))) {
      activateFormat(leader);
      leader.connect().call("RJ.ONCE a token INCR a");
      TestConnection client = successor.takeOverFrom(leader).connect();
      for (int attempt = 0; attempt < 5; attempt++) {
        Thread.sleep(3);
        successor.timeMillis.addAndGet(3);
        assertThat(client.call("RJ.ONCE a token INCR a")).isEqualTo("1");
      }
    }
  }

  @Test
  void anotherLayoutNeitherAppliesNorOpensReplicatedSettings() throws IOException {
    try (TestReplica leader = openReplica("leader", 2).startServing()) {
      activateFormat(leader);
      assertCatchUpFails(leader, 1, "the group has groups = 2");
    }
    assertThatThrownBy(() -> openReplica("leader", 3)).hasMessageContaining("owns slots [0-8191]");
  }

  @Test
  void storedKeysContradictAnotherLayoutBeforeTheActivation() throws IOException {
    MemoryGroup legacy = new MemoryGroup(GroupFormat.LATEST);
    legacy.call("SET a 1");
    legacy.restartOnLegacyRows();
    try (TestReplica leader = openReplica("leader", 1)) {
      leader.appendEntries(legacy.log);
      assertCatchUpFails(leader, 2, "a key in slot 15495");
    }
    openReplica("leader", 1).close();
    assertThatThrownBy(() -> openReplica("leader", 2)).hasMessageContaining("a key in slot 15495");
  }

  /** A recovery takes its observers from the store, before it applies the log. */
  @Test
  void removalOfAGroupFlushesTheStore() throws IOException {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    try (TestReplica follower = openReplica("follower", 1)) {
      // The second list is in no entry that changes the format, which flushes too.
      for (GroupList groups :
          List.of(
              new GroupList(3, List.of(new GroupId(1))),
              new GroupList(3, List.of(new GroupId(1), new GroupId(2))))) {
        group.keyspace.setOwnership(
            group.keyspace.getOwnership().withBallotState(BallotState.NONE.withAssignment(groups)),
            SlotSet.EMPTY);
        group.commitEntry();

        follower.appendEntries(group.log.subList(follower.getLog().size(), group.log.size()));

        TestReplica.waitUntil(() -> follower.getFlushedIndex().value() == group.log.size());
      }
    }
  }

  private void assertCatchUpFails(TestReplica leader, int groupCount, String expectedMessage)
      throws IOException {
    try (TestReplica follower = openReplica("follower", groupCount)) {
      assertThatThrownBy(() -> follower.catchUpWith(leader))
          .isInstanceOf(ConfigException.class)
          .hasMessageContaining(expectedMessage);
      assertThat(follower.store.getAppliedState()).isEqualTo(AppliedState.EMPTY);
    }
  }

  private TestReplica openReplica(String name, int groupCount) throws IOException {
    return new TestReplica(
        directory.resolve(name), TokenPolicy.DEFAULT, createSettings(groupCount));
  }

  private static GroupSettings createSettings(int groupCount) {
    ClusterLayout layout = new ClusterLayout("orders", groupCount, 3, 0);
    return new GroupSettings(
        layout.getDimensions(), layout.getInitialSlots(new GroupId(0)), WINDOW_MILLIS);
  }

  private static void activateFormat(TestReplica leader) {
    leader.service.requestGroupUpdate(GroupFormat.LATEST, WINDOW_MILLIS);
    TestReplica.waitUntil(
        () -> leader.service.findGroupState().format().equals(GroupFormat.LATEST));
  }

  private static List<Integer> listFormats(TestReplica replica) {
    return replica.getLog().stream().map(entry -> (int) entry.payload()[0]).toList();
  }
}
