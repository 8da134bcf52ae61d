package io.rejoindb.consensus.model;

import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a process says about itself and its volume.
 *
 * @param generations the volume's generation list; the last is the current generation
 * @param admission null until the process is admitted
 * @param planId the history id of an installed bootstrap plan
 * @param leader the leader that the process hears from, which may be its own name
 * @param offer set by a donor and by the refused core beside it
 * @param standby the successor that a leader has named
 * @param forcing whether {@code history} is that of a forced recovery which this process runs now
 * @param trustsWitness the process's {@link Timing#trustsWitness}
 * @param awaitedMembers the members whose reports its own recovery lacks
 * @param addedMembers the data members that its address file lists
 * @param addressUnconfirmed whether it is not {@link Reachability#REACHABLE}
 * @param witnessWaitExpired whether it has waited the witness delay for a silent witness since a
 *     leader can last have served
 * @param witnessPosition the latest position after its own log that it has learned, directly or
 *     from a peer, since it last had a leader
 * @param committedPrefix what it knows to be committed, abbreviated; null before peer protocol 4
 * @param divergence set if it has stopped serving {@code history}; never before peer protocol 4
 * @param joinPosition the volume's {@link DurableState#joinPosition}
 * @param format the highest format in its log; the initial one for a witness, and before peer
 *     protocol 4
 * @param unconfirmed whether it leads a forced history that no ballot has confirmed; never before
 *     peer protocol 5
 * @param groupIdLimit one more than the highest group id in its configuration; 0 from a process
 *     that cannot coordinate, and before peer protocol 5
 */
public record Report(
    MemberKind kind,
    VolumeUse volumeUse,
    Address address,
    @Nullable History history,
    List<GenerationId> generations,
    Term term,
    LogPosition lastPosition,
    @Nullable AdmissionRecord admission,
    @Nullable HistoryId planId,
    @Nullable MemberName leader,
    List<LossDeclaration> declarations,
    Set<Flag> flags,
    @Nullable VolumeOffer offer,
    @Nullable Peer standby,
    boolean forcing,
    boolean trustsWitness,
    List<MemberName> awaitedMembers,
    List<MemberName> addedMembers,
    boolean addressUnconfirmed,
    boolean witnessWaitExpired,
    @Nullable WitnessPosition witnessPosition,
    @Nullable LogPrefix committedPrefix,
    @Nullable Divergence divergence,
    LogPosition joinPosition,
    GroupFormat format,
    boolean unconfirmed,
    int groupIdLimit) {

  /** A yes-or-no property of the process. The order is part of the wire format. */
  public enum Flag {
    /** Its current generation is admitted, and a voter in its durable log. */
    PROVEN,
    /** It is the leader of {@code term}. */
    LEADING,
    /**
     * It can coordinate a recovery, which needs a volume that matches the membership in its log.
     */
    CAN_COORDINATE,
    /** It takes part in a recovery's Prepare that has not timed out. */
    PREPARING,
    /** It announced its shutdown. */
    LEAVING,
    /** A write to its volume has not completed in time. */
    STALLED,
    /** It would serve at once as the leader, because its store does not lag behind its log. */
    WARM,
    /** It waits in its shutdown barrier. Never before peer protocol 5. */
    STOPPING,
    /** Its wall clock differs from its steady clock. Never before peer protocol 5. */
    CLOCK_STEPPED,
    /**
     * It has promised one of its listed generations to a takeover. Never before peer protocol 5.
     */
    PROMISED_TAKEOVER;

    /** Returns whether the peers and commands of release 0.3.0 can parse this flag. */
    public boolean isInProtocol4() {
      return compareTo(WARM) <= 0;
    }
  }

  public Report {
    // The JSON status of release 0.2.0 lacks both.
    joinPosition = Objects.requireNonNullElse(joinPosition, LogPosition.ZERO);
    format = Objects.requireNonNullElse(format, GroupFormat.INITIAL);
    generations = List.copyOf(generations);
    declarations = List.copyOf(declarations);
    awaitedMembers = List.copyOf(awaitedMembers);
    addedMembers = List.copyOf(addedMembers);
    flags =
        Collections.unmodifiableSet(
            flags.isEmpty() ? EnumSet.noneOf(Flag.class) : EnumSet.copyOf(flags));
    if (generations.isEmpty()) {
      throw new IllegalArgumentException("a report must list a generation");
    }
  }

  public GenerationId generation() {
    return generations.getLast();
  }

  public boolean awaitsMembers() {
    return !awaitedMembers.isEmpty();
  }

  public boolean has(Flag flag) {
    return flags.contains(flag);
  }

  /** Returns whether the report shows the member's disk. Without one, the member is silent. */
  public boolean representsMember() {
    return volumeUse == VolumeUse.OWN && !has(Flag.STALLED);
  }

  /** Returns whether the volume hangs, and is no evidence of any entry of its history. */
  public boolean isStalledWithoutLog() {
    return has(Flag.STALLED) && lastPosition.equals(LogPosition.ZERO);
  }

  public boolean hasHistory(History expected) {
    return history != null && history.id().equals(expected.id());
  }
}
