package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Group 0 has claimed slots of the lost group 1, and every process has restarted since. */
class StoredClaimsTest {
  private static final SlotClaim CLAIM =
      new SlotClaim(
          new SlotRange(6000, 6009),
          new GroupId(0),
          SlotAssignment.startGeneration(SlotAssignment.computeAdoptionEpoch(0), 0));
  private static final SlotOwnership OWNERSHIP =
      SlotOwnership.createInitial(List.of())
          .assignSlots(new SlotSet(List.of(CLAIM.slots())), CLAIM.epoch(), null);
  private static final String CLAIMANT = "orders-0-0";
  private static final String RETURNED_MEMBER = "orders-1-0";
  private static final String VOLUME_OWNER = "orders-2-0";

  @TempDir Path directory;
  private LocalDisk disk;
  private GossipCluster cluster;

  @BeforeEach
  void claimSlotsAndRestart() throws IOException {
    disk = LocalDisk.lock(directory);
    cluster = new GossipCluster(3);
    cluster.startAll();
    cluster.getMember(VOLUME_OWNER).gossip.attachVolume(disk, Runnable::run);
    cluster.getMember(CLAIMANT).startLeading(2, 1);
    cluster.getMember(CLAIMANT).gossip.onOwnershipChanged(OWNERSHIP);
    waitForHints(List.of(CLAIM));
    cluster.close();
    cluster = new GossipCluster(3);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
    disk.close();
  }

  @Test
  void spreadsTheClaimWhileTheClaimantHasNoLeader() {
    startMembers();

    waitForHints(List.of(CLAIM));
  }

  @Test
  void viewReplacesTheStoredClaimEvenWithALowerVersion() {
    startMembers();
    waitForHints(List.of(CLAIM));

    cluster.getMember(CLAIMANT).startLeading(1, 1);

    waitForHints(List.of());
    await().until(() -> StoredClaimsFile.readEntries(disk).getFirst().claims().isEmpty());
  }

  @Test
  void viewFromBeforeTheClaimNeitherReplacesNorHidesIt() {
    cluster.startAll();
    GroupView oldView = createView(1, List.of());
    cluster.getMembers().forEach(member -> member.topology.mergeView(oldView));

    cluster.getMember(VOLUME_OWNER).gossip.readVolume(disk);
    waitForHints(List.of(CLAIM));
    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;
    topology.mergeView(createView(2, List.of()));

    assertThat(topology.listStoredClaims()).isEqualTo(StoredClaimsFile.readEntries(disk));
    assertThat(topology.listOwnerHints()).containsExactly(CLAIM);
  }

  @Test
  void storesTheVersionOfTheLatestViewWithTheSameClaims() {
    cluster.startAll();
    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;

    topology.mergeView(createView(1, List.of(CLAIM)));
    topology.mergeView(createView(3, List.of(CLAIM)));

    assertThat(topology.listStoredClaims())
        .containsExactly(new StoredClaims(CLAIM.owner(), 3, List.of(CLAIM)));
  }

  @Test
  void storesAndSpreadsAReleasedClaim() {
    cluster.startAll();
    cluster.getMember(VOLUME_OWNER).gossip.attachVolume(disk, Runnable::run);
    SlotClaim released = new SlotClaim(CLAIM.slots(), new GroupId(2), CLAIM.epoch() + 1);
    cluster.getMember(VOLUME_OWNER).topology.mergeView(createView(1, List.of(released)));
    await()
        .until(() ->
            StoredClaimsFile.readEntries(disk).stream()
                .anyMatch(entry -> entry.claims().contains(released)));
    cluster.close();
    cluster = new GossipCluster(3);

    startMembers();

    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;
    SlotClaim expectedHint = new SlotClaim(CLAIM.slots(), CLAIM.owner(), released.epoch());
    await().until(() -> topology.listReleaseHints().equals(List.of(expectedHint)));
    assertThat(topology.listOwnerHints()).isEmpty();
  }

  @Test
  void laterEntryWithoutClaimsReplacesAnOutdatedOne() {
    StoredClaims outdated = StoredClaimsFile.readEntries(disk).getFirst();
    cluster.startAll();
    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;

    topology.mergeStoredClaims(outdated);
    topology.mergeStoredClaims(new StoredClaims(CLAIM.owner(), outdated.version() + 1, List.of()));
    topology.mergeStoredClaims(outdated);

    assertThat(topology.listOwnerHints()).isEmpty();
  }

  @Test
  void leaderKeepsTheClaimWhileItReplaysItsLog() {
    startMembers();

    cluster.getMember(CLAIMANT).gossip.onOwnershipChanged(SlotOwnership.createInitial(List.of()));
    cluster.getMember(CLAIMANT).topology.setCurrentOwnershipCheck(() -> false);

    assertFirstViewKeepsClaim();
    cluster.getMember(CLAIMANT).topology.setCurrentOwnershipCheck(() -> true);
    waitForHints(List.of());
  }

  @Test
  void leaderKeepsTheClaimWhileItNeedsConfirmation() {
    startMembers();

    cluster.getMember(CLAIMANT).gossip.onOwnershipChanged(OWNERSHIP.withNeedsConfirmation(true));

    assertFirstViewKeepsClaim();
    cluster.getMember(CLAIMANT).gossip.onOwnershipChanged(SlotOwnership.createInitial(List.of()));
    waitForHints(List.of());
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/restarted-claimant-withdraws-claims.md",
      withExceptions = AssertionError.class)
  void replayingLeaderKeepsAClaimThatItHasNotReceived() {
    cluster.startAll();
    cluster.getMember(CLAIMANT).topology.setCurrentOwnershipCheck(() -> false);
    cluster.getMember(CLAIMANT).startLeading(3, 1);
    Topology topology = cluster.getMember(VOLUME_OWNER).topology;
    await().until(() -> topology.findView(CLAIM.owner()) != null);

    topology.mergeStoredClaims(StoredClaimsFile.readEntries(disk).getFirst());

    assertThat(topology.listOwnerHints()).containsExactly(CLAIM);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-view-erases-stored-claims.md",
      withExceptions = AssertionError.class)
  void viewFromBeforeARollbackDoesNotReplaceALaterClaim() {
    cluster.startAll();
    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;
    GroupView viewBeforeRollback = createView(9, List.of());

    topology.mergeView(createView(2, List.of(CLAIM)));
    topology.mergeView(viewBeforeRollback);

    assertThat(topology.listOwnerHints()).containsExactly(CLAIM);
  }

  @Test
  void savesAClaimWithoutWaitingForATick() {
    ManualNetwork network = new ManualNetwork(cluster.layout);
    List<ManualNetwork.Replica> replicas = network.startAllReplicas();
    network.advanceTime(Duration.ofSeconds(10));
    replicas.getLast().agent.attachClaimsFile(new StoredClaimsFile(disk, Runnable::run));
    List<StoredClaims> entries = List.of(new StoredClaims(CLAIM.owner(), 7, List.of(CLAIM)));

    replicas.getFirst().agent.mergeStoredClaims(entries);
    network.advanceTime(Duration.ofMillis(100));

    assertThat(StoredClaimsFile.readEntries(disk)).isEqualTo(entries);
  }

  private void assertFirstViewKeepsClaim() {
    waitForHints(List.of(CLAIM));
    cluster.getMember(CLAIMANT).startLeading(3, 1);
    Topology topology = cluster.getMember(RETURNED_MEMBER).topology;
    await().until(() -> topology.findView(CLAIM.owner()) != null);
    assertThat(topology.listOwnerHints()).containsExactly(CLAIM);
  }

  private GroupView createView(long version, List<SlotClaim> claims) {
    MemberAddress leader = cluster.getMember(CLAIMANT).topology.getSelf();
    return new GroupView(CLAIM.owner(), version, 1, Term.ZERO, leader, List.of(leader), claims);
  }

  private void startMembers() {
    cluster.startAll();
    Gossip gossip = cluster.getMember(VOLUME_OWNER).gossip;
    gossip.readVolume(disk);
    gossip.attachVolume(disk, Runnable::run);
  }

  private void waitForHints(List<SlotClaim> expectedHints) {
    await()
        .until(() ->
            cluster.getMembers().stream()
                .allMatch(member -> member.topology.listOwnerHints().equals(expectedHints)));
  }
}
