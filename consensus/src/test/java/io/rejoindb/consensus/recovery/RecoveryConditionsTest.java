package io.rejoindb.consensus.recovery;

import static io.rejoindb.consensus.Fixtures.HISTORY;
import static io.rejoindb.consensus.Fixtures.createEmptyReport;
import static io.rejoindb.consensus.Fixtures.createGenerationId;
import static io.rejoindb.consensus.Fixtures.createIntactReport;
import static io.rejoindb.consensus.Fixtures.createMembership;
import static io.rejoindb.consensus.Fixtures.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryConditionsTest {
  private static final LogPosition LAST_POSITION = createPosition(3, 50);

  @ParameterizedTest
  @CsvSource({
    // voters, learners, absent, intact volumes, empty volumes, obstacle
    "ABCDE,'','',ABDE,'',WAITING_FOR_MEMBERS",
    "ABC,DE,'',ABC,'',WAITING_FOR_MEMBERS",
    "ABCDE,'','',AB,CDE,TOO_FEW_MATCHING_VOLUMES",
    "ABCDEW,'','',ABCW,'',WAITING_FOR_MEMBERS",
    "ABCDEW,'','',ABDE,W,WAITING_FOR_MEMBERS",
    "ABCDE,W,'',ABDEW,'',WAITING_FOR_MEMBERS",
    "ABCW,'',DE,ABDEW,'',WAITING_FOR_MEMBERS",
    "ABCW,'',DE,ABCDE,'',TOO_FEW_USABLE_MEMBERS",
    "ABCW,'',DE,ABC,'',TOO_FEW_USABLE_MEMBERS"
  })
  void refusesWithoutEnoughEvidence(
      String voters,
      String learners,
      String absent,
      String intact,
      String empty,
      RecoveryObstacle.Kind expected) {
    Evidence evidence =
        createEvidence(createMembership(voters, learners, absent), intact, empty, List.of());
    assertThat(RecoveryConditions.findObstacle(evidence, true).kind()).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    // voters, learners, absent, intact volumes, empty volumes, the seats of M: Voter, Learner,
    // Absent, Placeholder, or Unheard and unchanged
    "ABCDE,'','',ABCDE,'',VVVVV",
    "ABCDE,'','',ABC,DE,VVVLL",
    "ABC,'',DE,ABC,'',VVVAA",
    "ABC,D,E,ADE,BC,VPPLL",
    "ABCDEW,'','',ABDEW,'',VVUVVV",
    "ABCDEW,'','',ABCDE,'',VVVVVU",
    "ABCDEW,'','',ABC,DE,VVVPLU"
  })
  void buildsMWithoutPromotingAnybody(
      String voters,
      String learners,
      String absent,
      String intact,
      String empty,
      String expectedSeats) {
    Evidence evidence =
        createEvidence(createMembership(voters, learners, absent), intact, empty, List.of());
    assertThat(RecoveryConditions.findObstacle(evidence, true)).isNull();
    Membership next =
        new RecoveryMembership(evidence).create(peer -> createGenerationId(peer.name().value(), 3));
    assertThat(
            next.seats().stream()
                .map(RecoveryConditionsTest::abbreviateSeat)
                .collect(Collectors.joining()))
        .isEqualTo(expectedSeats);
  }

  @Test
  void witnessStandsInOnlyAfterTheDelay() {
    Evidence evidence = createEvidence(createMembership("ABCDEW", "", ""), "ABDEW", "", List.of());
    assertThat(RecoveryConditions.findObstacle(evidence, false).members())
        .containsExactly(new MemberName("C"));
  }

  @ParameterizedTest
  @CsvSource({"E, ABDW", "W, ABDE"})
  void witnessDoesNotStandInIfOneReporterDoesNotTrustIt(String distrusting, String trusting) {
    PeerTable.PeerReport report =
        copyReport(
            distrusting,
            createIntactReport(distrusting, LAST_POSITION),
            VolumeUse.OWN,
            null,
            false);
    Evidence evidence =
        createEvidence(createMembership("ABCDEW", "", ""), trusting, "", List.of(report));

    assertThat(RecoveryConditions.findObstacle(evidence, true).members())
        .containsExactly(new MemberName("C"));
  }

  @Test
  void witnessWithALaterPositionMakesTheGroupWait() {
    Evidence evidence =
        createEvidence(
            createMembership("ABCDEW", "", ""),
            "ABDE",
            "",
            List.of(attachPeer("W", createIntactReport("W", createPosition(3, 51)))));
    assertThat(RecoveryConditions.findObstacle(evidence, true).members())
        .containsExactly(new MemberName("C"));
  }

  @Test
  void watermarkRefusesOnlyWhenItIsAhead() {
    Evidence evidence = createEvidence(createMembership("ABCDE", "", ""), "ABCDE", "", List.of());
    assertThat(
            RecoveryConditions.findWatermarkObstacle(
                evidence, new Watermark(HISTORY.id(), 0, LAST_POSITION)))
        .isNull();
    assertThat(
            RecoveryConditions.findWatermarkObstacle(
                evidence, new Watermark(HISTORY.id(), 0, createPosition(3, 51))))
        .isNotNull();
    assertThat(
            RecoveryConditions.findWatermarkObstacle(
                evidence, new Watermark(new HistoryId(new UUID(8, 8)), 1, createPosition(1, 1))))
        .isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    // whether the donor has verified the volume, missing members, participants
    "false,1,4",
    "true,0,6"
  })
  void refusedProcessCountsOnlyWithAVerifiedDonor(
      boolean verified, int missingCount, int participantCount) {
    VolumeOffer offer = new VolumeOffer(new MemberName("E"), verified);

    Evidence evidence =
        createEvidence(
            createMembership("ABCDE", "", ""),
            "ABCD",
            "",
            List.of(
                createForeignReport("E", VolumeUse.REFUSED, null),
                createForeignReport("E", VolumeUse.DONOR, offer)));

    assertThat(evidence.listMissingMembers()).hasSize(missingCount);
    assertThat(evidence.listParticipants()).hasSize(participantCount);
  }

  @Test
  void waitsForADonorThatOnlyARefusedProcessHasNamed() {
    MemberName owner = new MemberName("D");

    Evidence evidence =
        createEvidence(
            createMembership("ABCDE", "", ""),
            "ABC",
            "D",
            List.of(createForeignReport("E", VolumeUse.REFUSED, new VolumeOffer(owner, true))));

    assertThat(RecoveryConditions.findVerificationObstacle(evidence).members())
        .containsExactly(owner);
  }

  private static PeerTable.PeerReport createForeignReport(
      String name, VolumeUse use, @Nullable VolumeOffer offer) {
    Report volume =
        use == VolumeUse.DONOR ? createIntactReport(name, LAST_POSITION) : createEmptyReport(name);
    return copyReport(name, volume, use, offer, true);
  }

  private static PeerTable.PeerReport copyReport(
      String name,
      Report volume,
      VolumeUse use,
      @Nullable VolumeOffer offer,
      boolean trustsWitness) {
    return attachPeer(
        name,
        new Report(
            volume.kind(),
            use,
            volume.address(),
            volume.history(),
            volume.generations(),
            volume.term(),
            volume.lastPosition(),
            null,
            null,
            null,
            List.of(),
            Set.of(),
            offer,
            null,
            false,
            trustsWitness,
            List.of(),
            List.of(),
            false,
            false,
            null,
            null,
            null,
            LogPosition.ZERO,
            GroupFormat.LATEST,
            false,
            0));
  }

  private static String abbreviateSeat(Seat seat) {
    if (seat.isPlaceholder()) {
      return "P";
    }
    return seat.isHeldBy(createGenerationId(seat.name().value(), 1))
        ? "U"
        : seat.role().name().substring(0, 1);
  }

  private static Evidence createEvidence(
      Membership membership, String intact, String empty, List<PeerTable.PeerReport> extraReports) {
    List<PeerTable.PeerReport> reports = new ArrayList<>();
    intact
        .chars()
        .mapToObj(Character::toString)
        .forEach(name -> reports.add(attachPeer(name, createIntactReport(name, LAST_POSITION))));
    empty
        .chars()
        .mapToObj(Character::toString)
        .forEach(name -> reports.add(attachPeer(name, createEmptyReport(name))));
    reports.addAll(extraReports);
    return new Evidence(
        HISTORY,
        new MembershipEntry(createPosition(2, 10), membership),
        reports.getFirst(),
        reports.subList(1, reports.size()));
  }

  private static PeerTable.PeerReport attachPeer(String name, Report report) {
    return new PeerTable.PeerReport(
        new Peer(new MemberName(name), new ProcessId(report.generation().value())), report);
  }
}
