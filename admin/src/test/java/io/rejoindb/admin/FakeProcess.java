package io.rejoindb.admin;

import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.ballot.BallotRequest;
import io.rejoindb.config.ballot.GroupReport;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.AdmissionRecord;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.MemberHealth;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;

/** The state of one core in a {@link FakeCluster}. Tests set its fields directly. */
public final class FakeProcess {
  public final MemberName name;
  public final MemberKind kind;
  public Address address;
  public StatusFailure.Kind failureKind;

  /** This many further requests for the status time out. */
  public int lateStatusCount;

  /** Null for that of a finalized process with the layout of the cluster. */
  public ProcessConfiguration configuration;

  public SlotsReport slots;
  public ProcessDiagnostics diagnostics;

  public boolean running = true;
  public ProcessStatus.State state = ProcessStatus.State.RUNNING;
  public String detail = "";
  public List<GenerationId> generations = List.of(createGenerationId());
  public boolean proven;
  public boolean servesAsLeader = true;
  public History history;
  public HistoryId planId;
  public MemberName heardLeader;
  public ProcessStatus.SnapshotCopy snapshotCopy;
  public ProcessStatus.SetAsideLog corruptLog;
  public ForeignVolume foreignVolume;
  public Membership membership;
  public Term term = new Term(1);
  public long lastIndex;
  public RecoveryObstacle obstacle;
  public Long clockSkewMicros;
  public List<MemberHealth> health = List.of();
  public RecentTraffic traffic;
  public ResourceUsage usage;
  public List<MemberName> addedMembers = List.of();
  public VolumeOffer offer;

  FakeProcess(MemberName name, MemberKind kind, Address address) {
    this.name = name;
    this.kind = kind;
    this.address = address;
  }

  /** Starts a new process on the same volume. */
  public void restart() {
    running = true;
    proven = false;
    generations = List.of(generations.getLast(), createGenerationId());
  }

  /** Starts a new process on an empty volume. */
  public void wipe() {
    running = true;
    proven = false;
    generations = List.of(createGenerationId());
    history = null;
    planId = null;
    membership = null;
    lastIndex = 0;
  }

  LogPosition getPosition() {
    return lastIndex == 0
        ? LogPosition.ZERO
        : new LogPosition(new Term(1), new LogIndex(lastIndex));
  }

  Report createReport(boolean leading) {
    Set<Report.Flag> flags = new HashSet<>();
    if (proven) {
      flags.add(Report.Flag.PROVEN);
    }
    if (leading) {
      flags.add(Report.Flag.LEADING);
    }
    return new Report(
        kind,
        state == ProcessStatus.State.REFUSED ? VolumeUse.REFUSED : VolumeUse.OWN,
        address,
        history,
        generations,
        term,
        getPosition(),
        proven ? new AdmissionRecord(getPosition(), generations) : null,
        planId,
        heardLeader,
        List.of(),
        flags,
        offer,
        null,
        false,
        false,
        List.of(),
        addedMembers,
        false,
        false,
        null,
        null,
        null,
        LogPosition.ZERO,
        GroupFormat.LATEST,
        false,
        0);
  }

  private static GenerationId createGenerationId() {
    return new GenerationId(UUID.randomUUID());
  }

  /** Takes each request at once, and has no moves. */
  GroupReport answerBallot(GroupId group, BallotRequest request, ClusterLayout layout) {
    SlotOwnership own =
        slots == null
            ? SlotOwnership.createInitial(layout.getInitialSlots(group))
            : slots.ownership();
    BallotState ballotState = own.ballotState();
    SlotOwnership updated =
        switch (request) {
          case BallotRequest.Describe _ -> own;
          case BallotRequest.Lock lock ->
              own.withBallotState(
                  ballotState.withLock(lock.ballot(), lock.groups(), lock.versionFloor()));
          case BallotRequest.Assign assign ->
              own.withoutSlots(SlotSet.ALL)
                  .assignSlots(SlotSet.ofBits(assign.ownedSlots()), SlotEpoch.INITIAL, null)
                  .withBallotState(ballotState.withAssignment(assign.groups()))
                  .withNeedsConfirmation(false);
        };
    slots = new SlotsReport(group, true, updated, List.of());
    return new GroupReport(history.id(), updated, 0, SlotSet.EMPTY);
  }
}
